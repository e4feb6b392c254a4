package io.tidemark.archive.format;

import io.tidemark.api.DamagedBackupException;
import java.util.function.Supplier;

/** Distinguishes a damaged object from a response that was damaged in transit. */
public final class ChecksumRetries {
  private static final int MAX_READ_COUNT = 3;

  private ChecksumRetries() {}

  /** Calls {@code read}, which fetches and checks something, and repeats it if it finds damage. */
  public static <T> T readIntact(Supplier<T> read) {
    for (int readCount = 1; ; readCount++) {
      try {
        return read.get();
      } catch (DamagedBackupException e) {
        if (readCount == MAX_READ_COUNT) {
          throw e;
        }
      }
    }
  }
}
