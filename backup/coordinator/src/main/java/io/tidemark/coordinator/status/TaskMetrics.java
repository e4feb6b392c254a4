package io.tidemark.coordinator.status;

import static java.util.stream.Collectors.toMap;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.proto.TaskStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Exports the latest status sample as gauges, so that a task's series end when it is removed. */
public record TaskMetrics(StatusMonitor monitor) implements MultiCollector {
  @Override
  public MetricSnapshots collect() {
    // An unfinished removal can share its name with a newer task, which then has the label.
    Collection<TaskStatus> tasks =
        monitor.getStatuses().stream()
            .collect(
                toMap(
                    TaskStatus::getName,
                    task -> task,
                    (older, newer) ->
                        newer.getState() == TaskStatus.State.REMOVING
                                && older.getState() != TaskStatus.State.REMOVING
                            ? older
                            : newer))
            .values();
    var gauges = new Gauges();
    tasks.forEach(task -> addTask(gauges, task));
    return gauges.buildSnapshots();
  }

  /** A task with several destinations has the series of each, with the label {@code storage}. */
  private static void addTask(Gauges gauges, TaskStatus task) {
    Labels labels = Labels.of("task", task.getName());
    // Unfinished removals can share a URL.
    for (TaskStatus destination :
        task.getDestinationsList().stream()
            .collect(toMap(TaskStatus::getStorageUrl, own -> own, (_, newer) -> newer))
            .values()) {
      Labels ownLabels =
          task.getDestinationsCount() > 1
              ? labels.add("storage", destination.getStorageUrl())
              : labels;
      addDestination(gauges, ownLabels, destination);
      gauges.addPoint(
          "tidemark_task_newest",
          "1 if no other destination of the task has a later checkpoint",
          ownLabels,
          TaskSummary.isNewest(destination, task) ? 1 : 0);
    }
  }

  private static void addDestination(Gauges gauges, Labels labels, TaskStatus task) {
    gauges.addPoint(
        "tidemark_task_state",
        "1 for the task's current state",
        labels.add("state", formatLabel(task.getState())),
        1);
    gauges.addPoint(
        "tidemark_task_lag_seconds",
        "Age of the stored checkpoint, or of the start time if none is known",
        labels,
        task.getLagSeconds());
    gauges.addPoint(
        "tidemark_task_flush_interval_seconds",
        "The task's flush interval",
        labels,
        task.getFlushIntervalMillis() / 1000.0);
    gauges.addPoint(
        "tidemark_task_damaged",
        "1 while a compactor reports damage in the backup",
        labels,
        task.hasDamage() ? 1 : 0);
    gauges.addPoint(
        "tidemark_task_storage_unprotected",
        "1 while the task's storage can lose an overwritten object",
        labels,
        task.hasStorageWarning() ? 1 : 0);
    if (task.hasCheckpointTs()) {
      gauges.addPoint(
          "tidemark_task_checkpoint_timestamp_seconds",
          "Unix time of the stored checkpoint",
          labels,
          Timestamps.toMillis(task.getCheckpointTs()) / 1000.0);
    }
    if (task.hasEarliestTs()) {
      gauges.addPoint(
          "tidemark_task_earliest_timestamp_seconds",
          "The earliest Unix time that the task's backup can restore",
          labels,
          Timestamps.toMillis(task.getEarliestTs()) / 1000.0);
    }
    if (task.hasVerifiedTs()) {
      gauges.addPoint(
          "tidemark_task_verified_timestamp_seconds",
          "Unix time up to which a compactor has read the backup back and found it intact",
          labels,
          Timestamps.toMillis(task.getVerifiedTs()) / 1000.0);
    }
    task.getBlockersList().stream()
        .map(TaskBlocker::getReason)
        .distinct()
        .forEach(
            reason ->
                gauges.addPoint(
                    "tidemark_task_blocked",
                    "1 for each reason that holds the checkpoint back",
                    labels.add("reason", formatLabel(reason)),
                    1));
    if (task.getProgress().hasGap()) {
      gauges.addPoint(
          "tidemark_task_restart_timestamp_seconds",
          "Unix time at which the task took a new base snapshot because its source had discarded history",
          labels,
          Timestamps.toMillis(task.getStartTs()) / 1000.0);
    }
    if (task.hasProgress()) {
      addProgress(gauges, labels, task.getProgress());
    }
  }

  private static void addProgress(Gauges gauges, Labels labels, TaskProgress progress) {
    TaskProgress.Backlog backlog = progress.getBacklog();
    gauges.addPoint(
        "tidemark_task_backlog_bytes",
        "The largest changelog of any group that is not in storage",
        labels,
        (double) backlog.getBytes());
    if (backlog.hasSecondsUntilLimit()) {
      gauges.addPoint(
          "tidemark_task_backlog_remaining_seconds",
          "Estimated time until the backlog fails the task",
          labels,
          backlog.getSecondsUntilLimit());
    }
    for (TaskProgress.SourceLog log : progress.getSourceLogsList()) {
      gauges.addPoint(
          "tidemark_task_source_log_remaining_seconds",
          "Estimated time until a shard discards log that the task needs, if the checkpoint stalls",
          labels.add("shard", log.getShard()),
          log.getRemainingSeconds());
    }
    TaskProgress.Snapshot snapshot = progress.getSnapshot();
    if (snapshot.getRegionCount() > 0) {
      gauges.addPoint(
          "tidemark_task_snapshot_progress_ratio",
          "The share of regions in the base snapshot",
          labels,
          (double) snapshot.getCompletedRegionCount() / snapshot.getRegionCount());
    }
  }

  static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static final class Gauges {
    private final Map<String, GaugeSnapshot.Builder> builders = new HashMap<>();

    void addPoint(String name, String help, Labels labels, double value) {
      builders
          .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(name).help(help))
          .dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build());
    }

    MetricSnapshots buildSnapshots() {
      var snapshots = MetricSnapshots.builder();
      builders.values().forEach(builder -> snapshots.metricSnapshot(builder.build()));
      return snapshots.build();
    }
  }
}
