package io.tidemark.archive.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Checks that storage enforces the conditions on which checkpoint fencing depends. */
public final class ConditionalWriteProbe {
  private static final RetryPolicy<Object> RETRY_POLICY =
      RetryPolicy.builder()
          .handle(UnavailableException.class)
          .withDelay(Duration.ofMillis(100))
          .withMaxAttempts(4)
          .build();

  private ConditionalWriteProbe() {}

  /**
   * Writes and deletes a temporary object in {@code directory}.
   *
   * @throws UnavailableException if storage is unreachable
   * @throws StorageAccessException if storage refuses writes or ignores their conditions
   */
  public static void checkStorage(ObjectStore store, String directory) {
    Failsafe.with(RETRY_POLICY)
        .run(() -> probeObject(store, directory + "probe-" + UUID.randomUUID()));
  }

  private static void probeObject(ObjectStore store, String name) {
    String firstEtag = requireAccepted(store.createObject(name, new byte[] {1}), "If-None-Match");
    try {
      requireRejected(store.createObject(name, new byte[] {2}), "If-None-Match");
      requireAccepted(store.replaceObject(name, new byte[] {3}, firstEtag), "If-Match");
      requireRejected(store.replaceObject(name, new byte[] {4}, firstEtag), "If-Match");
    } finally {
      store.deleteObjects(List.of(name));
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
