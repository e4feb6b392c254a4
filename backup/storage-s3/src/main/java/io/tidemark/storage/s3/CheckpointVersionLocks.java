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

/**
 * Keeps a bucket's default Object Lock from retaining every version of a checkpoint. One version in
 * each {@link #FULL_LOCK_INTERVAL} gets the default lock, and the others {@link #SHORT_LOCK}.
 */
final class CheckpointVersionLocks {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointVersionLocks.class);
  private static final Duration FULL_LOCK_INTERVAL = Duration.ofSeconds(10);

  /** No lifecycle rule expires a version sooner. */
  private static final Duration SHORT_LOCK = Duration.ofDays(1);

  private final Cache<String, Boolean> recentlyLockedKeys =
      CacheBuilder.newBuilder().expireAfterWrite(FULL_LOCK_INTERVAL).build();
  private volatile @Nullable ObjectLockMode mode;
  private volatile boolean isShortLockRefused;

  /** S3 reports the lock of an object only to a caller with {@code s3:GetObjectRetention}. */
  void observeRead(String key, GetObjectResponse response) {
    if (isCheckpointName(key)) {
      mode = response.objectLockMode();
    }
  }

  private static boolean isCheckpointName(String key) {
    return key.endsWith("/" + ObjectStores.CHECKPOINT_NAME);
  }

  /** Passes {@code request} to {@code send}, with the lock that is due. */
  WriteResult sendWrite(PutObjectRequest request, Function<PutObjectRequest, WriteResult> send) {
    ObjectLockMode currentMode = mode;
    if (currentMode == null || isShortLockRefused || !isCheckpointName(request.key())) {
      return send.apply(request);
    }
    if (recentlyLockedKeys.getIfPresent(request.key()) == null) {
      WriteResult result = send.apply(request);
      if (result instanceof WriteResult.Accepted) {
        recentlyLockedKeys.put(request.key(), true);
      }
      return result;
    }
    try {
      return send.apply(
          request.toBuilder()
              .objectLockMode(currentMode)
              .objectLockRetainUntilDate(Instant.now().plus(SHORT_LOCK))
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
