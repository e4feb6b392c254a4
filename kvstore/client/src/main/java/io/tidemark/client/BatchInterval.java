package io.tidemark.client;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The time between two messages of a sender. It grows with the number of senders that are busy, so
 * that together they send about 10,000 messages a second: a client that spreads its load over
 * hundreds of nodes would otherwise send each operation by itself. Thread-safe.
 */
final class BatchInterval {
  private static final long NANOS_PER_MESSAGE = 100_000;
  private static final long MAX_ADAPTIVE_NANOS = Duration.ofMillis(20).toNanos();

  private final long minimumNanos;
  private final AtomicInteger pausedSenderCount = new AtomicInteger();

  BatchInterval(Duration minimum) {
    minimumNanos = minimum.toNanos();
  }

  /** Returns the length of a sender's pause in nanoseconds. Call {@link #finishPause} after it. */
  long startPause() {
    long adaptiveNanos = pausedSenderCount.incrementAndGet() * NANOS_PER_MESSAGE;
    return Math.max(minimumNanos, Math.min(adaptiveNanos, MAX_ADAPTIVE_NANOS));
  }

  void finishPause() {
    pausedSenderCount.decrementAndGet();
  }
}
