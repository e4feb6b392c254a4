package io.tidemark.api;

import java.time.Duration;
import java.time.Instant;

/** Arithmetic on timestamps, which are {@code (unixMillis << 18) | logicalCounter}. */
public final class Timestamps {
  public static final int LOGICAL_BITS = 18;

  private Timestamps() {}

  /** Returns the first timestamp of the millisecond. */
  public static long fromMillis(long unixMillis) {
    return Math.multiplyExact(unixMillis, 1L << LOGICAL_BITS);
  }

  public static long fromInstant(Instant instant) {
    return fromMillis(instant.toEpochMilli());
  }

  public static long toMillis(long timestamp) {
    return timestamp >> LOGICAL_BITS;
  }

  public static Instant toInstant(long timestamp) {
    return Instant.ofEpochMilli(toMillis(timestamp));
  }

  public static long plus(long timestamp, Duration duration) {
    return Math.addExact(timestamp, fromMillis(duration.toMillis()));
  }

  public static long minus(long timestamp, Duration duration) {
    return plus(timestamp, duration.negated());
  }

  /** Returns the decimal value followed by its RFC 3339 time, for messages. */
  public static String format(long timestamp) {
    return timestamp + " (" + toInstant(timestamp) + ")";
  }
}
