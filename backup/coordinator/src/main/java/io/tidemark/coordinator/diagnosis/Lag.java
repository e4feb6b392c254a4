package io.tidemark.coordinator.diagnosis;

import io.tidemark.api.Timestamps;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.time.Instant;

/** The definitions of lag and of a stall that status, metrics and alerts share. */
public final class Lag {
  /** What a healthy task may add to its flush interval, including slow storage. */
  private static final Duration STALL_MARGIN = Duration.ofSeconds(3);

  private Lag() {}

  /** Returns the age of {@code timestamp}, or 0 if clock skew puts it after {@code now}. */
  public static double computeSeconds(long timestamp, Instant now) {
    return Math.max(0, now.toEpochMilli() - Timestamps.toMillis(timestamp)) / 1000.0;
  }

  /** Returns the lag above which a range or a checkpoint of the task counts as stalled. */
  public static Duration computeStallLag(TaskSpec spec) {
    return spec.getMaxFlushInterval().plus(STALL_MARGIN);
  }

  /** Returns the timestamp below which a range or a checkpoint of the task counts as stalled. */
  public static long computeStallTs(TaskSpec spec, Instant now) {
    return Timestamps.fromInstant(now.minus(computeStallLag(spec)));
  }
}
