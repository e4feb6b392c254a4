package io.tidemark.compactor;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.coverage.ForkDetector;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the segments from before a fork end in a log. Another group can have lost entries at
 * the same time without a conflict, and its later segments then lack part of a transaction. Not
 * thread-safe.
 */
final class ForkBoundary {
  private final long lastValidTs;
  private final String minPosition;
  private final ForkDetector detector = new ForkDetector();
  private final Map<GroupId, Lineage> lastLineages = new HashMap<>();
  private String previousName = "";
  private @Nullable String safeEndName;
  private @Nullable String conflictName;

  /** Every segment whose name is below {@code minPosition} was sealed by {@code lastValidTs}. */
  ForkBoundary(long lastValidTs, String minPosition) {
    this.lastValidTs = lastValidTs;
    this.minPosition = minPosition;
  }

  /**
   * Adds the lineages of the next segment. The segments of a combined object have one name.
   *
   * @param lostRejoinTs the forked group's last leaderless rejoin, if the segment's report has one
   */
  void addSegment(String name, Map<GroupId, Lineage> lineages, long lostRejoinTs) {
    lineages.forEach(detector::recordLineage);
    if (name.compareTo(minPosition) >= 0) {
      if (conflictName == null && (detector.findFork().isPresent() || lostRejoinTs > lastValidTs)) {
        conflictName = name;
      }
      // A group that loses entries gets a new leader, whether or not its lineages conflict.
      if (safeEndName == null
          && (conflictName != null
              || lineages.entrySet().stream().anyMatch(this::hasNewLeader)
              || (!name.equals(previousName) && haveAllGroupsClosed()))) {
        safeEndName = name;
      }
    }
    lineages.forEach(
        (group, lineage) -> {
          if (lineage.isTracked()) {
            lastLineages.put(group, lineage);
          }
        });
    previousName = name;
  }

  /** Returns the first name that a proof without the published checkpoint must not read. */
  String getSafeEndPosition() {
    return Optional.ofNullable(safeEndName).orElse(minPosition);
  }

  /** Returns the first name that no owner can have used for a publish. */
  String getConflictPosition() {
    return Optional.ofNullable(conflictName).orElse(minPosition);
  }

  private boolean hasNewLeader(Map.Entry<GroupId, Lineage> entry) {
    Lineage previous = lastLineages.get(entry.getKey());
    return entry.getValue().isTracked()
        && (previous == null
            || previous.epochs().getLast().id() != entry.getValue().epochs().getLast().id());
  }

  private boolean haveAllGroupsClosed() {
    return lastLineages.values().stream().allMatch(lineage -> lineage.closedTs() >= lastValidTs);
  }
}
