package io.tidemark.coordinator.statemachine;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.DependencyCheck;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.Watermark;
import io.tidemark.coordinator.Fixtures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Four groups and one transaction, whose keys are prewritten. The keys of groups 0 and 1 are in the
 * task, group 2 may have a primary key outside it, and the key of group 1 can move to group 3.
 */
final class SimulatedLossyStore {
  static final int GROUP_COUNT = 4;
  static final int OUTSIDE_GROUP = 2;
  static final KeyRanges INSIDE_RANGES = KeyRanges.of(KeyRange.ofUtf8("", "p"));

  private static final int MOVING_KEY = 1;
  private static final int MOVE_TARGET = 3;
  private static final Duration TICK = Duration.ofSeconds(2);
  private static final List<KeyRange> KEY_RANGES =
      List.of(KeyRange.ofUtf8("", "b"), KeyRange.ofUtf8("b", "p"), KeyRange.ofUtf8("p", ""));

  private enum KeyState {
    LOCKED,
    COMMITTED,
    ABSENT
  }

  private static final class Group {
    final GroupId id;
    final List<Lineage.LeaderEpoch> epochs = new ArrayList<>();
    final List<Dependency> dependencies = new ArrayList<>();
    final List<Predecessor> predecessors = new ArrayList<>();
    long index = 1;
    long reportedIndex;
    long offset;
    long closedTs = Fixtures.START_TS;
    long maxCommitTs;
    long rejoinTs;

    Group(int number) {
      id = new GroupId(number + 1);
      epochs.add(new Lineage.LeaderEpoch(1, 1));
    }

    Dependency appendEntry() {
      var epoch = new Dependency.GroupEpoch(id, epochs.getLast().id());
      return new Dependency(epoch, ++index, closedTs, closedTs + 1);
    }

    void addDependency(Dependency entry, long timestamp) {
      long lastTs = Math.max(entry.lastTs(), Math.max(timestamp, closedTs + 1));
      dependencies.add(new Dependency(entry.epoch(), entry.index(), entry.closedTs(), lastTs));
    }
  }

  private final List<Group> groups = new ArrayList<>();
  private final KeyState[] keys = {KeyState.ABSENT, KeyState.ABSENT, KeyState.ABSENT};
  private final int[] holders = {0, 1, 2};
  private final List<Dependency> prewrites = new ArrayList<>();
  private final int primaryKey;
  private Optional<Dependency> commit = Optional.empty();
  private long nowTs = Fixtures.START_TS;
  private long commitTs;
  private boolean hasLoss;

  SimulatedLossyStore(int primaryKey) {
    this.primaryKey = primaryKey;
    for (int number = 0; number < GROUP_COUNT; number++) {
      groups.add(new Group(number));
    }
  }

  long issueTimestamp() {
    nowTs = Timestamps.plus(nowTs, TICK);
    return nowTs;
  }

  void prewriteKeys() {
    for (int key = 0; key <= Math.max(MOVING_KEY, primaryKey); key++) {
      keys[key] = KeyState.LOCKED;
      prewrites.add(groups.get(key).appendEntry());
    }
  }

  void commitPrimary() {
    if (keys[primaryKey] == KeyState.LOCKED) {
      commitTs = issueTimestamp();
      Group holder = groups.get(holders[primaryKey]);
      commit = Optional.of(commitKey(primaryKey));
      prewrites.stream()
          .filter(prewrite -> !prewrite.epoch().group().equals(holder.id))
          .forEach(prewrite -> holder.addDependency(prewrite, commitTs));
    }
  }

  void resolveSecondary(int key) {
    if (keys[key] == KeyState.LOCKED && keys[primaryKey] == KeyState.COMMITTED) {
      var _ = commitKey(key);
      groups.get(holders[key]).addDependency(commit.orElseThrow(), commitTs);
    } else if (keys[key] == KeyState.LOCKED && keys[primaryKey] == KeyState.ABSENT) {
      keys[key] = KeyState.ABSENT;
    }
  }

  void moveRegion() {
    if (holders[MOVING_KEY] != MOVE_TARGET) {
      Group source = groups.get(MOVING_KEY);
      Group target = groups.get(MOVE_TARGET);
      source.closedTs = issueTimestamp();
      target.closedTs = source.closedTs;
      target.addDependency(source.appendEntry(), source.closedTs);
      target.predecessors.add(
          new Predecessor(
              KEY_RANGES.get(MOVING_KEY), source.id, source.offset, source.maxCommitTs));
      target.index++;
      holders[MOVING_KEY] = MOVE_TARGET;
    }
  }

  /**
   * Makes the group of {@code key} lose its unreported commit or, for a secondary key, prewrite.
   * Returns false if there is no such entry.
   */
  boolean tryLoseEntry(int key, boolean isAnnounced) {
    Group group = groups.get(key);
    Optional<Dependency> lost = key == primaryKey ? commit : Optional.of(prewrites.get(key));
    if (hasLoss || lost.isEmpty() || lost.get().index() <= group.reportedIndex) {
      return false;
    }
    hasLoss = true;
    keys[key] = KeyState.ABSENT;
    group.dependencies.clear();
    group.index = lost.get().index();
    group.epochs.add(new Lineage.LeaderEpoch(2, group.index));
    group.rejoinTs = isAnnounced ? issueTimestamp() : 0;
    return true;
  }

  Watermark closeTimestamp(int number, KeyRanges taskRanges) {
    Group group = groups.get(number);
    group.closedTs = issueTimestamp();
    group.reportedIndex = ++group.index;
    long resolvedTs = group.closedTs;
    List<KeyRange> regions = new ArrayList<>();
    for (int key = 0; key < keys.length; key++) {
      if (holders[key] == number && taskRanges.overlaps(KEY_RANGES.get(key))) {
        regions.add(KEY_RANGES.get(key));
        if (keys[key] == KeyState.LOCKED && keys[primaryKey] == KeyState.COMMITTED) {
          resolvedTs = commitTs - 1;
        }
      }
    }
    return new Watermark(
        group.id,
        group.offset,
        resolvedTs,
        /* retentionTs= */ 0,
        RegionSet.copyOf(regions),
        List.of(),
        group.predecessors,
        List.of(),
        new Lineage(group.index, group.closedTs, group.epochs),
        group.dependencies,
        new DependencyCheck(group.rejoinTs, 0, 0));
  }

  boolean hasHalfTransactionAt(long timestamp) {
    return commitTs > 0
        && commitTs <= timestamp
        && keys[0] != keys[1]
        && keys[0] != KeyState.LOCKED
        && keys[1] != KeyState.LOCKED;
  }

  boolean hasLoss() {
    return hasLoss;
  }

  long getCommitTs() {
    return commitTs;
  }

  private Dependency commitKey(int key) {
    Group group = groups.get(holders[key]);
    keys[key] = KeyState.COMMITTED;
    group.offset++;
    group.maxCommitTs = commitTs;
    return group.appendEntry();
  }
}
