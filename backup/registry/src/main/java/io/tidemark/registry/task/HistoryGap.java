package io.tidemark.registry.task;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

/**
 * The times that no incarnation of a task can restore, because the source discarded log that one
 * needed. They end at the earliest restorable time of the incarnation that replaced it.
 *
 * @param afterTs the last checkpoint of the failed incarnation, or the start of its own gap if it
 *     never published
 */
public record HistoryGap(String failedIncarnation, long afterTs, String reason) {
  private static final String REASON_PREFIX =
      "the source has lost history that the task needs, and only a new base snapshot can continue the backup: ";

  /** Returns the failure reason that makes a task {@linkplain #isRestartable restartable}. */
  public static String formatFailure(String cause) {
    return REASON_PREFIX + cause;
  }

  /** A paused task stays failed, and so does one whose source was restored or replaced. */
  public static boolean isRestartable(TaskRecord task) {
    return task.intent() == TaskIntent.RUN
        && requireNonNullElse(task.failureReason(), "").startsWith(REASON_PREFIX);
  }

  public static HistoryGap of(TaskRecord failed, long afterTs) {
    return new HistoryGap(
        failed.getIncarnation().value(),
        afterTs,
        requireNonNull(failed.failureReason()).substring(REASON_PREFIX.length()));
  }
}
