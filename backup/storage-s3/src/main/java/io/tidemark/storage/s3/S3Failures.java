package io.tidemark.storage.s3;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StorageRetries;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Decides which failures of an S3 request are transient, and how long they are retried. */
final class S3Failures {
  static final RetryPolicy BULK_RETRIES =
      StorageRetries.createBulkPolicy(failure -> isThrottling(failure.getCause()));

  /** S3 can send status 200 before it has processed a request, and then an error as the body. */
  private static final Set<Integer> TRANSIENT_STATUS_CODES =
      Set.of(200, 408, 409, 429, 499, 500, 502, 503, 504, 507);

  /** Status 400 for a request body that was delayed, truncated or damaged in transit. */
  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of("RequestTimeout", "IncompleteBody", "BadDigest");

  private S3Failures() {}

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
}
