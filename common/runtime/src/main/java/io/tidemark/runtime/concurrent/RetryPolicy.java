package io.tidemark.runtime.concurrent;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * When an operation is repeated on the calling thread. A new policy retries {@link
 * UnavailableException} without a limit. There is always a first attempt, and an interrupt ends the
 * retries through {@link Deadlines#propagateInterrupt}.
 *
 * @param delayNanos maps the number of failed attempts to the delay before the next one
 * @param timeout the time after which no delay begins. It shortens the last delay.
 * @param isRetryable tests a failure and the number of failed attempts
 */
public record RetryPolicy(
    LongUnaryOperator delayNanos,
    long maxAttempts,
    Duration timeout,
    BiPredicate<RuntimeException, Long> isRetryable) {
  /** For requests that follow redirects to a leader or to the group of a key. */
  public static final RetryPolicy ROUTING = forRedirects(Duration.ofMillis(250));

  /** As {@link #ROUTING}, for loops that thousands of threads can be in at once. */
  public static final RetryPolicy CLIENT_TRAFFIC = forRedirects(Duration.ofSeconds(1));

  /** An attempt with a result. */
  public interface Call<T> {
    T call() throws InterruptedException;
  }

  /** An attempt without a result. */
  public interface Action {
    void run() throws InterruptedException;
  }

  public static RetryPolicy ofFixedDelay(Duration delay) {
    return ofBackoff(delay, delay);
  }

  /** Returns a policy whose delay doubles from {@code firstDelay} up to {@code maxDelay}. */
  public static RetryPolicy ofBackoff(Duration firstDelay, Duration maxDelay) {
    return new RetryPolicy(
        count ->
            Math.min((long) (firstDelay.toNanos() * Math.pow(2, count - 1.0)), maxDelay.toNanos()),
        Long.MAX_VALUE,
        ChronoUnit.FOREVER.getDuration(),
        (failure, _) -> failure instanceof UnavailableException);
  }

  public static RetryPolicy forPolling(Duration timeout) {
    return forPolling(timeout, Duration.ofMillis(50));
  }

  /** For state that sends no notification. A wait may exceed {@code timeout} by one interval. */
  public static RetryPolicy forPolling(Duration timeout, Duration interval) {
    return ofFixedDelay(interval).withTimeout(timeout.plus(interval));
  }

  /** The first retry is immediate, because it usually goes to another server. */
  private static RetryPolicy forRedirects(Duration maxDelay) {
    RetryPolicy policy = ofBackoff(Duration.ofMillis(5), maxDelay).withJitter(0.5, 1);
    return policy.withDelays(count -> count == 1 ? 0 : policy.delayNanos.applyAsLong(count - 1));
  }

  /** Multiplies each delay by a random factor in {@code [minFactor, maxFactor)}. */
  public RetryPolicy withJitter(double minFactor, double maxFactor) {
    return withDelays(
        count -> {
          double factor = ThreadLocalRandom.current().nextDouble(minFactor, maxFactor);
          return (long) (factor * delayNanos.applyAsLong(count));
        });
  }

  private RetryPolicy withDelays(LongUnaryOperator delayNanos) {
    return new RetryPolicy(delayNanos, maxAttempts, timeout, isRetryable);
  }

  public RetryPolicy withMaxAttempts(long maxAttempts) {
    return new RetryPolicy(delayNanos, maxAttempts, timeout, isRetryable);
  }

  public RetryPolicy withTimeout(Duration timeout) {
    return new RetryPolicy(delayNanos, maxAttempts, timeout, isRetryable);
  }

  public RetryPolicy withCondition(BiPredicate<RuntimeException, Long> isRetryable) {
    return new RetryPolicy(delayNanos, maxAttempts, timeout, isRetryable);
  }

  /** Starts a loop that the caller drives. No retry begins at or after {@code deadline}. */
  public RetryLoop startLoop(Deadline deadline) {
    return new RetryLoop(this, deadline);
  }

  /** Returns the first result of {@code call}, or throws its last failure. */
  @CanIgnoreReturnValue
  public <T> T callWithRetries(Call<T> call) {
    var loop = new RetryLoop(this, null);
    for (long attemptCount = 1; ; attemptCount++) {
      try {
        return call.call();
      } catch (InterruptedException e) {
        throw Deadlines.propagateInterrupt(e);
      } catch (RuntimeException e) {
        if (!isRetryable.test(e, attemptCount) || !loop.tryAwaitRetry()) {
          throw e;
        }
      }
    }
  }

  /** Repeats {@code action} until it completes, or throws its last failure. */
  public void runWithRetries(Action action) {
    callWithRetries(toCall(action));
  }

  private static Call<Boolean> toCall(Action action) {
    return () -> {
      action.run();
      return true;
    };
  }

  /** As {@link #runWithRetries}, but the exception at the timeout names {@code description}. */
  public void retryStep(String description, Action step) {
    callStep(description, toCall(step));
  }

  /** As {@link #retryStep}, for a step with a result. */
  @CanIgnoreReturnValue
  public <T> T callStep(String description, Call<T> step) {
    try {
      return callWithRetries(step);
    } catch (UnavailableException e) {
      String duration = Durations.formatDuration(timeout.truncatedTo(ChronoUnit.SECONDS));
      throw new UnavailableException(
          "timed out after %s waiting for %s: %s".formatted(duration, description, e.getMessage()));
    }
  }

  /**
   * Returns the first value of {@code supplier} that satisfies {@code condition}, or the last value
   * at the timeout. An exception of {@code supplier} propagates at once.
   */
  public <T> T pollUntil(Supplier<T> supplier, Predicate<T> condition) {
    var loop = new RetryLoop(this, null);
    T value;
    do {
      value = supplier.get();
    } while (!condition.test(value) && loop.tryAwaitRetry());
    return value;
  }

  /** Returns whether {@code condition} became true in time. Its exceptions propagate at once. */
  public boolean waitUntil(BooleanSupplier condition) {
    return pollUntil(condition::getAsBoolean, Boolean::booleanValue);
  }
}
