package io.tidemark.compactor;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.WindowTransitions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The metrics of a compactor. Only the elected one reports the gauges. */
final class CompactorMetrics {
  static final Counter FAILURES =
      Counter.builder()
          .name("tidemark_compactor_failures_total")
          .help("Maintenance steps that failed and will be retried")
          .register();
  private static final Map<BackupLayout, Double> UNCOMPACTED_SECONDS =
      registerGauge(
          "uncompacted_seconds", "Length of the log between the compacted time and the checkpoint");
  private static final Map<BackupLayout, Double> SNAPSHOT_AGE_SECONDS =
      registerGauge(
          "snapshot_age_seconds",
          "Length of the log between the newest snapshot and the checkpoint");

  private static final Map<BackupLayout, Double> SNAPSHOT_LOG_RATIO =
      registerGauge(
          "snapshot_log_ratio",
          "Size of the compacted log after the newest snapshot, as a multiple of that snapshot");

  private CompactorMetrics() {}

  static void recordBacklog(Backup backup) {
    recordLogLength(UNCOMPACTED_SECONDS, backup, backup.getCompactedTs());
    recordLogLength(
        SNAPSHOT_AGE_SECONDS, backup, WindowTransitions.getNewestSnapshotTs(backup.window()));
    // The size of a snapshot is unknown until the snapshot step after the first compacted log.
    SNAPSHOT_LOG_RATIO.put(
        backup.layout(), SnapshotPolicy.findNewestLogRatio(backup.window()).orElse(0));
  }

  static void removeTasks(Predicate<IncarnationId> isRemoved) {
    for (var values : List.of(UNCOMPACTED_SECONDS, SNAPSHOT_AGE_SECONDS, SNAPSHOT_LOG_RATIO)) {
      values.keySet().removeIf(layout -> isRemoved.test(layout.incarnation()));
    }
  }

  private static void recordLogLength(
      Map<BackupLayout, Double> values, Backup backup, long afterTs) {
    values.put(backup.layout(), Timestamps.toMillis(backup.getCheckpointTs() - afterTs) / 1000.0);
  }

  /** Returns the values by incarnation. The gauge of a task is the highest of its destinations. */
  private static Map<BackupLayout, Double> registerGauge(String name, String help) {
    Map<BackupLayout, Double> values = new ConcurrentHashMap<>();
    GaugeWithCallback.builder()
        .name("tidemark_compactor_" + name)
        .help(help)
        .labelNames("task")
        .callback(
            gauge ->
                values.entrySet().stream()
                    .collect(
                        Collectors.toMap(
                            entry -> entry.getKey().task(), Map.Entry::getValue, Math::max))
                    .forEach((task, value) -> gauge.call(value, task.value())))
        .register();
    return values;
  }
}
