package io.tidemark.testkit.bench.retention;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.Phaser;

/** Simulated time, which advances by one tick when all of its threads wait for that. */
final class TickClock implements InstantSource {
  static final Duration TICK = Duration.ofHours(1);
  static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");

  private final Phaser phaser;
  private volatile Instant now = START_TIME;

  /** {@code onTickEnd} runs while no other thread does. The clock stops after {@code duration}. */
  TickClock(int threadCount, Duration duration, Runnable onTickEnd) {
    phaser =
        new Phaser(threadCount) {
          @Override
          protected boolean onAdvance(int phase, int registeredParties) {
            onTickEnd.run();
            if (phase >= duration.dividedBy(TICK)) {
              return true;
            }
            now = START_TIME.plus(TICK.multipliedBy(phase + 1L));
            return false;
          }
        };
  }

  @Override
  public Instant instant() {
    return now;
  }

  /** Returns at the next tick, or at once if the clock has stopped. */
  void awaitTick() {
    phaser.arriveAndAwaitAdvance();
  }

  /** Runs {@code step} once in each tick. A failure stops the clock for all threads. */
  void repeatUntilStopped(Runnable step) {
    try {
      for (awaitTick(); !phaser.isTerminated(); awaitTick()) {
        step.run();
      }
    } finally {
      phaser.forceTermination();
    }
  }
}
