package io.tidemark.api.restore;

import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import java.util.Optional;
import java.util.function.Consumer;

/** Loads restored records into the store, from any of its nodes. Thread-safe. */
public interface RestoreSink {
  /** Receives the only version of each live key, in ascending key order. */
  interface VersionWriter {
    /**
     * Adds the key at {@code keyOffset} of {@code data}, with the value that directly follows it.
     */
    void addVersion(byte[] data, int keyOffset, int keyLength, int valueLength, long commitTs);
  }

  /**
   * Durably replicates the one or more versions that {@code producer} writes. Their keys must be in
   * ranges that the restore has fenced in {@code group}. Ingesting a version again is harmless. The
   * producer may write any amount, and its calls can block while earlier versions are replicated.
   *
   * @throws UnavailableException if the outcome is unknown
   * @throws TidemarkException if a replica lacks the disk space
   */
  void ingestVersions(String restoreId, GroupId group, Consumer<VersionWriter> producer);

  /** Returns the disk space that {@link #ingestVersions} would take on each replica. */
  long measureVersions(Consumer<VersionWriter> producer);

  /** Returns empty if the store cannot ingest images now. */
  default Optional<ImageSink> findImageSink() {
    return Optional.empty();
  }
}
