package io.tidemark.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** How long a back end retries the transient failures of reads, listings and deletions. */
public final class StorageRetries {
  private static final int BRIEF_ATTEMPT_COUNT = 6;

  /** For small objects whose readers report an outage promptly: about 1.5 seconds of backoff. */
  public static final RetryPolicy BRIEF_RETRIES =
      createPolicy().withMaxAttempts(BRIEF_ATTEMPT_COUNT);

  private StorageRetries() {}

  /**
   * For bulk requests, which are retried for a minute while storage throttles them. A parallel
   * restore can exceed the request rate of a prefix, and a cloud raises that rate only gradually.
   * Another transient failure ends the retries only at a multiple of {@link #BRIEF_ATTEMPT_COUNT}
   * attempts.
   */
  public static RetryPolicy createBulkPolicy(Predicate<RuntimeException> isThrottling) {
    return createPolicy()
        .withCondition(
            (failure, attemptCount) ->
                isThrottling.test(failure)
                    || (failure instanceof UnavailableException
                        && attemptCount % BRIEF_ATTEMPT_COUNT != 0));
  }

  /** An interrupt is reported as a transient failure, and the thread's flag stays set. */
  @CanIgnoreReturnValue
  public static <T> T retryRequest(RetryPolicy retries, Supplier<T> request) {
    try {
      return retries.callWithRetries(request::get);
    } catch (TidemarkException e) {
      throw Deadlines.isInterrupt(e)
          ? new UnavailableException("interrupted while waiting to retry a request to storage", e)
          : e;
    }
  }

  private static RetryPolicy createPolicy() {
    return RetryPolicy.ofBackoff(Duration.ofMillis(50), Duration.ofSeconds(1))
        .withJitter(0.5, 1.5)
        .withTimeout(Duration.ofMinutes(1));
  }
}
