package io.tidemark.coordinator.statemachine;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which dependencies between groups the nodes must list: those on entries that a leaderless
 * rejoin can have lost. See journal/dependencies-on-request.md. Not thread-safe.
 */
final class DependencyRequest {
  /** Lets one request serve the announcements of one restart, which arrive over seconds. */
  private static final Duration MARGIN = Duration.ofSeconds(3);

  private final TaskCoverage coverage;
  private final boolean hasAllKeys;
  private long requestedTs;

  DependencyRequest(TaskCoverage coverage, KeyRanges taskRanges) {
    this.coverage = coverage;
    hasAllKeys = taskRanges.equals(KeyRanges.ALL);
  }

  /** Returns a group that must list more dependencies before the next publish. */
  Optional<GroupId> findIncompleteGroup(@Nullable RejoinBarrier barrier, long baselineTs) {
    long requiredTs = computeRequiredTs(barrier, baselineTs);
    return coverage.queryAudit(audit -> audit.findIncompleteGroup(requiredTs, baselineTs));
  }

  /** Returns whether a publish waits for dependencies that no feedback has requested yet. */
  boolean isRenewalDue(@Nullable RejoinBarrier barrier, long baselineTs) {
    return computeRequiredTs(barrier, baselineTs) > requestedTs
        && findIncompleteGroup(barrier, baselineTs).isPresent();
  }

  long getRequestedTs() {
    return requestedTs;
  }

  /** Returns the closed timestamp of the last entries whose dependencies the nodes must list. */
  long renewRequest(@Nullable RejoinBarrier barrier, long baselineTs) {
    long requiredTs = computeRequiredTs(barrier, baselineTs);
    if (requiredTs == Long.MAX_VALUE) {
      requestedTs = requiredTs;
    } else if (requiredTs > requestedTs || requestedTs == Long.MAX_VALUE) {
      requestedTs = Timestamps.plus(requiredTs, MARGIN);
    }
    return requestedTs;
  }

  /**
   * A late commit in a group outside the task's ranges can name a lost prewrite. Only a dependency
   * on that commit, which follows the rejoin, makes {@link ReferencedGroups} wait for its report.
   */
  private long computeRequiredTs(@Nullable RejoinBarrier barrier, long baselineTs) {
    if (barrier != null && !hasAllKeys && barrier.isRecentAt(baselineTs)) {
      return Long.MAX_VALUE;
    }
    long reportedTs = coverage.queryAudit(audit -> audit.getLastRejoinTs());
    return Math.max(reportedTs, barrier == null ? 0 : barrier.getRejoinTs());
  }
}
