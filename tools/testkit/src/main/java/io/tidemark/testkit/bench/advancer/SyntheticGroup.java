package io.tidemark.testkit.bench.advancer;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.Watermark;
import io.tidemark.testkit.history.LedgerKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The regions of one replication group and its recent moves, without any data. Not thread-safe. */
final class SyntheticGroup {
  private static final Duration FINAL_WATERMARK_LIFETIME = Duration.ofSeconds(20);
  private static final Duration PREDECESSOR_LIFETIME = Duration.ofMinutes(2);
  private static final int MAX_LOCK_AGE_MILLIS = 50;
  private static final int MAX_SLOW_LOCK_AGE_MILLIS = 200;
  private static final double SLOW_LOCK_SHARE = 0.01;
  private static final int ENTRIES_PER_FLUSH = 12;
  private static final int MAX_EPOCH_COUNT = 2;
  private static final long KEY_COUNT = 1L << Integer.SIZE;

  private final GroupId id;
  private final List<Predecessor> predecessors = new ArrayList<>();
  private final List<FinalWatermark> releasedRegions = new ArrayList<>();

  private RegionSet regions;
  private long offset;

  /** As in a real group, no lock takes a watermark below the previous one. */
  private long lowestTs;

  private Lineage lineage;

  SyntheticGroup(GroupId id, List<KeyRange> initialRegions) {
    this.id = id;
    this.regions = RegionSet.copyOf(initialRegions);
    lineage = new Lineage(1, 0, List.of(new Lineage.LeaderEpoch(id.value(), 1)));
  }

  Lineage getLineage() {
    return lineage;
  }

  void startLeaderEpoch(Random random) {
    List<Lineage.LeaderEpoch> epochs = new ArrayList<>(lineage.epochs());
    epochs.add(new Lineage.LeaderEpoch(random.nextLong(), lineage.index() + 1));
    if (epochs.size() > MAX_EPOCH_COUNT) {
      epochs.removeFirst();
    }
    lineage = new Lineage(lineage.index() + 1, lineage.closedTs(), epochs);
  }

  int getRegionCount() {
    return regions.size();
  }

  KeyRange chooseRegion(Random random) {
    // Growing the window finds a successor of a random key without visiting every region.
    long position = Integer.toUnsignedLong(random.nextInt());
    for (long width = KEY_COUNT / regions.size(); position + width < KEY_COUNT; width *= 2) {
      List<KeyRange> candidates =
          regions.findOverlapping(
              new KeyRange(
                  LedgerKeys.getBalanceKey((int) position),
                  LedgerKeys.getBalanceKey((int) (position + width))));
      if (!candidates.isEmpty()) {
        return candidates.getFirst();
      }
    }
    return regions.iterator().next();
  }

  boolean holdsRegion(KeyRange region) {
    return regions.findOverlapping(region).contains(region);
  }

  void replaceRegions(List<KeyRange> removed, List<KeyRange> added) {
    regions = regions.apply(new RegionSet.Difference(removed, added));
  }

  void moveRegion(KeyRange region, SyntheticGroup target, long handoffTs) {
    replaceRegions(List.of(region), List.of());
    releasedRegions.add(new FinalWatermark(region, handoffTs, List.of()));
    target.replaceRegions(List.of(), List.of(region));
    target.predecessors.add(new Predecessor(region, id, ++offset, handoffTs));
  }

  Watermark closeTimestamp(long closedTs, int lockedRegionCount, long writeCount, Random random) {
    releasedRegions.removeIf(
        released -> released.resolvedTs() < Timestamps.minus(closedTs, FINAL_WATERMARK_LIFETIME));
    predecessors.removeIf(
        predecessor -> predecessor.handoffTs() < Timestamps.minus(closedTs, PREDECESSOR_LIFETIME));
    List<RegionWatermark> lockedRegions =
        Stream.generate(() -> chooseRegion(random))
            .limit(lockedRegionCount)
            .distinct()
            .sorted()
            .map(
                region ->
                    new RegionWatermark(
                        region, Math.max(lowestTs, closedTs - chooseLockAge(random))))
            .toList();
    lineage = new Lineage(lineage.index() + ENTRIES_PER_FLUSH, closedTs, lineage.epochs());
    offset += writeCount;
    lowestTs = lockedRegions.stream().mapToLong(RegionWatermark::resolvedTs).min().orElse(closedTs);
    return new Watermark(
        id,
        offset,
        closedTs,
        Timestamps.minus(closedTs, PREDECESSOR_LIFETIME.multipliedBy(2)),
        regions,
        lockedRegions,
        predecessors,
        releasedRegions,
        lineage);
  }

  private static long chooseLockAge(Random random) {
    boolean isSlow = random.nextDouble() < SLOW_LOCK_SHARE;
    return random.nextLong(
        1, Timestamps.fromMillis(isSlow ? MAX_SLOW_LOCK_AGE_MILLIS : MAX_LOCK_AGE_MILLIS));
  }
}
