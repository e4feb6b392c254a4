package io.tidemark.api.source;

import io.tidemark.api.KeyRanges;
import java.util.function.Consumer;

/** The rows of a backup at one time. */
public interface BackupRows {
  long getTimestamp();

  /**
   * Passes the rows of {@code ranges} to {@code consumer}, in key order. Each call reads the log.
   */
  void readRows(KeyRanges ranges, Consumer<Row> consumer);
}
