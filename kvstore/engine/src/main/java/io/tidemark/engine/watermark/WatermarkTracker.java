package io.tidemark.engine.watermark;

import static java.util.Comparator.comparing;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.DependencyCheck;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.engine.changelog.Changelog;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.Handoff;
import io.tidemark.engine.proto.ReleasedRegionState;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.region.RollbackFences;
import io.tidemark.engine.transaction.Lock;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.transaction.LockedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Computes a group's {@link Watermark}, at a cost that follows its open transactions and its recent
 * moves, but neither its lock count nor its region count.
 *
 * <p>Predecessors are kept by key range and not by region. Splits and merges therefore leave them
 * alone, and a predecessor never gates more keys than it had when it was created.
 */
public final class WatermarkTracker {
  /** Several flush intervals, by which time the target of the move reports the region. */
  private static final Duration FINAL_WATERMARK_LIFETIME = Duration.ofSeconds(20);

  private record ReleasedRegion(FinalWatermark watermark, long releaseTs) {}

  private final GroupId group;
  private final GroupTimestamps timestamps;
  private final RegionTable regions;
  private final LockTable locks;
  private final Changelog changelog;
  private final LineageTracker lineage;
  private final DependencyTracker dependencies;
  private final RollbackFences rollbacks;
  private final List<Predecessor> predecessors = new ArrayList<>();
  private final List<ReleasedRegion> releasedRegions = new ArrayList<>();

  public WatermarkTracker(
      GroupTimestamps timestamps,
      RegionTable regions,
      LockTable locks,
      Changelog changelog,
      LineageTracker lineage,
      DependencyTracker dependencies,
      RollbackFences rollbacks,
      GroupSnapshot snapshot) {
    this.group = new GroupId(snapshot.getGroup());
    this.timestamps = timestamps;
    this.regions = regions;
    this.locks = locks;
    this.changelog = changelog;
    this.lineage = lineage;
    this.dependencies = dependencies;
    this.rollbacks = rollbacks;
    predecessors.addAll(Lists.transform(snapshot.getPredecessorsList(), Predecessor::fromMessage));
    for (ReleasedRegionState state : snapshot.getReleasedRegionsList()) {
      releasedRegions.add(
          new ReleasedRegion(
              FinalWatermark.fromMessage(state.getWatermark()), state.getReleaseTs()));
    }
  }

  public void closeTimestamp(long timestamp) {
    timestamps.raiseClosedTs(timestamp);
    long expiredTs = Timestamps.minus(timestamps.getClosedTs(), FINAL_WATERMARK_LIFETIME);
    releasedRegions.removeIf(released -> released.releaseTs() < expiredTs);
  }

  public long getGcTs() {
    return timestamps.getGcTs();
  }

  public void raiseRetentionTs(long timestamp) {
    timestamps.raiseRetentionTs(timestamp);
    predecessors.removeIf(predecessor -> predecessor.handoffTs() <= timestamps.getRetentionTs());
  }

  /** Returns a closed timestamp after which the group has released no region. */
  long getLastReleaseTs() {
    return releasedRegions.isEmpty()
        ? Timestamps.minus(timestamps.getClosedTs(), FINAL_WATERMARK_LIFETIME)
        : releasedRegions.getLast().releaseTs();
  }

  /** Returns the timestamp at or below which no further write to a held range can commit. */
  public long computeResolvedTs(KeyRange range, Floors floors) {
    long resolvedTs = Math.min(timestamps.getClosedTs(), rollbacks.computeResolvedTs(range));
    for (Lock lock : locks.findLocks(range)) {
      if (!locks.commitsAboveClosedTs(lock)) {
        resolvedTs = Math.min(resolvedTs, floors.computeBound(lock.startTs(), lock.minCommitTs()));
      }
    }
    return resolvedTs;
  }

  /**
   * Returns the watermark. A floor that has reached its target lowers the closed timestamp instead
   * of the transaction's regions. That changes no minimum, and saves a region lookup for each of
   * the transactions that pile up in an overloaded cluster.
   */
  public Watermark readWatermark(Floors floors) {
    return readWatermark(floors, timestamps.getClosedTs(), Set.of());
  }

  /**
   * Returns a watermark that no storable lock holds more than {@code lockAge} below the closed
   * timestamp. Younger locks still hold it, because most of them end before it would pass them.
   */
  public WatermarkWithLocks readWatermarkPastLocks(
      Floors floors, KeyRanges taskRanges, Duration lockAge) {
    long targetTs = Timestamps.minus(timestamps.getClosedTs(), lockAge);
    LockSelection selection = LockSelection.selectLocks(locks, taskRanges, targetTs);
    Set<Long> stored = selection.storedStartTimestamps();
    return new WatermarkWithLocks(
        readWatermark(floors, stored.isEmpty() ? timestamps.getClosedTs() : targetTs, stored),
        selection.locks());
  }

  private Watermark readWatermark(Floors floors, long maxTs, Set<Long> storedStartTimestamps) {
    long closedTs = Math.min(maxTs, rollbacks.computeResolvedTs(KeyRange.ALL));
    Map<KeyRange, Long> resolvedTsByRange = new HashMap<>();
    for (LockedTransaction transaction : locks.listUnboundedTransactions(closedTs)) {
      long startTs = transaction.startTs();
      if (storedStartTimestamps.contains(startTs)) {
        continue;
      }
      long boundTs = floors.computeBound(startTs, transaction.minCommitTs());
      if (floors.hasReachedTarget(transaction.minCommitTs(), boundTs)) {
        closedTs = Math.min(closedTs, boundTs);
      } else if (boundTs < closedTs) {
        locks
            .listLockedRegions(startTs)
            .forEach(range -> resolvedTsByRange.merge(range, boundTs, Math::min));
      }
    }
    long foldedTs = closedTs;
    List<RegionWatermark> lockedRegions =
        resolvedTsByRange.entrySet().stream()
            .filter(entry -> entry.getValue() < foldedTs)
            .map(entry -> new RegionWatermark(entry.getKey(), entry.getValue()))
            .sorted(comparing(region -> region.range().startKey()))
            .toList();
    return new Watermark(
        group,
        changelog.getOffsets().last(),
        foldedTs,
        timestamps.getRetentionTs(),
        regions.getRegionSet(),
        lockedRegions,
        predecessors,
        Lists.transform(releasedRegions, ReleasedRegion::watermark),
        lineage.getLineage(),
        dependencies.listDependencies(),
        new DependencyCheck(lineage.getRejoinTs(), 0, 0));
  }

  /** Releases a region, fixes its final watermark, and returns what its next group inherits. */
  public Handoff releaseRegion(Region region, long releaseTs) {
    closeTimestamp(releaseTs);
    KeyRange range = region.range();
    List<Predecessor> inherited = extractPredecessors(range);
    var finalWatermark =
        new FinalWatermark(range, computeResolvedTs(range, Floors.NONE), inherited);
    releasedRegions.add(new ReleasedRegion(finalWatermark, timestamps.getClosedTs()));
    regions.removeRegion(region);
    long offset = changelog.getOffsets().last();
    return Handoff.newBuilder()
        .setClosedTs(timestamps.getClosedTs())
        .setRetentionTs(timestamps.getRetentionTs())
        .setGcTs(timestamps.getGcTs())
        .setOffset(offset)
        .addAllPredecessors(Lists.transform(inherited, Predecessor::toMessage))
        .addPredecessors(
            new Predecessor(range, group, offset, changelog.getMaxCommitTs()).toMessage())
        .build();
  }

  /** Takes over a region, with every promise that its previous groups have made about it. */
  public void installRegion(Region region, Handoff handoff) {
    regions.addRegions(List.of(region));
    // The offset of each later watermark covers the region's earlier stays in this group.
    handoff.getPredecessorsList().stream()
        .map(Predecessor::fromMessage)
        .filter(predecessor -> !predecessor.group().equals(group))
        .forEach(predecessors::add);
    closeTimestamp(handoff.getClosedTs());
    raiseRetentionTs(handoff.getRetentionTs());
    timestamps.raiseGcTs(handoff.getGcTs());
  }

  /** Forgets the predecessors of {@code range}, which the group erases without a release. */
  public void dropPredecessors(KeyRange range) {
    extractPredecessors(range);
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot.addAllPredecessors(Lists.transform(predecessors, Predecessor::toMessage));
    for (ReleasedRegion released : releasedRegions) {
      snapshot
          .addReleasedRegionsBuilder()
          .setWatermark(released.watermark().toMessage())
          .setReleaseTs(released.releaseTs());
    }
  }

  /** Removes and returns the parts of the predecessors that lie in {@code range}. */
  private List<Predecessor> extractPredecessors(KeyRange range) {
    Predicate<Predecessor> isOverlapping = predecessor -> predecessor.range().overlaps(range);
    List<Predecessor> overlapping = predecessors.stream().filter(isOverlapping).toList();
    predecessors.removeIf(isOverlapping);
    List<Predecessor> extracted = new ArrayList<>();
    for (Predecessor predecessor : overlapping) {
      extracted.add(
          clipPredecessor(predecessor, predecessor.range().intersect(range).orElseThrow()));
      for (KeyRange remainder : KeyRanges.of(predecessor.range()).subtract(KeyRanges.of(range))) {
        predecessors.add(clipPredecessor(predecessor, remainder));
      }
    }
    return extracted;
  }

  private static Predecessor clipPredecessor(Predecessor predecessor, KeyRange part) {
    return new Predecessor(
        part, predecessor.group(), predecessor.offset(), predecessor.handoffTs());
  }
}
