package io.tidemark.cli.task;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KeyRangeMessage;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.cli.command.TextTable;
import io.tidemark.coordinator.status.TaskSummary;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Formats task status for a terminal. */
public final class StatusFormatter {
  private static final int MAX_LISTED_RANGES = 3;

  private StatusFormatter() {}

  static String formatList(List<TaskStatus> tasks) {
    var table = new TextTable("NAME", "STATE", "CHECKPOINT", "LAG", "OWNER", "BLOCKED BY");
    for (TaskStatus task : tasks) {
      String reasons =
          task.getBlockersList().stream()
              .map(blocker -> formatCode(blocker.getReason()))
              .distinct()
              .collect(joining(", "));
      table.addRow(
          task.getName(),
          formatState(task) + (task.hasDamage() ? " (damaged)" : ""),
          task.hasCheckpointTs() ? Timestamps.toInstant(task.getCheckpointTs()) : null,
          task.hasCheckpointTs() ? formatSeconds(task.getLagSeconds()) : null,
          Strings.emptyToNull(task.getOwner()),
          Strings.emptyToNull(reasons));
    }
    String notes =
        tasks.stream()
            .filter(task -> task.getState() == TaskStatus.State.WAITING)
            .map(
                task ->
                    "\n\n%s (waiting): %s"
                        .formatted(task.getName(), escapeText(task.getBlockers(0).getDetail())))
            .collect(joining());
    return tasks.isEmpty() ? "There are no tasks." : table + notes;
  }

  static String formatStatus(TaskStatus task) {
    var fields =
        new TextTable(
            "Task:", "%s (incarnation %s)".formatted(task.getName(), task.getIncarnation()));
    fields.addRow("State:", formatState(task));
    if (task.hasCheckpointTs()) {
      fields.addRow("Checkpoint:", Timestamps.format(task.getCheckpointTs()));
      fields.addRow(
          "Lag:",
          "%s (flush interval %s)"
              .formatted(
                  formatSeconds(task.getLagSeconds()),
                  Durations.formatDuration(Duration.ofMillis(task.getFlushIntervalMillis()))));
    } else {
      fields.addRow(
          "Checkpoint:", task.getState() == TaskStatus.State.RUNNING ? "unknown" : "none");
    }
    if (task.hasVerifiedTs()) {
      fields.addRow("Verified:", Timestamps.format(task.getVerifiedTs()));
    }
    if (task.hasDamage()) {
      fields.addRow("Damage:", escapeText(task.getDamage()));
    }
    if (task.hasStorageWarning()) {
      fields.addRow("Warning:", escapeText(task.getStorageWarning()));
    }
    fields.addRow("Start:", Timestamps.format(task.getStartTs()));
    fields.addRow(
        "Owner:",
        task.hasOwner()
            ? "%s (epoch %d)".formatted(task.getOwner(), task.getOwnerEpoch())
            : "none");
    for (TaskStatus destination : TaskSummary.listDestinations(task)) {
      fields.addRow(
          "Storage:",
          escapeText(destination.getStorageUrl())
              + (task.getEncrypted() ? " (encrypted)" : "")
              + (task.getDestinationsCount() > 1 ? formatDestination(destination, task) : ""));
    }
    fields.addRow("Ranges:", formatRanges(task.getRangesList()));
    TaskProgress progress = task.getProgress();
    if (progress.hasSnapshot()) {
      TaskProgress.Snapshot snapshot = progress.getSnapshot();
      fields.addRow(
          "Snapshot:",
          "%d of %d regions, %s stored"
              .formatted(
                  snapshot.getCompletedRegionCount(),
                  snapshot.getRegionCount(),
                  formatBytes(snapshot.getStoredBytes())));
    }
    if (progress.hasBacklog()) {
      fields.addRow("Backlog:", formatBacklog(progress.getBacklog()));
    }
    for (TaskProgress.SourceLog log : progress.getSourceLogsList()) {
      fields.addRow(
          "Log left:",
          formatSeconds(log.getRemainingSeconds()) + " on " + escapeText(log.getShard()));
    }
    if (progress.hasGap()) {
      fields.addRow("Gap:", formatGap(progress.getGap()));
    }
    for (TaskProgress.UploadFailure failure : progress.getUploadFailuresList()) {
      fields.addRow("Cannot upload:", failure.getNode() + ": " + escapeText(failure.getDetail()));
    }
    progress.getWarningsList().forEach(warning -> fields.addRow("Warning:", escapeText(warning)));
    return task.getBlockersCount() == 0
        ? fields.toString()
        : fields + "\n\n" + formatBlockers(task);
  }

  private static String formatDestination(TaskStatus destination, TaskStatus task) {
    return ": %s, %s%s, incarnation %s"
        .formatted(
            formatState(destination),
            destination.hasCheckpointTs()
                ? "lag " + formatSeconds(destination.getLagSeconds())
                : "no checkpoint",
            TaskSummary.isNewest(destination, task) ? " (newest)" : "",
            destination.getIncarnation());
  }

  public static String formatGap(TaskProgress.Gap gap) {
    return "No time after %s and before this incarnation's base snapshot is restorable: %s. Incarnation %s has the earlier times."
        .formatted(
            Timestamps.format(gap.getAfterTs()),
            escapeText(gap.getReason()),
            gap.getFailedIncarnation());
  }

  /** Lists the ranges that share a cause under one heading. */
  private static String formatBlockers(TaskStatus task) {
    record Cause(TaskBlocker.Reason reason, String node, String detail) {}
    Map<Cause, List<KeyRangeMessage>> rangesByCause = new LinkedHashMap<>();
    // A blocker of the whole task also spans the gaps between its ranges.
    KeyRanges taskRanges = KeyRanges.fromMessages(task.getRangesList());
    for (TaskBlocker blocker : task.getBlockersList()) {
      rangesByCause
          .computeIfAbsent(
              new Cause(blocker.getReason(), blocker.getNode(), blocker.getDetail()),
              _ -> new ArrayList<>())
          .addAll(taskRanges.intersect(KeyRange.fromMessage(blocker.getRange())).toMessages());
    }
    var text = new StringBuilder("Blocked by (docs/runbook.md has an entry for each reason):");
    rangesByCause.forEach(
        (cause, ranges) ->
            text.append(
                "\n  %s%s: %s\n    %s"
                    .formatted(
                        formatCode(cause.reason()),
                        cause.node().isEmpty() ? "" : " on " + cause.node(),
                        formatRanges(ranges),
                        escapeText(cause.detail()))));
    return text.toString();
  }

  private static String formatState(TaskStatus task) {
    boolean isStalled = task.getState() == TaskStatus.State.RUNNING && task.getBlockersCount() > 0;
    return formatCode(task.getState()) + (isStalled ? " (STALLED)" : "");
  }

  private static String formatBacklog(TaskProgress.Backlog backlog) {
    return "%s on %s (limit %s)"
            .formatted(
                formatBytes(backlog.getBytes()),
                backlog.getNode(),
                formatBytes(backlog.getLimitBytes()))
        + (backlog.hasSecondsUntilLimit()
            ? "; at this rate the task fails in " + formatSeconds(backlog.getSecondsUntilLimit())
            : "");
  }

  private static String formatRanges(List<KeyRangeMessage> ranges) {
    String listed =
        ranges.stream()
            .limit(MAX_LISTED_RANGES)
            .map(KeyRange::fromMessage)
            .map(range -> range.equals(KeyRange.ALL) ? "all keys" : range.toString())
            .collect(joining(", "));
    return ranges.size() > MAX_LISTED_RANGES
        ? "%s and %d more".formatted(listed, ranges.size() - MAX_LISTED_RANGES)
        : listed;
  }

  private static String formatSeconds(double seconds) {
    Duration duration = Duration.ofSeconds((long) seconds);
    if (duration.toDays() > 0) {
      return "%dd %dh".formatted(duration.toDays(), duration.toHoursPart());
    }
    if (duration.toHours() > 0) {
      return "%dh %dm".formatted(duration.toHours(), duration.toMinutesPart());
    }
    return duration.toMinutes() > 0
        ? "%dm %ds".formatted(duration.toMinutes(), duration.toSecondsPart())
        : String.format(Locale.ROOT, "%.1fs", seconds);
  }

  private static String formatBytes(long bytes) {
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, bytes))) / 10;
    return exponent == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            bytes / Math.pow(1024, exponent),
            "KMGTPE".charAt(exponent - 1));
  }

  private static String formatCode(Enum<?> code) {
    return code.name().toLowerCase(Locale.ROOT);
  }

  /** Error text comes from storage and from other processes, and must not control the terminal. */
  private static String escapeText(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }
}
