package io.tidemark.compactor;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.WindowTransitions;
import java.util.List;
import java.util.function.Predicate;

/** The metrics of a compactor. Only the elected one reports the gauges. */
final class CompactorMetrics {
  static final Counter FAILURES =
      Counter.builder()
          .name("tidemark_compactor_failures_total")
          .help("Maintenance steps that failed and will be retried")
          .register();
  private static final Gauge UNCOMPACTED_SECONDS =
      registerGauge(
          "uncompacted_seconds", "Length of the log between the compacted time and the checkpoint");
  private static final Gauge SNAPSHOT_AGE_SECONDS =
      registerGauge(
          "snapshot_age_seconds",
          "Length of the log between the newest snapshot and the checkpoint");

  private static final Gauge SNAPSHOT_LOG_RATIO =
      registerGauge(
          "snapshot_log_ratio",
          "Size of the compacted log after the newest snapshot, as a multiple of that snapshot");

  private CompactorMetrics() {}

  static void recordBacklog(Backup backup) {
    recordLogLength(UNCOMPACTED_SECONDS, backup, backup.getCompactedTs());
    recordLogLength(
        SNAPSHOT_AGE_SECONDS, backup, WindowTransitions.getNewestSnapshotTs(backup.window()));
    SnapshotPolicy.findNewestLogRatio(backup.window())
        .ifPresent(SNAPSHOT_LOG_RATIO.labelValues(backup.layout().task().value())::set);
  }

  static void removeTasks(Predicate<TaskName> isRemoved) {
    for (Gauge gauge : List.of(UNCOMPACTED_SECONDS, SNAPSHOT_AGE_SECONDS, SNAPSHOT_LOG_RATIO)) {
      gauge.removeIf(labels -> isRemoved.test(new TaskName(labels.getFirst())));
    }
  }

  private static void recordLogLength(Gauge gauge, Backup backup, long afterTs) {
    gauge
        .labelValues(backup.layout().task().value())
        .set(Timestamps.toMillis(backup.getCheckpointTs() - afterTs) / 1000.0);
  }

  private static Gauge registerGauge(String name, String help) {
    return Gauge.builder()
        .name("tidemark_compactor_" + name)
        .help(help)
        .labelNames("task")
        .register();
  }
}
