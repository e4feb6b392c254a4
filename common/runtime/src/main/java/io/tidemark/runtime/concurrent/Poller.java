package io.tidemark.runtime.concurrent;

import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Waits, on the calling thread, for state that sends no notification. Every wait makes at least one
 * attempt, and may exceed {@code timeout} by one {@code interval}.
 */
public record Poller(Duration timeout, Duration interval) {
  private static final Duration DEFAULT_INTERVAL = Duration.ofMillis(50);

  public Poller(Duration timeout) {
    this(timeout, DEFAULT_INTERVAL);
  }

  /**
   * Returns the first value of {@code supplier} that satisfies {@code condition}, or the last value
   * at the timeout. An exception of {@code supplier} propagates at once.
   */
  public <T> T pollUntil(Supplier<T> supplier, Predicate<T> condition) {
    return Failsafe.with(
            RetryPolicy.<T>builder()
                .handleIf((value, exception) -> exception == null && !condition.test(value))
                .withMaxAttempts(-1)
                .withDelay(interval)
                // Failsafe requires a maximum duration that is longer than the delay.
                .withMaxDuration(timeout.plus(interval).plusMillis(1))
                .build())
        .get(supplier::get);
  }

  /** Returns whether {@code condition} became true in time. Its exceptions propagate at once. */
  public boolean waitUntil(BooleanSupplier condition) {
    return pollUntil(condition::getAsBoolean, Boolean::booleanValue);
  }

  /**
   * Repeats {@code step} until it completes without {@link UnavailableException}.
   *
   * @throws UnavailableException at the timeout, with {@code description} and the last failure
   */
  public void retryStep(String description, Runnable step) {
    Optional<UnavailableException> failure = pollUntil(() -> tryStep(step), Optional::isEmpty);
    if (failure.isPresent()) {
      throw new UnavailableException(
          "timed out after %s waiting for %s: %s"
              .formatted(
                  Durations.formatDuration(timeout), description, failure.get().getMessage()));
    }
  }

  private static Optional<UnavailableException> tryStep(Runnable step) {
    try {
      step.run();
      return Optional.empty();
    } catch (UnavailableException e) {
      return Optional.of(e);
    }
  }
}
