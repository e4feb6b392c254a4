package io.tidemark.testkit.workload;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** The clock of one run, which ends after its duration or when it is stopped. Thread-safe. */
final class Schedule {
  private final long startNanos = System.nanoTime();
  private final long durationNanos;
  private final CountDownLatch stopSignal;

  Schedule(Duration duration, CountDownLatch stopSignal) {
    this.durationNanos = duration.toNanos();
    this.stopSignal = stopSignal;
  }

  long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Sleeps until {@code elapsedNanos} into the run. Returns false if the run ends first. */
  @CanIgnoreReturnValue
  boolean sleepUntil(long elapsedNanos) throws InterruptedException {
    long remainingNanos = Math.min(elapsedNanos, durationNanos) - getElapsedNanos();
    return !stopSignal.await(remainingNanos, NANOSECONDS) && elapsedNanos < durationNanos;
  }

  /** Sleeps for {@code duration}. Returns false if the run ends first. */
  @CanIgnoreReturnValue
  boolean sleepFor(Duration duration) throws InterruptedException {
    return sleepUntil(getElapsedNanos() + duration.toNanos());
  }
}
