package io.tidemark.coverage;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.Watermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a group has lost committed entries, so that its changelog no longer continues the
 * one in backup storage, or no longer has an entry on which another group depends. Lineages and
 * dependencies may arrive in any order. Not thread-safe.
 */
public final class ForkDetector {
  /** A loss of entries in {@code group}. Only times up to {@code lastValidTs} precede it. */
  public record Fork(GroupId group, long lastValidTs) {
    public String describeCause() {
      return "the changelog of group %s forked after %s, because a majority of its replicas lost committed entries"
          .formatted(group, Timestamps.format(lastValidTs));
    }
  }

  private final Map<GroupId, Lineage> longestLineages = new HashMap<>();

  /**
   * By group and epoch ID, the last dependency that the group's longest lineage has not reached.
   */
  private final Table<GroupId, Long, Dependency> pendingDependencies = HashBasedTable.create();

  private final DependencyAudit audit = new DependencyAudit();
  private @Nullable Fork earliestFork;

  public void recordWatermark(Watermark watermark) {
    recordLineage(watermark.group(), watermark.lineage());
    watermark.dependencies().forEach(this::recordDependency);
    audit.recordWatermark(watermark);
  }

  public DependencyAudit getAudit() {
    return audit;
  }

  public void recordLineage(GroupId group, Lineage lineage) {
    Lineage longest = longestLineages.getOrDefault(group, Lineage.UNTRACKED);
    if (lineage.conflictsWith(longest)) {
      long lastValidTs = Math.min(lineage.closedTs(), longest.closedTs());
      recordFork(group, lastValidTs);
    } else if (lineage.isTracked() && lineage.index() > longest.index()) {
      longestLineages.put(group, lineage);
      if (pendingDependencies.containsRow(group)) {
        pendingDependencies
            .row(group)
            .values()
            .removeIf(dependency -> tryCheckDependency(dependency, lineage));
      }
    }
  }

  /**
   * Records lineages of one period in the order of their closed timestamps. It also compares them
   * with each other, because the longest lineage may no longer list their epochs.
   */
  public void recordEarlierLineages(List<Map<GroupId, Lineage>> lineages) {
    var periodDetector = new ForkDetector();
    for (Map<GroupId, Lineage> lineagesByGroup : lineages) {
      lineagesByGroup.forEach(this::recordLineage);
      lineagesByGroup.forEach(periodDetector::recordLineage);
    }
    periodDetector.findFork().ifPresent(fork -> recordFork(fork.group(), fork.lastValidTs()));
  }

  private void recordDependency(Dependency dependency) {
    GroupId group = dependency.epoch().group();
    if (!tryCheckDependency(dependency, longestLineages.getOrDefault(group, Lineage.UNTRACKED))) {
      pendingDependencies
          .row(group)
          .merge(dependency.epoch().id(), dependency, Dependency::mergeWith);
    }
  }

  /** Returns false if only a longer lineage can show whether the entry is lost. */
  private boolean tryCheckDependency(Dependency dependency, Lineage lineage) {
    if (dependency.conflictsWith(lineage)) {
      recordFork(dependency.epoch().group(), Math.min(dependency.closedTs(), lineage.closedTs()));
      return true;
    }
    return dependency.index() <= lineage.index();
  }

  private void recordFork(GroupId group, long lastValidTs) {
    if (earliestFork == null || lastValidTs < earliestFork.lastValidTs()) {
      earliestFork = new Fork(group, lastValidTs);
    }
  }

  public Optional<Fork> findFork() {
    return Optional.ofNullable(earliestFork);
  }

  /**
   * Returns the longest lineages, with all their epochs and those of the recorded {@code prefixes}.
   */
  public Map<GroupId, Lineage> extendLineages(Map<GroupId, Lineage> prefixes) {
    Map<GroupId, Lineage> lineages = new HashMap<>(longestLineages);
    lineages.replaceAll(
        (group, lineage) -> lineage.addEpochsOf(prefixes.getOrDefault(group, Lineage.UNTRACKED)));
    return lineages;
  }

  /** Returns the lineages that a successor must record to continue the detection. */
  public Map<GroupId, Lineage> exportLineages() {
    return ImmutableSortedMap.copyOf(
        Maps.transformValues(longestLineages, Lineage::dropEarlierEpochs));
  }
}
