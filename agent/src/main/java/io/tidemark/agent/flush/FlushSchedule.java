package io.tidemark.agent.flush;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;

/** Flush ticks at the wall-clock times {@code phaseMillis + n * intervalMillis}. */
record FlushSchedule(long intervalMillis, long phaseMillis) {
  /** Returns ticks that coincide on all nodes, so the checkpoint rises right after each one. */
  static FlushSchedule createAligned(Duration interval) {
    return new FlushSchedule(interval.toMillis(), 0);
  }

  /** Returns ticks at a random phase. */
  static FlushSchedule createStaggered(Duration interval) {
    return new FlushSchedule(
        interval.toMillis(), ThreadLocalRandom.current().nextLong(interval.toMillis()));
  }

  /**
   * Returns the time from {@code now} to the next tick. It is positive and at most one interval.
   */
  Duration getDelayToNextTick(Instant now) {
    return Duration.ofMillis(
        intervalMillis - Math.floorMod(now.toEpochMilli() - phaseMillis, intervalMillis));
  }
}
