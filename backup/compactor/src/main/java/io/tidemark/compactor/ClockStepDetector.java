package io.tidemark.compactor;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.ClockStep;
import io.tidemark.catalog.window.WindowTransitions;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Queue;

/**
 * Compares this process's wall clock with its monotonic clock. A time server that steps the clocks
 * of the cluster and of the storage leaves no other trace. Thread-safe.
 */
final class ClockStepDetector {
  private static final Duration MIN_STEP = Duration.ofSeconds(1);

  private final InstantSource clock;
  private final Stopwatch uptime;
  private final Queue<ClockStep> steps = EvictingQueue.create(WindowTransitions.MAX_CLOCK_STEPS);

  /** The wall time less the uptime, which only a step changes. */
  private Instant origin;

  ClockStepDetector(InstantSource clock, Ticker ticker) {
    this.clock = clock;
    uptime = Stopwatch.createStarted(ticker);
    origin = clock.instant();
  }

  /** Reads both clocks, and returns the forward steps so far. */
  synchronized List<ClockStep> detectSteps() {
    Instant now = clock.instant();
    Duration step = Duration.between(origin, now.minus(uptime.elapsed()));
    if (step.abs().compareTo(MIN_STEP) >= 0) {
      origin = origin.plus(step);
      if (step.isPositive()) {
        steps.add(
            ClockStep.newBuilder()
                .setObservedTs(Timestamps.fromInstant(now))
                .setStepMillis(step.toMillis())
                .build());
      }
    }
    return List.copyOf(steps);
  }
}
