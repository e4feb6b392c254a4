package io.tidemark.coordinator.statemachine;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.Watermark;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The groups on whose entries the writes to a task's ranges depend. Such a group can lack any of
 * those ranges, so that the minimum does not wait for its report. Only that report shows whether it
 * has lost the commit of a primary key, or another group a prewrite. Not thread-safe.
 */
final class ReferencedGroups {
  /** The last report of {@code group} shows no loss up to {@code closedTs}. */
  record Limit(GroupId group, long closedTs) {}

  /** The largest index and the largest {@link Dependency#lastTs} of the dependencies on a group. */
  private record Reference(long index, long lastTs) {
    Reference mergeWith(Reference other) {
      return new Reference(Math.max(index, other.index), Math.max(lastTs, other.lastTs));
    }
  }

  private final Map<GroupId, Reference> references = new HashMap<>();

  /** Only those of reports: a lineage from storage lacks the dependencies of its entries. */
  private final Map<GroupId, Watermark> latestWatermarks = new HashMap<>();

  /** By former group of a task's region, the last commit time of that region in its changelog. */
  private final Map<GroupId, Long> handoffTimestamps = new HashMap<>();

  private final KeyRanges taskRanges;

  ReferencedGroups(KeyRanges taskRanges) {
    this.taskRanges = taskRanges;
  }

  void recordWatermark(Watermark watermark) {
    Watermark known = latestWatermarks.get(watermark.group());
    if (known == null || watermark.lineage().index() >= known.lineage().index()) {
      latestWatermarks.put(watermark.group(), watermark);
    }
    if (holdsRegions(watermark)) {
      addReferences(watermark);
    }
    if (known == null || !known.predecessors().equals(watermark.predecessors())) {
      for (Predecessor predecessor : watermark.predecessors()) {
        if (taskRanges.overlaps(predecessor.range())) {
          handoffTimestamps.merge(predecessor.group(), predecessor.handoffTs(), Math::max);
        }
      }
    }
  }

  private static boolean holdsRegions(Watermark watermark) {
    return !watermark.regions().isEmpty() || !watermark.releasedRegions().isEmpty();
  }

  private void addReferences(Watermark watermark) {
    for (Dependency dependency : watermark.dependencies()) {
      references.merge(
          dependency.epoch().group(),
          new Reference(dependency.index(), dependency.lastTs()),
          Reference::mergeWith);
    }
  }

  /**
   * Returns the lowest limit of the groups on which a time after {@code baselineTs} depends, and
   * whose last report precedes the entry or {@code barrier}.
   */
  Optional<Limit> findLimit(long baselineTs, RejoinBarrier barrier) {
    // After a stall, a group can have unpublished writes of a region that it no longer reports.
    handoffTimestamps.values().removeIf(handoffTs -> handoffTs <= baselineTs);
    for (GroupId group : handoffTimestamps.keySet()) {
      Watermark watermark = latestWatermarks.get(group);
      if (watermark != null && !holdsRegions(watermark)) {
        addReferences(watermark);
      }
    }
    references.values().removeIf(reference -> reference.lastTs() <= baselineTs);
    return references.entrySet().stream()
        .filter(
            entry -> {
              Lineage lineage = getLineage(entry.getKey());
              return lineage.index() < entry.getValue().index()
                  || !barrier.admitsTimestamp(lineage.closedTs());
            })
        .map(entry -> new Limit(entry.getKey(), getLineage(entry.getKey()).closedTs()))
        .min(Comparator.comparingLong(Limit::closedTs));
  }

  private Lineage getLineage(GroupId group) {
    Watermark watermark = latestWatermarks.get(group);
    return watermark == null ? Lineage.UNTRACKED : watermark.lineage();
  }
}
