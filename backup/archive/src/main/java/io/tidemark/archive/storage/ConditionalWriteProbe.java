package io.tidemark.archive.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
 * checkpoint fencing depends.
 */
public final class ConditionalWriteProbe {
  private static final Logger logger = LoggerFactory.getLogger(ConditionalWriteProbe.class);
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofFixedDelay(Duration.ofMillis(100)).withMaxAttempts(4);

  private ConditionalWriteProbe() {}

  /**
   * Writes, reads and lists a one-byte object in {@code directory}, and deletes it if permitted.
   *
   * @throws UnavailableException if storage is unreachable
   * @throws StorageAccessException if storage refuses a request or ignores its condition
   */
  public static void checkStorage(ObjectStore store, String directory) {
    RETRY_POLICY.runWithRetries(() -> probeDirectory(store, directory));
  }

  private static void probeDirectory(ObjectStore store, String directory) {
    String name = directory + "probe-" + UUID.randomUUID();
    String firstEtag = requireAccepted(store.createObject(name, new byte[] {1}), "If-None-Match");
    try {
      requireRejected(store.createObject(name, new byte[] {2}), "If-None-Match");
      requireAccepted(store.replaceObject(name, new byte[] {3}, firstEtag), "If-Match");
      requireRejected(store.replaceObject(name, new byte[] {4}, firstEtag), "If-Match");
      // A policy or a KMS key can permit writes but not reads.
      if (store.getObject(name).isEmpty() || store.listObjects(directory).findAny().isEmpty()) {
        throw new StorageAccessException(
            "storage does not return %s after writing it".formatted(name), null);
      }
    } finally {
      deleteIfPermitted(store, name);
    }
  }

  /** Coordinators run the probe, and need no permission to delete anything from a backup. */
  private static void deleteIfPermitted(ObjectStore store, String name) {
    try {
      store.deleteObjects(List.of(name));
    } catch (StorageAccessException e) {
      logger.info("The probe object stays in storage: {}", e.getMessage());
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
