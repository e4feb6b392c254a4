package io.tidemark.replication.snapshot;

import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Knows the files of a state machine's snapshots that contain checksums. Saving a snapshot does not
 * read them, and so cannot certify a file that was damaged earlier. Thread-safe.
 */
public interface EmbeddedChecksums {
  /**
   * Returns whether the file {@code name} has checksums for all of its contents, and is identified
   * by its name, its size and its last 4 KiB.
   */
  default boolean hasEmbeddedChecksums(String name) {
    return false;
  }

  /** Reads all of such a file, and throws {@link DamagedFileException} unless it is intact. */
  default void verifyEmbeddedChecksums(Path file) throws IOException {}
}
