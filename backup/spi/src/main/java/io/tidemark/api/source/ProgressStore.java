package io.tidemark.api.source;

import java.util.Optional;

/** Keeps a short text in a target, by which a restore resumes and excludes another. */
public interface ProgressStore {
  /** Returns the progress record, which exists while a restore is unfinished. */
  Optional<String> readProgress();

  /**
   * Atomically and durably replaces the progress record if it equals {@code expected}. An empty
   * argument means that there is no record.
   *
   * @return whether the record was replaced
   */
  boolean replaceProgress(Optional<String> expected, Optional<String> replacement);
}
