package io.tidemark.coordinator.statemachine;

import io.tidemark.api.Timestamps;
import io.tidemark.api.store.RejoinVersion;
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
public record RejoinBarrier(Optional<RejoinVersion> markerVersion, OptionalLong barrierTs) {
  /** The largest tolerated difference between the clocks of the rejoin time and the timestamps. */
  public static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(30);

  /** Exceeds the 20 minutes for which an owner looks for late segments, and its last interval. */
  private static final Duration MAX_REQUEST_DELAY = Duration.ofMinutes(30);

  /**
   * Returns whether the rejoin of {@code version} may be later than a checkpoint at {@code
   * baselineTs}.
   */
  public static boolean isRequired(Optional<RejoinVersion> version, long baselineTs) {
    Instant earliestTime = Timestamps.toInstant(baselineTs).minus(MAX_CLOCK_SKEW);
    return version.filter(last -> last.time().isAfter(earliestTime)).isPresent();
  }

  /**
   * Returns whether a request from before the rejoin may still take effect after {@code
   * baselineTs}.
   */
  boolean isRecentAt(long baselineTs) {
    Instant earliestTime =
        Timestamps.toInstant(baselineTs).minus(MAX_REQUEST_DELAY).minus(MAX_CLOCK_SKEW);
    return markerVersion.filter(last -> last.time().isAfter(earliestTime)).isPresent();
  }

  /** Returns a timestamp after the rejoin, or 0 if there was none. */
  long getRejoinTs() {
    return barrierTs.orElse(
        markerVersion
            .map(last -> Timestamps.fromInstant(last.time().plus(MAX_CLOCK_SKEW)))
            .orElse(0L));
  }

  public boolean admitsTimestamp(long minimumTs) {
    return barrierTs.isEmpty() || minimumTs > barrierTs.getAsLong();
  }
}
