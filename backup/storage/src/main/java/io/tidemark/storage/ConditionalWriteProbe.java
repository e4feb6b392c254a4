package io.tidemark.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that storage permits the requests of a task, and enforces the conditions on which
 * checkpoint fencing depends, and the order of listings.
 */
public final class ConditionalWriteProbe {
  private static final Logger logger = LoggerFactory.getLogger(ConditionalWriteProbe.class);
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofFixedDelay(Duration.ofMillis(100)).withMaxAttempts(4);

  /** The bucket tag with which an operator states that the storage has one server. */
  public static final String SINGLE_SERVER_TAG = "tidemark-single-server";

  /** Describes storage that {@linkplain ObjectStore#mayLoseReplacedObject may lose an object}. */
  public static final String UNPROTECTED_STORAGE_MESSAGE =
      "the storage ignores If-Match for a missing object, as MinIO does, and its bucket has no versioning. With several servers, it deletes an object whose writer is killed. Enable versioning on the bucket, or, if the storage has one server, set the bucket tag "
          + SINGLE_SERVER_TAG
          + "=true and allow s3:GetBucketTagging (docs/storage.md)";

  private static final String UNUSED_ETAG = "0".repeat(32);
  private static final String MISSING_OBJECT_WARNING =
      "this storage ignores If-Match for a missing object, so deny the deletion of checkpoint.json, window and keys in its bucket policy (docs/storage.md)";

  private ConditionalWriteProbe() {}

  /**
   * Writes, reads and lists three one-byte objects in {@code directory}, and deletes them if
   * permitted.
   *
   * @return a warning if storage ignores {@code If-Match} for a missing object. That is harmless
   *     while nothing deletes a replaceable object.
   * @throws InvalidInputException if such storage may itself delete one
   * @throws UnavailableException if storage is unreachable
   * @throws StorageAccessException if storage refuses a request, ignores its condition, or lists
   *     out of order
   */
  @CanIgnoreReturnValue
  public static Optional<String> checkStorage(ObjectStore store, String directory) {
    return RETRY_POLICY.callWithRetries(() -> probeDirectory(store, directory));
  }

  /**
   * Returns whether storage accepts {@code If-Match} for the missing object {@code probeName}, or
   * denies the test of that. It deletes the object if permitted.
   *
   * @throws UnavailableException if storage is unreachable
   */
  public static boolean mayIgnoreConditions(ObjectStore store, String probeName) {
    try {
      if (replaceMissingObject(store, probeName).isEmpty()) {
        return false;
      }
      deleteIfPermitted(store, List.of(probeName));
    } catch (StorageAccessException e) {
      logger.info(
          "Assuming that storage ignores If-Match for a missing object: {}", e.getMessage());
    }
    return true;
  }

  private static Optional<String> replaceMissingObject(ObjectStore store, String name) {
    return store.mayReplaceMissingObjects()
        ? findEtag(store.replaceObject(name, new byte[] {1}, UNUSED_ETAG))
        : Optional.empty();
  }

  private static Optional<String> probeDirectory(ObjectStore store, String directory)
      throws InterruptedException {
    String namePrefix = directory + "probe-" + UUID.randomUUID();
    List<String> names = List.of(namePrefix + "-1", namePrefix + "-2", namePrefix + "-3");
    // The order of creation is neither the order of the names nor its reverse.
    String name = names.get(1);
    Optional<String> unexpectedEtag = replaceMissingObject(store, name);
    String firstEtag =
        unexpectedEtag.orElseGet(
            () -> requireAccepted(store.createObject(name, new byte[] {1}), "If-None-Match"));
    try {
      store.checkSettings(name);
      Thread.sleep(store.getMinWriteInterval());
      requireRejected(store.createObject(name, new byte[] {2}), "If-None-Match");
      requireAccepted(store.replaceObject(name, new byte[] {3}, firstEtag), "If-Match");
      // A policy or a KMS key can permit writes but not reads.
      if (store.getObject(name).isEmpty()) {
        throw new StorageAccessException(
            "storage does not return %s after writing it".formatted(name), null);
      }
      requireAccepted(store.createObject(names.getFirst(), new byte[] {1}), "If-None-Match");
      requireAccepted(store.createObject(names.getLast(), new byte[] {1}), "If-None-Match");
      Thread.sleep(store.getMinWriteInterval());
      requireRejected(store.replaceObject(name, new byte[] {4}, firstEtag), "If-Match");
      checkListing(store, directory, namePrefix, names);
      checkListing(store, directory, names.getFirst(), names.subList(1, names.size()));
      if (unexpectedEtag.isPresent() && store.mayLoseReplacedObject(name)) {
        throw new InvalidInputException(UNPROTECTED_STORAGE_MESSAGE);
      }
    } finally {
      deleteIfPermitted(store, names);
    }
    return unexpectedEtag.map(_ -> MISSING_OBJECT_WARNING);
  }

  private static void checkListing(
      ObjectStore store, String directory, String startAfter, List<String> expectedNames) {
    List<String> names =
        store
            .listObjects(directory, startAfter)
            .limit(expectedNames.size())
            .map(ObjectSummary::name)
            .toList();
    if (!names.equals(expectedNames)) {
      throw new StorageAccessException(
          "storage does not list objects in name order: after %s, expected %s but got %s"
              .formatted(startAfter, expectedNames, names),
          null);
    }
  }

  /** Coordinators run the probe, and need no permission to delete anything from a backup. */
  private static void deleteIfPermitted(ObjectStore store, List<String> names) {
    try {
      store.deleteObjects(names);
    } catch (StorageAccessException e) {
      logger.info("The probe objects stay in storage: {}", e.getMessage());
    }
  }

  @CanIgnoreReturnValue
  private static String requireAccepted(WriteResult result, String header) {
    return findEtag(result)
        .orElseThrow(
            () -> createFailure("rejected a write whose " + header + " condition was true"));
  }

  private static void requireRejected(WriteResult result, String header) {
    if (findEtag(result).isPresent()) {
      throw createFailure("accepted a write whose " + header + " condition was false");
    }
  }

  private static Optional<String> findEtag(WriteResult result) {
    return switch (result) {
      case WriteResult.Accepted(String etag) -> Optional.of(etag);
      case WriteResult.Rejected _ -> Optional.empty();
      case WriteResult.Unknown(Exception cause) ->
          throw new UnavailableException("storage is unreachable: " + cause.getMessage(), cause);
    };
  }

  private static StorageAccessException createFailure(String behavior) {
    return new StorageAccessException(
        "storage does not enforce conditional writes: it " + behavior, null);
  }
}
