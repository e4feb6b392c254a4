package io.tidemark.storage;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Objects under one storage URL. Names are relative to that URL and use {@code /} as separator.
 *
 * <p>Implementations are thread-safe, and every call returns within a bounded time. Reads and
 * listings see every accepted write. They retry, for a minute if they are throttled, and then throw
 * {@link UnavailableException}. A write that may have been applied is never retried. Any call
 * throws {@link StorageAccessException} if storage refuses it for a reason that needs an operator.
 *
 * <p>An instance is one fixed handle: an open directory, or a client with one endpoint. All its
 * calls address the same location, which it never creates. If the URL comes to lead elsewhere, its
 * calls fail and it {@linkplain #isStale is stale}.
 */
public interface ObjectStore extends AutoCloseable {
  /**
   * Returns the storage URL in the one form that all its spellings share: with a final slash and
   * without a query. Stored tags depend on it, so that form never changes.
   */
  String getUrl();

  /** Returns a whole object and its ETag, or empty if it does not exist. */
  Optional<StoredObject> getObject(String name);

  /**
   * Returns {@code length} bytes from {@code offset}, fewer if the object ends first, or empty if
   * the object does not exist. {@code length} must be positive.
   */
  Optional<byte[]> getRange(String name, long offset, int length);

  /** Returns whether an object exists, without transferring its content. */
  default boolean containsObject(String name) {
    return getRange(name, 0, 1).isPresent();
  }

  /**
   * Returns whether the URL no longer leads to this instance's location. The caller then opens
   * another instance, for which nothing holds that it has learned through this one.
   */
  default boolean isStale() {
    return false;
  }

  /** Returns whether {@link #replaceObject} might accept any ETag for a missing object. */
  default boolean mayReplaceMissingObjects() {
    return false;
  }

  /**
   * Returns whether an interrupted replacement of the existing object {@code name} might delete it.
   * Ask only of storage that has been found to accept an ETag for a missing object. Such storage is
   * safe if it keeps versions, or if the operator has stated that it has one server.
   */
  default boolean mayLoseReplacedObject(String name) {
    return false;
  }

  /**
   * Returns a time that the storage's clock showed during this call, rounded down by up to a
   * second, or empty if this back end cannot read one. It makes one attempt.
   *
   * @param directory an existing one, in which the caller may write
   */
  default Optional<Instant> readTime(String directory) {
    return Optional.empty();
  }

  /**
   * Returns how long after an accepted write storage throttles the next write of the same name. A
   * frequent writer waits that long.
   */
  default Duration getMinWriteInterval() {
    return Duration.ZERO;
  }

  /**
   * Inspects the bucket of the existing object {@code name}, before a new backup is stored in it.
   *
   * @throws io.tidemark.api.InvalidInputException if it has a setting that is not supported
   */
  default void checkSettings(String name) {}

  /** Writes an object durably if it does not exist. */
  WriteResult createObject(String name, byte[] content);

  /**
   * Replaces an object durably if its ETag is {@code expectedEtag}. Never delete an object that is
   * written this way: for a missing object, some S3 implementations accept any ETag.
   */
  WriteResult replaceObject(String name, byte[] content, String expectedEtag);

  /**
   * Lists, in name order, the objects at any depth under {@code directory} whose names are greater
   * than {@code startAfter}. Pages are fetched on demand.
   *
   * @param directory empty, or a name prefix that ends with {@code /}
   */
  Stream<ObjectSummary> listObjects(String directory, String startAfter);

  /** Lists, in name order, every object at any depth under {@code directory}. */
  default Stream<ObjectSummary> listObjects(String directory) {
    return listObjects(directory, "");
  }

  /** Returns the simple names of the immediate subdirectories of {@code directory}. */
  List<String> listDirectories(String directory);

  /** Deletes objects, in no particular order and not atomically. Missing objects are ignored. */
  void deleteObjects(Collection<String> names);

  /**
   * Deletes what interrupted creations have left at any depth under {@code directory}, and no
   * listing shows. A creation that is still running there gets an unknown outcome.
   *
   * @param endName directories that sort from this name on, or that contain it, keep their own
   *     files
   */
  default void deleteTemporaryFiles(String directory, String endName) {}

  /** As {@link #deleteTemporaryFiles(String, String)}, in all of {@code directory}. */
  default void deleteTemporaryFiles(String directory) {
    deleteTemporaryFiles(directory, directory + Character.MAX_VALUE);
  }

  /**
   * Makes one attempt to store an object that never changes. A normal return means that storage
   * holds exactly {@code content}. Repeated and concurrent calls with the same arguments are safe.
   *
   * @throws UnavailableException if the outcome is unknown
   * @throws TidemarkException if the object exists with different content
   */
  default void putImmutable(String name, byte[] content) {
    switch (createObject(name, content)) {
      case WriteResult.Accepted _ -> {}
      case WriteResult.Unknown(Exception cause) ->
          throw new UnavailableException(
              "upload of %s has an unknown outcome: %s".formatted(name, cause.getMessage()), cause);
      case WriteResult.Rejected _ -> {
        byte[] stored =
            getRange(name, 0, content.length + 1)
                .orElseThrow(
                    () -> new UnavailableException(name + " was deleted during its upload"));
        if (!Arrays.equals(stored, content)) {
          throw new TidemarkException(name + " already exists with different content");
        }
      }
    }
  }

  @Override
  default void close() {}
}
