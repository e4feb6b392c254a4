package io.tidemark.storage.s3;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.StorageAccessException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Decides which failures of an S3 request are transient, and how long they are retried. */
final class S3Failures {
  private static final int BRIEF_ATTEMPT_COUNT = 6;

  /** For small objects whose readers report an outage promptly: about 1.5 seconds of backoff. */
  static final RetryPolicy BRIEF_RETRIES = createPolicy().withMaxAttempts(BRIEF_ATTEMPT_COUNT);

  /**
   * For bulk requests, which are retried for a minute while S3 throttles them. A parallel restore
   * can exceed the request rate of a prefix, and S3 raises that rate only gradually. Another
   * transient failure ends the retries only at a multiple of {@link #BRIEF_ATTEMPT_COUNT} attempts.
   */
  static final RetryPolicy BULK_RETRIES =
      createPolicy()
          .withCondition(
              (failure, attemptCount) ->
                  isThrottling(failure.getCause())
                      || (failure instanceof UnavailableException
                          && attemptCount % BRIEF_ATTEMPT_COUNT != 0));

  /** S3 can send status 200 before it has processed a request, and then an error as the body. */
  private static final Set<Integer> TRANSIENT_STATUS_CODES =
      Set.of(200, 408, 409, 429, 499, 500, 502, 503, 504, 507);

  /** Status 400 for a request body that was delayed, truncated or damaged in transit. */
  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of("RequestTimeout", "IncompleteBody", "BadDigest");

  private S3Failures() {}

  /** An interrupt is reported as a transient failure, and the thread's flag stays set. */
  @CanIgnoreReturnValue
  static <T> T retryRequest(RetryPolicy retries, Supplier<T> request) {
    try {
      return retries.callWithRetries(request::get);
    } catch (TidemarkException e) {
      throw e.getCause() instanceof InterruptedException
          ? new UnavailableException("interrupted while waiting to retry a request to S3", e)
          : e;
    }
  }

  /** Every failure without a response from S3 is transient, including a refresh of credentials. */
  static TidemarkException translateFailure(String message, RuntimeException cause) {
    return cause instanceof S3Exception response && !isTransient(response)
        ? new StorageAccessException(message, cause)
        : new UnavailableException(message, cause);
  }

  static boolean hasErrorCode(S3Exception response, String errorCode) {
    return response.awsErrorDetails() != null
        && errorCode.equals(response.awsErrorDetails().errorCode());
  }

  private static boolean isTransient(S3Exception response) {
    return TRANSIENT_STATUS_CODES.contains(response.statusCode())
        || TRANSIENT_ERROR_CODES.stream().anyMatch(code -> hasErrorCode(response, code))
        || isThrottling(response)
        || response.isClockSkewException(); // The SDK signs the next request with S3's time.
  }

  private static boolean isThrottling(@Nullable Throwable failure) {
    return failure instanceof S3Exception response
        && (response.isThrottlingException() || hasErrorCode(response, "KMS.ThrottlingException"));
  }

  private static RetryPolicy createPolicy() {
    return RetryPolicy.ofBackoff(Duration.ofMillis(50), Duration.ofSeconds(1))
        .withJitter(0.5, 1.5)
        .withTimeout(Duration.ofMinutes(1));
  }
}
