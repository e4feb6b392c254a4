package io.tidemark.registry.timeline;

import io.tidemark.registry.task.TaskSpec;
import java.time.Instant;
import java.util.Optional;

/** Reads the clock of a task's storage, which is independent of the backup's machines. */
public interface StorageTimeReader {
  /** Returns empty if the storage has no clock, and throws if it does not answer. */
  Optional<Instant> readTime(TaskSpec task);
}
