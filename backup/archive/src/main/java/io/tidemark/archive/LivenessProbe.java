package io.tidemark.archive;

import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageAccessException;
import java.time.Duration;
import java.util.List;

/**
 * Asks through storage alone whether a cluster still runs an incarnation that publishes nothing.
 * The caller creates an object, and the owner answers by deleting it.
 */
public record LivenessProbe(ObjectStore store, BackupLayout layout) {
  /** How often an owner looks for the object. */
  public static final Duration POLL_INTERVAL = Duration.ofSeconds(3);

  /**
   * Returns whether an owner has answered within {@code timeout}. A concurrent probe can cause a
   * wrong answer of true, but never one of false.
   */
  public boolean awaitAnswer(Duration timeout) {
    store.putImmutable(getName(), new byte[1]);
    try {
      return RetryPolicy.forPolling(timeout, Duration.ofMillis(250))
          .waitUntil(() -> !store.containsObject(getName()));
    } finally {
      try {
        answerProbe();
      } catch (StorageAccessException _) {
        // Credentials that may not delete leave the object, and the next probe uses it again.
      }
    }
  }

  /** Deletes the object if it exists. In a versioned bucket, every deletion adds a marker. */
  public void answerProbe() {
    if (store.containsObject(getName())) {
      store.deleteObjects(List.of(getName()));
    }
  }

  /** The sample policies let coordinators and compactors write and delete every probe. */
  private String getName() {
    return layout.getRootDirectory() + "probe-liveness";
  }
}
