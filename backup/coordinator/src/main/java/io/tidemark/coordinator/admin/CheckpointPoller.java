package io.tidemark.coordinator.admin;

import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.function.Predicate;

/** Waits for the owner's writes by reading storage, because the owner may have been deposed. */
final class CheckpointPoller {
  private static final Duration POLL_DURATION = Duration.ofSeconds(1);
  private static final Duration MIN_POLL_DELAY = Duration.ofMillis(10);
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(80);

  private CheckpointPoller() {}

  /** Reads the checkpoint until it satisfies {@code condition}, for about a second at most. */
  static Checkpoint pollCheckpoint(TaskStorage storage, Predicate<Checkpoint> condition) {
    return RetryPolicy.ofBackoff(MIN_POLL_DELAY, MAX_POLL_DELAY)
        .withTimeout(POLL_DURATION)
        .pollUntil(storage::readCheckpoint, condition);
  }
}
