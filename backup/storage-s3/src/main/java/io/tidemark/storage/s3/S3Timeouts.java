package io.tidemark.storage.s3;

import java.time.Duration;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * When a request to S3 times out. A small one has a deadline. A large one may take any time while
 * it makes progress, because its share of the bandwidth depends on all other transfers.
 */
final class S3Timeouts {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** Longer than the 30 s that MinIO waits for a drive. See {@link PendingReplacements}. */
  private static final Duration REPLACEMENT_IDLE_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_SMALL_WRITE_BYTES = 1 << 20;

  /** Lower, because a scan of the log has a read in flight on every connection. */
  static final int MAX_SMALL_READ_BYTES = 128 << 10;

  /** Timeouts grow with the size of the transfer at this rate. */
  private static final int BYTES_PER_MILLISECOND = 500;

  private S3Timeouts() {}

  static AwsRequestOverrideConfiguration limitWrite(int transferBytes) {
    return limitTime(WRITE_TIMEOUT, transferBytes, MAX_SMALL_WRITE_BYTES);
  }

  /** Returns how long a caller waits for a PUT that replaces an object. */
  static Duration computeReplacementTimeout(int transferBytes) {
    return addTransferTime(WRITE_TIMEOUT, transferBytes);
  }

  static AwsRequestOverrideConfiguration limitRead(int transferBytes) {
    return limitTime(READ_TIMEOUT, transferBytes, MAX_SMALL_READ_BYTES);
  }

  /** An upload can seem idle while socket buffers drain, or while a gateway forwards all of it. */
  static Duration computeIdleTimeout(SdkHttpRequest request) {
    if (ReplacementHttpClient.isReplacement(request)) {
      return REPLACEMENT_IDLE_TIMEOUT;
    }
    long bodyBytes = request.firstMatchingHeader("Content-Length").map(Long::parseLong).orElse(0L);
    return request.method() == SdkHttpMethod.PUT
        ? addTransferTime(WRITE_TIMEOUT, bodyBytes)
        : IDLE_TIMEOUT;
  }

  private static AwsRequestOverrideConfiguration limitTime(
      Duration timeout, int transferBytes, int maxSmallBytes) {
    var configuration = AwsRequestOverrideConfiguration.builder();
    if (transferBytes <= maxSmallBytes) {
      configuration.apiCallTimeout(addTransferTime(timeout, transferBytes));
    }
    return configuration.build();
  }

  private static Duration addTransferTime(Duration timeout, long transferBytes) {
    return timeout.plusMillis(transferBytes / BYTES_PER_MILLISECOND);
  }
}
