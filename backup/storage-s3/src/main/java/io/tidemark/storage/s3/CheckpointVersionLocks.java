package io.tidemark.storage.s3;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectLockMode;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * Keeps a bucket's default Object Lock from retaining every version of a checkpoint. One version in
 * each {@link #FULL_LOCK_INTERVAL} gets the default lock, and the others {@link #SHORT_LOCK}.
 */
final class CheckpointVersionLocks {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointVersionLocks.class);
  private static final Duration FULL_LOCK_INTERVAL = Duration.ofSeconds(10);

  /** No lifecycle rule expires a version sooner. */
  private static final Duration SHORT_LOCK = Duration.ofDays(1);

  /**
   * The storage's time at each key's last fully locked write. A compliance lock can never be
   * shortened, so the local clock must not decide its end.
   */
  private final Cache<String, Instant> fullLockTimes =
      CacheBuilder.newBuilder().expireAfterWrite(FULL_LOCK_INTERVAL).build();

  private volatile @Nullable ObjectLockMode mode;
  private volatile boolean isShortLockRefused;

  /** S3 reports the lock of an object only to a caller with {@code s3:GetObjectRetention}. */
  void observeRead(String key, GetObjectResponse response) {
    if (isCheckpointName(key)) {
      mode = response.objectLockMode();
    }
  }

  /** Records an accepted write. */
  void observeWrite(PutObjectRequest request, PutObjectResponse response) {
    if (mode != null && isCheckpointName(request.key()) && request.objectLockMode() == null) {
      S3ObjectLocks.findStorageTime(response)
          .ifPresent(time -> fullLockTimes.put(request.key(), time));
    }
  }

  private static boolean isCheckpointName(String key) {
    return key.endsWith("/" + ObjectStores.CHECKPOINT_NAME);
  }

  /** Passes {@code request} to {@code send}, with the lock that is due. */
  WriteResult sendWrite(PutObjectRequest request, Function<PutObjectRequest, WriteResult> send) {
    ObjectLockMode currentMode = mode;
    Instant fullLockTime = fullLockTimes.getIfPresent(request.key());
    if (currentMode == null || fullLockTime == null || isShortLockRefused) {
      return send.apply(request);
    }
    try {
      return send.apply(
          request.toBuilder()
              .objectLockMode(currentMode)
              .objectLockRetainUntilDate(fullLockTime.plus(SHORT_LOCK))
              .build());
    } catch (StorageAccessException e) {
      // The refused write has not landed. If the lock was not the cause, this one also throws.
      WriteResult result = send.apply(request);
      isShortLockRefused = result instanceof WriteResult.Accepted;
      logger.warn(
          "Every checkpoint version gets the bucket's full lock; allow s3:PutObjectRetention: {}",
          e.getMessage());
      return result;
    }
  }
}
