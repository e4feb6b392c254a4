package io.tidemark.testkit.bench.advancer;

import static java.util.Comparator.comparingInt;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.Watermark;
import io.tidemark.testkit.history.LedgerKeys;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Generates the watermarks of a store under churn. Regions are assigned round-robin, so adjacent
 * regions are in different groups and never coalesce. Each node leads one group. Not thread-safe.
 */
final class SyntheticStore {
  /** How often the owner raises a task's hold time, which ends the earlier dependencies. */
  private static final Duration HOLD_INTERVAL = Duration.ofSeconds(5);

  /** A payment has four writes in two groups, each of which depends on the other. */
  private static final int WRITES_PER_DEPENDENCY = 2;

  private record Split(SyntheticGroup group, KeyRange left, KeyRange right) {}

  private final AdvancerOptions options;
  private final Random random;
  private final Deque<Split> unmergedSplits = new ArrayDeque<>();

  /** Indexed by the node that leads the group. */
  private final List<SyntheticGroup> groups = new ArrayList<>();

  private final List<SyntheticGroup> groupsById;
  private final TransactionHistory transactions;
  private int flushCount;
  private long closeCount;

  SyntheticStore(AdvancerOptions options) {
    this.options = options;
    this.random = new Random(options.seed());
    for (int groupIndex = 0; groupIndex < options.nodeCount(); groupIndex++) {
      List<KeyRange> regions =
          IntStream.iterate(
                  groupIndex,
                  index -> index < options.regionCount(),
                  index -> index + options.nodeCount())
              .mapToObj(index -> new KeyRange(createBoundary(index), createBoundary(index + 1)))
              .toList();
      groups.add(new SyntheticGroup(new GroupId(groupIndex + 1), regions));
    }
    groupsById = List.copyOf(groups);
    transactions = new TransactionHistory(options.getWritesPerFlush() / WRITES_PER_DEPENDENCY);
  }

  TransactionHistory getTransactions() {
    return transactions;
  }

  /** Applies one flush interval's share of the splits, merges, moves and leader transfers. */
  void applyChurn(long nowTs) {
    flushCount++;
    long operationCount = countDueOperations(options.churnPerMinute() / 3.0);
    // Each merge undoes a split of the previous interval, which keeps the region count stable.
    while (!unmergedSplits.isEmpty()) {
      mergeRegions(unmergedSplits.remove());
    }
    for (long index = 0; index < operationCount; index++) {
      moveRegion(chooseGroup(), chooseGroup(), nowTs);
      splitRegion(chooseGroup());
    }
    // A fifth of the groups change their leader each minute, and one exchange changes two.
    long transferCount =
        options.churnPerMinute() == 0 ? 0 : countDueOperations(groups.size() / 10.0);
    for (long index = 0; index < transferCount; index++) {
      int firstIndex = random.nextInt(groups.size());
      int secondIndex = random.nextInt(groups.size());
      Collections.swap(groups, firstIndex, secondIndex);
      groups.get(firstIndex).startLeaderEpoch(random);
      groups.get(secondIndex).startLeaderEpoch(random);
    }
  }

  /** Removes a region from all later reports, as if its move were stuck. */
  void dropRegion() {
    SyntheticGroup group = Collections.max(groups, comparingInt(SyntheticGroup::getRegionCount));
    splitRegion(group);
    group.replaceRegions(List.of(group.chooseRegion(random)), List.of());
  }

  /** Returns one watermark for each node, without its dependencies. */
  List<Watermark> closeTimestamp(long closedTs) {
    if (++closeCount % HOLD_INTERVAL.dividedBy(options.flushInterval()) == 0) {
      transactions.dropFlushesUpTo(closedTs);
    }
    transactions.addFlush(closedTs, groupsById.stream().map(SyntheticGroup::getLineage).toList());
    return groups.stream()
        .map(
            group ->
                group.closeTimestamp(
                    closedTs - random.nextInt(groups.size()),
                    options.getLockedRegionCount(),
                    Math.max(1, options.getWritesPerFlush()),
                    random))
        .toList();
  }

  private long countDueOperations(double perMinute) {
    double perFlush = perMinute / Duration.ofMinutes(1).dividedBy(options.flushInterval());
    return (long) (flushCount * perFlush) - (long) ((flushCount - 1) * perFlush);
  }

  private void moveRegion(SyntheticGroup source, SyntheticGroup target, long nowTs) {
    if (!source.equals(target) && source.getRegionCount() > 1) {
      source.moveRegion(source.chooseRegion(random), target, nowTs);
    }
  }

  private void splitRegion(SyntheticGroup group) {
    KeyRange region = group.chooseRegion(random);
    Key splitKey = region.startKey().getSuccessor();
    if (region.contains(splitKey)) {
      var split =
          new Split(
              group,
              new KeyRange(region.startKey(), splitKey),
              new KeyRange(splitKey, region.endKey()));
      group.replaceRegions(List.of(region), List.of(split.left(), split.right()));
      unmergedSplits.add(split);
    }
  }

  private static void mergeRegions(Split split) {
    if (split.group().holdsRegion(split.left()) && split.group().holdsRegion(split.right())) {
      split
          .group()
          .replaceRegions(
              List.of(split.left(), split.right()),
              List.of(new KeyRange(split.left().startKey(), split.right().endKey())));
    }
  }

  private SyntheticGroup chooseGroup() {
    return groups.get(random.nextInt(groups.size()));
  }

  private Key createBoundary(long index) {
    if (index == 0 || index == options.regionCount()) {
      return index == 0 ? Key.MINIMUM : Key.MAXIMUM;
    }
    return LedgerKeys.getBalanceKey((int) ((index << Integer.SIZE) / options.regionCount()));
  }
}
