package io.tidemark.runtime.rpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** The method that every server answers with its wall time. */
public final class ClockProbe {
  static final NumberMethod METHOD = new NumberMethod("tidemark.Process/GetTime");

  /** The server's clock showed {@code time} between two values of the caller's monotonic clock. */
  public record Reading(Instant time, long requestNanos, long responseNanos) {}

  private ClockProbe() {}

  /** Returns empty unless the recipient of {@code channel} answers in time. */
  public static Optional<Reading> readClock(Channel channel, Duration timeout) {
    long requestNanos = System.nanoTime();
    return METHOD
        .fetchNumber(channel, CallOptions.DEFAULT.withDeadlineAfter(timeout))
        .map(millis -> new Reading(Instant.ofEpochMilli(millis), requestNanos, System.nanoTime()));
  }
}
