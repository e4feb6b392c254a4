package io.tidemark.compactor;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.storage.ObjectLocks;
import io.tidemark.storage.ObjectLocks.DefaultLock;
import io.tidemark.storage.ObjectLocks.ObjectVersion;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.StorageAccessException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the objects of a task locked for the bucket's default period from now on. A default lock
 * runs from an object's write, but a snapshot or log is needed for as long as it exists. A replaced
 * or deleted object is needed up to that time, so its lock runs from there.
 *
 * <p>It covers every incarnation, and needs no window or manifest, so damage cannot stop it.
 * Thread-safe.
 */
public final class LockExtender {
  private static final Logger logger = LoggerFactory.getLogger(LockExtender.class);

  private static final Duration PASS_INTERVAL = Duration.ofHours(6);

  /** A lock gets this much more than it needs, so that most passes only read it. */
  private static final Duration EXTRA_PERIOD = Duration.ofDays(1);

  /** A pass at 400,000 writes/s sends about 15 million requests. */
  private static final int PARALLEL_REQUESTS = 64;

  /** A change of {@code period} starts a pass at once. */
  private record Pass(String storageUrl, TaskName task, Duration period) {}

  private final Optional<String> profileName;
  private final Cache<Pass, Boolean> recentPasses =
      CacheBuilder.newBuilder().expireAfterWrite(PASS_INTERVAL).build();
  private final Cache<String, Boolean> recentlyWarnedUrls =
      CacheBuilder.newBuilder().expireAfterWrite(PASS_INTERVAL).build();

  /** {@code profileName} is the AWS profile, or empty for the standard configuration. */
  public LockExtender(Optional<String> profileName) {
    this.profileName = profileName;
  }

  /** Returns whether the bucket has a default lock, or throws if it does not say. */
  boolean hasDefaultLock(String storageUrl) {
    Optional<ObjectLocks> opened = ObjectStores.openLocks(storageUrl, profileName);
    if (opened.isEmpty()) {
      return false;
    }
    try (ObjectLocks locks = opened.get()) {
      return locks.readDefaultLock().isPresent();
    }
  }

  /** Runs a pass if {@code store}, which is at {@code storageUrl}, has a lock and one is due. */
  public void extendLocks(ObjectStore store, String storageUrl, TaskName task) {
    extendLocks(store, storageUrl, task, () -> {});
  }

  /** As the public method, and runs {@code beforePass} if a pass is due. */
  void extendLocks(ObjectStore store, String storageUrl, TaskName task, Runnable beforePass) {
    Optional<ObjectLocks> opened = ObjectStores.openLocks(storageUrl, profileName);
    if (opened.isEmpty()) {
      return;
    }
    try (ObjectLocks locks = opened.get()) {
      Optional<DefaultLock> defaultLock = readDefaultLock(locks, storageUrl);
      if (defaultLock.isEmpty()) {
        return;
      }
      var pass = new Pass(storageUrl, task, defaultLock.get().period());
      if (recentPasses.getIfPresent(pass) == null) {
        beforePass.run();
        runPass(store, locks, task, defaultLock.get());
        recentPasses.put(pass, true);
      }
    }
  }

  /** The credentials of a bucket without a lock need no right to ask for one. */
  private Optional<DefaultLock> readDefaultLock(ObjectLocks locks, String storageUrl) {
    try {
      return locks.readDefaultLock();
    } catch (StorageAccessException e) {
      if (recentlyWarnedUrls.asMap().putIfAbsent(storageUrl, true) == null) {
        logger.warn(
            "If the bucket has Object Lock, its locks are not extended; allow s3:GetBucketObjectLockConfiguration: {}",
            e.getMessage());
      }
      return Optional.empty();
    }
  }

  /** An object that cannot be locked fails the pass only after all others have been tried. */
  private static void runPass(
      ObjectStore store, ObjectLocks locks, TaskName task, DefaultLock defaultLock) {
    Instant now = defaultLock.storageTime();
    var firstFailure = new AtomicReference<TidemarkException>();
    // The previous pass may have been one interval late, and has left the recent segments.
    Instant minWriteTime = now.minus(PASS_INTERVAL.multipliedBy(3));
    long extendedCount =
        runUpdates(
            Streams.stream(new LockedVersions(store, locks, task, minWriteTime))
                .filter(version -> needsLock(version, now))
                .map(version -> () -> extendLock(locks, version, defaultLock)),
            firstFailure);
    logger.info("Extended the locks of {} objects of task {}", extendedCount, task);
    TidemarkException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns how many of {@code updates} have changed a lock. */
  private static long runUpdates(
      Stream<BooleanSupplier> updates, AtomicReference<TidemarkException> firstFailure) {
    return updates
        .gather(
            Gatherers.mapConcurrent(
                PARALLEL_REQUESTS,
                update -> {
                  try {
                    return update.getAsBoolean();
                  } catch (StorageAccessException e) {
                    firstFailure.compareAndSet(null, e);
                    return false;
                  }
                }))
        .filter(Boolean::booleanValue)
        .count();
  }

  private static boolean needsLock(ObjectVersion version, Instant now) {
    if (BackupLayout.isImageObjectName(version.name())) {
      return false;
    }
    if (version.endTime().isEmpty()) {
      // The next pass finds such a segment deleted, and then needs only one request to lock it.
      return !BackupLayout.isSegmentName(version.name())
          || !version.writeTime().isAfter(now.minus(PASS_INTERVAL));
    }
    // The coordinator chooses which replaced checkpoints keep a lock.
    return version.endTime().get().isAfter(now.minus(PASS_INTERVAL.multipliedBy(2)))
        && !version.name().endsWith(ObjectStores.CHECKPOINT_NAME);
  }

  private static boolean extendLock(
      ObjectLocks locks, ObjectVersion version, DefaultLock defaultLock) {
    if (version.endTime().isPresent()) {
      Instant endTime = version.endTime().get().plus(defaultLock.period());
      // Storage may round the end down to a second.
      return locks.extendLock(version, defaultLock, endTime, endTime.plusSeconds(1));
    }
    // It suffices until the next pass, even if that is one interval late.
    Instant minEndTime =
        defaultLock.storageTime().plus(defaultLock.period()).plus(PASS_INTERVAL.multipliedBy(2));
    return locks.extendLock(version, defaultLock, minEndTime, minEndTime.plus(EXTRA_PERIOD));
  }
}
