package io.tidemark.coordinator.status;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.registry.standby.StandbyStatus;
import java.time.Instant;
import java.util.Optional;

/** Exports the status of the cluster's standby. The series end with its promotion or its stop. */
public record StandbyMetrics(StandbyRegistry registry) implements MultiCollector {
  public StandbyMetrics {
    var _ = registry.findCachedRecord(); // Starts the watch.
  }

  /** Does no I/O. While the metadata is unreachable, the lag grows. */
  public Optional<StandbyStatus> findStatus() {
    return registry
        .findCachedRecord()
        .map(record -> StandbyStatus.of(record, Instant.now()))
        .filter(status -> status.state() != StandbyStatus.State.PROMOTED);
  }

  @Override
  public MetricSnapshots collect() {
    return createSnapshots(findStatus());
  }

  static MetricSnapshots createSnapshots(Optional<StandbyStatus> standby) {
    var gauges = new TaskMetrics.Gauges();
    standby.ifPresent(status -> addStandby(gauges, status));
    return gauges.buildSnapshots();
  }

  private static void addStandby(TaskMetrics.Gauges gauges, StandbyStatus status) {
    Labels labels = Labels.of("task", status.task());
    gauges.addPoint(
        "tidemark_standby_state",
        "1 for the standby's current state",
        labels.add("state", TaskMetrics.formatLabel(status.state())),
        1);
    gauges.addPoint(
        "tidemark_standby_lag_seconds",
        "Age of the standby's applied time, or of its seed",
        labels,
        status.lagSeconds());
    gauges.addPoint(
        "tidemark_standby_delay_seconds",
        "The lag that the standby keeps on purpose",
        labels,
        status.delaySeconds());
    for (StandbyRecord.Blocker blocker : status.blockers()) {
      gauges.addPoint(
          "tidemark_standby_blocked",
          "1 for the reason that holds the standby back",
          labels.add("reason", TaskMetrics.formatLabel(blocker.reason())),
          1);
    }
  }
}
