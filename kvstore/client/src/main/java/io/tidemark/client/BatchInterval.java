package io.tidemark.client;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The time between two messages of a sender. It grows with the number of senders that are busy, so
 * that together they send about 10,000 messages a second: a client that spreads its load over
 * hundreds of nodes would otherwise send each operation by itself. Thread-safe.
 */
final class BatchInterval {
  private static final long NANOS_PER_MESSAGE = 100_000;
  private static final long MAX_ADAPTIVE_NANOS = Duration.ofMillis(20).toNanos();

  private final long minimumNanos;
  private final Queue<Long> pauseEndTimes =
      new PriorityQueue<>((first, second) -> Long.signum(first - second));

  BatchInterval(Duration minimum) {
    minimumNanos = minimum.toNanos();
  }

  /** Starts a sender's pause, and returns the {@link System#nanoTime} at which it ends. */
  synchronized long startPause(long nowNanos) {
    while (!pauseEndTimes.isEmpty() && pauseEndTimes.element() - nowNanos <= 0) {
      pauseEndTimes.remove();
    }
    long adaptiveNanos = (pauseEndTimes.size() + 1) * NANOS_PER_MESSAGE;
    long endNanos = nowNanos + Math.max(minimumNanos, Math.min(adaptiveNanos, MAX_ADAPTIVE_NANOS));
    pauseEndTimes.add(endNanos);
    return endNanos;
  }
}
