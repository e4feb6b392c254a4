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
   * A version of an object.
   *
   * @param endTime when a later version or a delete marker replaced it; empty if it is current
   */
  record ObjectVersion(
      String name, String versionId, Instant writeTime, Optional<Instant> endTime) {}

  /** Returns empty if the bucket has no default retention. */
  Optional<DefaultLock> readDefaultLock();

  /**
   * Locks {@code version} until {@code newEndTime}, unless its lock lasts until {@code minEndTime}.
   * A missing version is ignored. The mode of an unexpired lock cannot change, so only other
   * versions get the mode of {@code defaultLock}.
   *
   * @return whether it has changed the lock
   */
  boolean extendLock(
      ObjectVersion version, DefaultLock defaultLock, Instant minEndTime, Instant newEndTime);

  /**
   * Lists the versions in {@code directory} whose names follow {@code startAfter}, one page at a
   * time. Unlike in a listing of objects, delete markers do not make a page slow.
   */
  Stream<ObjectVersion> listVersions(String directory, String startAfter);

  @Override
  void close();
}
