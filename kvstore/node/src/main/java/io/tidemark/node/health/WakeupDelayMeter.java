package io.tidemark.node.health;

import com.google.common.base.Stopwatch;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Measures how late a sleeping thread wakes. That shows a lack of CPU time, whether a host, a quota
 * or other processes take it, even on a node that leads no group. Thread-safe.
 */
public final class WakeupDelayMeter {
  private static final int MEAN_SLEEPS_PER_PERIOD = 20;

  /** The median of this many periods ignores a single pause. */
  private static final int PERIOD_COUNT = 5;

  private final Queue<Long> meanDelaysNanos = EvictingQueue.create(PERIOD_COUNT);

  /** Sleeps for at least {@code period}, in random steps that no periodic throttling can match. */
  void sleepAndMeasure(Duration period) throws InterruptedException {
    var stopwatch = Stopwatch.createStarted();
    long requestedNanos = 0;
    int sleepCount = 0;
    long remainingNanos = period.toNanos();
    do {
      long stepNanos =
          Math.min(
              remainingNanos,
              ThreadLocalRandom.current()
                  .nextLong(1 + 2 * period.toNanos() / MEAN_SLEEPS_PER_PERIOD));
      Thread.sleep(Duration.ofNanos(stepNanos));
      requestedNanos += stepNanos;
      sleepCount++;
      remainingNanos = period.minus(stopwatch.elapsed()).toNanos();
    } while (remainingNanos > 0);
    recordPeriod(stopwatch.elapsed().minusNanos(requestedNanos).dividedBy(sleepCount));
  }

  synchronized void recordPeriod(Duration meanDelay) {
    meanDelaysNanos.add(Math.max(0, meanDelay.toNanos()));
  }

  /** Returns the median of the recent periods' mean delays, or empty without enough periods. */
  public synchronized Optional<Duration> findDelay() {
    return meanDelaysNanos.size() < PERIOD_COUNT
        ? Optional.empty()
        : Optional.of(Duration.ofNanos((long) Quantiles.median().compute(meanDelaysNanos)));
  }
}
