package io.tidemark.storage;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/** The Object Lock retention of the objects under one storage URL. Thread-safe. */
public interface ObjectLocks extends AutoCloseable {
  /**
   * The lock that a bucket gives each new object.
   *
   * @param storageTime the storage's time at the read. A compliance lock can never be shortened, so
   *     no other clock may decide its end.
   */
  record DefaultLock(String mode, Duration period, Instant storageTime) {}

  /**
   * A version of an object, which a later version or a delete marker replaced at {@code endTime}.
   */
  record ReplacedVersion(String name, String versionId, Instant endTime) {}

  /** Returns empty if the bucket has no default retention. */
  Optional<DefaultLock> readDefaultLock();

  /**
   * Locks the current version of {@code name} until {@code newEndTime}, unless its lock lasts until
   * {@code minEndTime}. A missing object is ignored. The mode of an unexpired lock cannot change,
   * so only other objects get the mode of {@code defaultLock}.
   *
   * @return whether it has changed the lock
   */
  boolean extendLock(String name, DefaultLock defaultLock, Instant minEndTime, Instant newEndTime);

  /** Locks {@code version} for the default period from its replacement on. */
  boolean extendLock(ReplacedVersion version, DefaultLock defaultLock);

  /** Lists the versions in {@code directory} that are not current, one page at a time. */
  Stream<ReplacedVersion> listReplacedVersions(String directory);

  @Override
  void close();
}
