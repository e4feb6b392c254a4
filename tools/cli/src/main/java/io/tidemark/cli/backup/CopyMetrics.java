package io.tidemark.cli.backup;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.catalog.Backup;
import io.tidemark.runtime.HttpEndpoint;
import java.util.Optional;

/** Serves the window of a following copy as gauges. Thread-safe. */
final class CopyMetrics implements MultiCollector, AutoCloseable {
  private record Window(long earliestMillis, long checkpointMillis) {}

  private final Labels labels;
  private final HttpEndpoint endpoint;
  private final long startMillis = System.currentTimeMillis();
  private volatile Optional<Window> window = Optional.empty();

  CopyMetrics(TaskName task, String listenAddress) {
    labels = Labels.of("task", task.value());
    endpoint = HttpEndpoint.start(listenAddress, null);
    PrometheusRegistry.defaultRegistry.register(this);
    endpoint.setServing(true);
  }

  void recordRound(Backup copy) {
    window =
        Optional.of(
            new Window(
                Timestamps.toMillis(copy.getEarliestTs()),
                Timestamps.toMillis(copy.getCheckpointTs())));
  }

  @Override
  public MetricSnapshots collect() {
    Optional<Window> current = window;
    var snapshots = MetricSnapshots.builder();
    snapshots.metricSnapshot(
        createGauge(
            "tidemark_copy_lag_seconds",
            "Age of the copy's checkpoint, or of this process until its first round has ended",
            System.currentTimeMillis()
                - current.map(Window::checkpointMillis).orElse(startMillis)));
    current.ifPresent(
        known ->
            snapshots
                .metricSnapshot(
                    createGauge(
                        "tidemark_copy_checkpoint_timestamp_seconds",
                        "Unix time of the copy's checkpoint",
                        known.checkpointMillis()))
                .metricSnapshot(
                    createGauge(
                        "tidemark_copy_earliest_timestamp_seconds",
                        "The earliest Unix time that the copy can restore",
                        known.earliestMillis())));
    return snapshots.build();
  }

  private GaugeSnapshot createGauge(String name, String help, long millis) {
    return GaugeSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(millis / 1000.0).build())
        .build();
  }

  @Override
  public void close() {
    PrometheusRegistry.defaultRegistry.unregister(this);
    endpoint.close();
  }
}
