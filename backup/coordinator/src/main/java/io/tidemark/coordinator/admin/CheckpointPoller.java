package io.tidemark.coordinator.admin;

import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.coordinator.context.TaskStorage;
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
    return Failsafe.with(
            RetryPolicy.<Checkpoint>builder()
                .handleResultIf(checkpoint -> !condition.test(checkpoint))
                .abortOn(Exception.class)
                .withBackoff(MIN_POLL_DELAY, MAX_POLL_DELAY)
                .withMaxAttempts(-1)
                .withMaxDuration(POLL_DURATION)
                .build())
        .get(storage::readCheckpoint);
  }
}
