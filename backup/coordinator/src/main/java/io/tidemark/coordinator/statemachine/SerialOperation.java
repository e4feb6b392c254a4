package io.tidemark.coordinator.statemachine;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** The state of an operation of which at most one attempt is pending. Times are monotonic. */
final class SerialOperation {
  static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private boolean isPending;
  private OptionalLong retryNanos = OptionalLong.empty();
  private OptionalLong firstAttemptNanos = OptionalLong.empty();
  private Optional<String> error = Optional.empty();

  boolean canStart(long nowNanos) {
    return !isPending && (retryNanos.isEmpty() || nowNanos - retryNanos.getAsLong() >= 0);
  }

  void recordStart(long nowNanos) {
    isPending = true;
    firstAttemptNanos = OptionalLong.of(firstAttemptNanos.orElse(nowNanos));
  }

  /** Ends the operation: it has succeeded, or is no longer needed. */
  void recordCompletion() {
    isPending = false;
    retryNanos = OptionalLong.empty();
    firstAttemptNanos = OptionalLong.empty();
    error = Optional.empty();
  }

  void recordFailure(String newError, long nowNanos) {
    error = Optional.of(newError);
    delayNextAttempt(nowNanos);
  }

  void delayNextAttempt(long nowNanos) {
    isPending = false;
    retryNanos = OptionalLong.of(nowNanos + RETRY_DELAY.toNanos());
  }

  /** Returns the error of the latest attempt that has ended, if the operation is incomplete. */
  Optional<String> findError() {
    return error;
  }

  /** Returns how long attempts have been failing or pending. */
  Duration getAge(long nowNanos) {
    return Duration.ofNanos(nowNanos - firstAttemptNanos.orElse(nowNanos));
  }
}
