package io.tidemark.launcher.process;

import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.Durations;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Waits for state that sends no notification, such as the exit of another parent's process. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /**
   * Returns whether {@code condition} became true within {@code timeout}. Its exceptions propagate.
   */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    return Failsafe.with(
            RetryPolicy.<Boolean>builder()
                .handleResult(false)
                .abortOn(RuntimeException.class)
                .withMaxAttempts(-1)
                .withDelay(POLL_INTERVAL)
                // Failsafe requires a maximum duration that is longer than the delay.
                .withMaxDuration(timeout.plus(POLL_INTERVAL).plusMillis(1))
                .build())
        .get(condition::getAsBoolean);
  }

  /** Repeats {@code step} until it completes without {@link UnavailableException}. */
  public static void retryStep(String description, Duration timeout, Runnable step) {
    var lastError = new AtomicReference<String>();
    boolean completed =
        waitUntil(
            timeout,
            () -> {
              try {
                step.run();
                return true;
              } catch (UnavailableException e) {
                lastError.set(e.getMessage());
                return false;
              }
            });
    if (!completed) {
      throw new UnavailableException(
          "timed out after %s waiting for %s: %s"
              .formatted(Durations.formatDuration(timeout), description, lastError.get()));
    }
  }
}
