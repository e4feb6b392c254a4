package io.tidemark.agent.flush;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Decides when a node flushes: at the wall-clock times {@code phase + n * interval}. It skips the
 * ticks that pass during a slow flush.
 *
 * <p>Delays are measured with {@link System#nanoTime} values, so a step of the wall clock cannot
 * postpone a flush. Not thread-safe.
 */
final class FlushSchedule {
  private final Duration interval;
  private final Duration staggeredPhase;
  private long tick;
  private long nextTickNanos;

  FlushSchedule(Duration interval, Duration staggeredPhase) {
    this.interval = interval;
    this.staggeredPhase = staggeredPhase;
  }

  static FlushSchedule createWithRandomPhase(Duration interval) {
    return new FlushSchedule(
        interval, Duration.ofMillis(ThreadLocalRandom.current().nextLong(interval.toMillis())));
  }

  /**
   * Records that a flush begins.
   *
   * @param isStaggered whether the next tick is at this node's own phase, or coincides on all nodes
   */
  void beginFlush(long nowNanos, Instant wallTime, boolean isStaggered) {
    long millis = wallTime.minus(isStaggered ? staggeredPhase : Duration.ZERO).toEpochMilli();
    tick = Math.floorDiv(millis, interval.toMillis());
    nextTickNanos =
        nowNanos + interval.minusMillis(Math.floorMod(millis, interval.toMillis())).toNanos();
  }

  /** Returns the number of the last tick at or before the start of the current flush. */
  long getTick() {
    return tick;
  }

  /** Returns the time until the next flush is due, which is negative if it is overdue. */
  Duration getDelay(long nowNanos) {
    return Duration.ofNanos(nextTickNanos - nowNanos);
  }
}
