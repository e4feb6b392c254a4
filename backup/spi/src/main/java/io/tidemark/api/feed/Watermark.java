package io.tidemark.api.feed;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The progress of one replication group, read atomically at one applied position.
 *
 * <p>Invariant: every write to a region that commits at or below the region's timestamp is in this
 * group's changelog below {@code offset}, or in a predecessor's changelog below the predecessor's
 * offset, or has a commit timestamp at or below {@code retentionTs}. A region's timestamp is {@code
 * closedTs} unless {@code lockedRegions} lowers it. The statement stays true for ever, whoever
 * leads the group and wherever the region moves.
 *
 * @param offset the exclusive end of the changelog
 * @param regions the installed, unreleased regions; derive each set from the previous one, so that
 *     consecutive watermarks are cheap to compare
 * @param lockedRegions the regions whose timestamp is below {@code closedTs}
 * @param predecessors the predecessors of {@code regions}; each gates only its own range
 * @param releasedRegions recently released regions
 * @param lineage the applied position, by which a backup detects that the group has lost entries
 * @param dependencies entries of other groups, by which it detects that those have. A report has at
 *     most one for each epoch.
 * @param dependencyCheck a summary of the dependencies that are not listed
 */
public record Watermark(
    GroupId group,
    long offset,
    long closedTs,
    long retentionTs,
    RegionSet regions,
    List<RegionWatermark> lockedRegions,
    List<Predecessor> predecessors,
    List<FinalWatermark> releasedRegions,
    Lineage lineage,
    List<Dependency> dependencies,
    DependencyCheck dependencyCheck) {
  private static final Duration RECENT_LOCK_AGE = Duration.ofMillis(300);

  public Watermark {
    lockedRegions = List.copyOf(lockedRegions);
    predecessors = List.copyOf(predecessors);
    releasedRegions = List.copyOf(releasedRegions);
    dependencies = List.copyOf(dependencies);
  }

  /** Creates a watermark that lists all dependencies, and announces no rejoin. */
  public Watermark(
      GroupId group,
      long offset,
      long closedTs,
      long retentionTs,
      RegionSet regions,
      List<RegionWatermark> lockedRegions,
      List<Predecessor> predecessors,
      List<FinalWatermark> releasedRegions,
      Lineage lineage,
      List<Dependency> dependencies) {
    this(
        group,
        offset,
        closedTs,
        retentionTs,
        regions,
        lockedRegions,
        predecessors,
        releasedRegions,
        lineage,
        dependencies,
        DependencyCheck.NONE);
  }

  /** Creates the watermark of a group whose writes rely on no other group. */
  public Watermark(
      GroupId group,
      long offset,
      long closedTs,
      long retentionTs,
      RegionSet regions,
      List<RegionWatermark> lockedRegions,
      List<Predecessor> predecessors,
      List<FinalWatermark> releasedRegions,
      Lineage lineage) {
    this(
        group,
        offset,
        closedTs,
        retentionTs,
        regions,
        lockedRegions,
        predecessors,
        releasedRegions,
        lineage,
        List.of());
  }

  /** Creates the watermark of a store that cannot lose committed entries. */
  public Watermark(
      GroupId group,
      long offset,
      long closedTs,
      long retentionTs,
      RegionSet regions,
      List<RegionWatermark> lockedRegions,
      List<Predecessor> predecessors,
      List<FinalWatermark> releasedRegions) {
    this(
        group,
        offset,
        closedTs,
        retentionTs,
        regions,
        lockedRegions,
        predecessors,
        releasedRegions,
        Lineage.UNTRACKED);
  }

  /** Creates such a watermark of regions that have no locks and have never moved. */
  public Watermark(GroupId group, long offset, long closedTs, long retentionTs, RegionSet regions) {
    this(group, offset, closedTs, retentionTs, regions, List.of(), List.of(), List.of());
  }

  /** Returns the lowest timestamp of any installed region. */
  public long getLowestTs() {
    return findLowestTs(_ -> true);
  }

  /** Returns the weaker statement in which every installed region has the lowest timestamp. */
  public Watermark lowerToOldestLock() {
    return copyWith(getLowestTs(), regions, List.of());
  }

  /**
   * Returns a watermark that lowers the closed timestamp to the recent locks within {@code ranges}
   * instead of listing their regions. A lower timestamp is always true, and the minimum over {@code
   * ranges} is unchanged. Older locks stay listed, so that a stall names its region.
   */
  public Watermark foldRecentLocks(KeyRanges ranges) {
    long oldestTs = Timestamps.minus(closedTs, RECENT_LOCK_AGE);
    long foldedTs =
        findLowestTs(region -> region.resolvedTs() >= oldestTs && ranges.overlaps(region.range()));
    List<RegionWatermark> remaining =
        lockedRegions.stream().filter(region -> region.resolvedTs() < foldedTs).toList();
    return copyWith(foldedTs, regions, remaining);
  }

  /**
   * Returns the weaker statement that says nothing about the writes up to {@code timestamp}, and so
   * needs no predecessor that holds only such writes.
   *
   * @param firstIndex the first entry whose epoch the lineage must keep
   */
  public Watermark raiseRetention(long timestamp, long firstIndex) {
    if (timestamp <= retentionTs) {
      return this;
    }
    UnaryOperator<List<Predecessor>> filter =
        list -> list.stream().filter(predecessor -> predecessor.handoffTs() > timestamp).toList();
    return new Watermark(
        group,
        offset,
        closedTs,
        timestamp,
        regions,
        lockedRegions,
        filter.apply(predecessors),
        Lists.transform(
            releasedRegions,
            released ->
                new FinalWatermark(
                    released.range(),
                    released.resolvedTs(),
                    filter.apply(released.predecessors()))),
        lineage.dropEpochsBefore(firstIndex),
        dependencies,
        dependencyCheck);
  }

  /**
   * Returns this watermark without the dependencies that only times up to {@code baselineTs} have,
   * and with the others merged into one for each epoch.
   */
  public Watermark dropDependenciesUpTo(long baselineTs) {
    Map<Dependency.GroupEpoch, Dependency> merged = new LinkedHashMap<>();
    dependencies.stream()
        .filter(dependency -> dependency.lastTs() > baselineTs)
        .forEach(dependency -> merged.merge(dependency.epoch(), dependency, Dependency::mergeWith));
    return withDependencies(List.copyOf(merged.values()), dependencyCheck);
  }

  /**
   * Returns this watermark with only a summary of the dependencies on entries after {@code
   * listingTs}.
   */
  public Watermark omitDependenciesAfter(long listingTs) {
    List<Dependency> listed = new ArrayList<>();
    DependencyCheck check = dependencyCheck;
    for (Dependency dependency : dependencies) {
      if (dependency.closedTs() <= listingTs) {
        listed.add(dependency);
      } else {
        check = check.addOmission(dependency);
      }
    }
    return withDependencies(listed, check);
  }

  public Watermark withDependencies(
      List<Dependency> dependencies, DependencyCheck dependencyCheck) {
    return new Watermark(
        group,
        offset,
        closedTs,
        retentionTs,
        regions,
        lockedRegions,
        predecessors,
        releasedRegions,
        lineage,
        dependencies,
        dependencyCheck);
  }

  public Watermark withRegions(RegionSet regions) {
    return copyWith(closedTs, regions, lockedRegions);
  }

  private Watermark copyWith(
      long closedTs, RegionSet regions, List<RegionWatermark> lockedRegions) {
    return new Watermark(
        group,
        offset,
        closedTs,
        retentionTs,
        regions,
        lockedRegions,
        predecessors,
        releasedRegions,
        lineage,
        dependencies,
        dependencyCheck);
  }

  private long findLowestTs(Predicate<RegionWatermark> filter) {
    return lockedRegions.stream()
        .filter(filter)
        .mapToLong(RegionWatermark::resolvedTs)
        .reduce(closedTs, Math::min);
  }
}
