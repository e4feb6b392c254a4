package io.tidemark.etcd;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The timeout of a request whose duration grows with etcd's data, so that no fixed one suffices. It
 * doubles after each expiry, until none has expired for an hour. Thread-safe.
 */
final class GrowingTimeout {
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(16);
  private static final Duration RESET_DELAY = Duration.ofHours(1);

  private final Duration initialTimeout;
  private final Stopwatch sinceExpiry = Stopwatch.createStarted();
  private Duration timeout;

  GrowingTimeout(Duration initialTimeout) {
    this.initialTimeout = initialTimeout;
    timeout = initialTimeout;
  }

  synchronized Duration getTimeout() {
    return sinceExpiry.elapsed().compareTo(RESET_DELAY) < 0 ? timeout : initialTimeout;
  }

  boolean isRaised() {
    return !getTimeout().equals(initialTimeout);
  }

  /** Concurrent expiries of one timeout count once. */
  boolean hasOddExpiryCount() {
    return Long.numberOfTrailingZeros(getTimeout().dividedBy(initialTimeout)) % 2 == 1;
  }

  synchronized void recordExpiry(Duration expiredTimeout) {
    timeout = Comparators.min(expiredTimeout.multipliedBy(2), MAX_TIMEOUT);
    sinceExpiry.reset().start();
  }
}
