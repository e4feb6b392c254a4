package io.tidemark.compactor;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.catalog.Backup;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what maintenance had retired when a task was removed. It retires nothing more, so the
 * restorable window stays as it is. Thread-safe.
 */
final class RemovedTaskCleaner {
  private static final Logger logger = LoggerFactory.getLogger(RemovedTaskCleaner.class);

  /** The bucket, credentials or keyset of a removed task may be gone for good. */
  static final Duration RETRY_PERIOD = Duration.ofDays(1);

  private final MaintenanceSchedule schedule;

  /** When each removal was first seen. Losing these times only postpones the last step. */
  private final Map<IncarnationId, Instant> removalTimes = new ConcurrentHashMap<>();

  RemovedTaskCleaner(MaintenanceSchedule schedule) {
    this.schedule = schedule;
  }

  /** Deletes the objects that are due, and returns whether the task needs no further call. */
  boolean cleanUpTask(TaskSpec spec) {
    Instant now = schedule.clock().instant();
    // A compaction that began before the removal may still retire objects.
    Instant lastStepTime =
        removalTimes
            .computeIfAbsent(spec.incarnation(), _ -> now)
            .plus(schedule.config().gracePeriod());
    boolean isFinished;
    try {
      isFinished =
          TaskBackups.applyIfPublished(spec, backup -> deleteGarbage(backup, lastStepTime))
              .orElse(true);
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      // Operators delete the backups of removed tasks, and a retry does not repair that.
      isFinished =
          e instanceof DamagedBackupException || now.isAfter(lastStepTime.plus(RETRY_PERIOD));
      logger.warn(
          "Cleanup of removed task {} (incarnation {}) failed and will {}: {}",
          spec.name(),
          spec.incarnation(),
          isFinished ? "not be retried" : "be retried",
          e.getMessage());
    }
    if (isFinished) {
      removalTimes.remove(spec.incarnation());
    }
    return isFinished;
  }

  /** Returns true after the last step, which also repeats any deletion that was interrupted. */
  private boolean deleteGarbage(Backup backup, Instant lastStepTime) {
    Backup current = schedule.runDeletionStep(backup);
    if (current.window().getRetirementsCount() > 0
        || schedule.clock().instant().isBefore(lastStepTime)) {
      return false;
    }
    schedule.maintainer().collectGarbage(current);
    return true;
  }
}
