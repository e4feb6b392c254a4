package io.tidemark.runtime.config;

import com.google.common.collect.Comparators;
import java.time.Duration;

/** Spreads one check of all of a replica's data evenly over {@code period}. */
public record ScrubSchedule(Duration period) {
  private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(30);
  private static final int MIN_STEP_COUNT = 10;

  /** Too little to matter beside the cost of a step, and enough to check a small replica often. */
  private static final long MIN_STEP_BYTES = 256 << 10;

  public Duration getStepInterval() {
    return Comparators.min(MAX_STEP_INTERVAL, period.dividedBy(MIN_STEP_COUNT));
  }

  /** Returns how many bytes each step checks in a replica of {@code totalBytes}. */
  public long computeStepBytes(long totalBytes) {
    return Math.max(MIN_STEP_BYTES, Math.ceilDiv(totalBytes, period.dividedBy(getStepInterval())));
  }
}
