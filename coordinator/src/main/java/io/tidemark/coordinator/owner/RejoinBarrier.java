package io.tidemark.coordinator.owner;

import io.tidemark.api.Timestamps;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.topology.RejoinMarker;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Prevents a publish that combines reports from before and after a loss of committed entries. After
 * such a loss, one group can roll back a lock of a transaction whose commit another group's earlier
 * report includes. A minimum above {@code barrierTs} needs a later report of every group, and that
 * reveals the fork. See journal/disk-rollback.md.
 *
 * @param markerVersion the last leaderless rejoin that this barrier accounts for
 * @param barrierTs issued after that rejoin; empty if the checkpoint is later already
 */
record RejoinBarrier(Optional<RejoinMarker.Version> markerVersion, OptionalLong barrierTs) {
  /** The largest tolerated difference between the clocks of ZooKeeper and placement. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(30);

  /**
   * Returns the barrier for a task whose checkpoint is at {@code floorTs}.
   *
   * @param followsRejoin whether this term has seen the marker change
   */
  static RejoinBarrier read(CoordinatorContext context, long floorTs, boolean followsRejoin) {
    Optional<RejoinMarker.Version> version = context.metadata().getRejoinMarker().readVersion();
    Instant earliestTime = Timestamps.toInstant(floorTs).minus(MAX_CLOCK_SKEW);
    boolean isRequired =
        followsRejoin || version.filter(last -> last.time().isAfter(earliestTime)).isPresent();
    return new RejoinBarrier(
        version,
        isRequired
            ? OptionalLong.of(context.sourceStore().fetchTimestamp())
            : OptionalLong.empty());
  }

  boolean admitsTimestamp(long minimumTs) {
    return barrierTs.isEmpty() || minimumTs > barrierTs.getAsLong();
  }

  /** Returns whether no further rejoin preceded the last confirmation of leadership. */
  boolean isCurrent(CoordinatorContext context) {
    return context.metadata().getRejoinMarker().readVersion().equals(markerVersion);
  }
}
