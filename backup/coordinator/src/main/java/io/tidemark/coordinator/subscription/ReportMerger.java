package io.tidemark.coordinator.subscription;

import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.coverage.RunUploads;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Validates and merges the reports of one incarnation in batches, on its own thread. Thread-safe.
 *
 * <p>A report replaces its subscription's pending one, as it does in the agent. So a producer never
 * waits, and at most one report per subscription is pending.
 */
final class ReportMerger implements AutoCloseable {
  /** Every report requests a run, so no run depends on this interval. */
  private static final Duration IDLE_INTERVAL = Duration.ofMinutes(1);

  /** The nodes of an upload group report together, and each would wake this thread. */
  private static final Duration BATCH_DELAY = Duration.ofMillis(1);

  private static final Histogram MERGE_SECONDS =
      Histogram.builder()
          .name("tidemark_coordinator_merge_seconds")
          .help("Time to validate and merge one batch of flush reports")
          .classicOnly()
          .classicExponentialUpperBounds(0.00005, 4, 9)
          .register();

  private final ReportValidator validator;
  private final Consumer<List<RunUploads>> batchConsumer;
  private final PeriodicTask mergeTask;
  private Map<NodeSubscription, RunUploads> pendingReports = new LinkedHashMap<>();

  ReportMerger(ReportValidator validator, Consumer<List<RunUploads>> batchConsumer) {
    this.validator = validator;
    this.batchConsumer = batchConsumer;
    mergeTask =
        PeriodicTask.start(
            Thread.ofPlatform().name("merge-reports").daemon(),
            IDLE_INTERVAL,
            this::mergePendingReports);
  }

  /** Never blocks. */
  void submitReport(NodeSubscription source, RunUploads report) {
    synchronized (this) {
      pendingReports.put(source, report);
    }
    mergeTask.requestRun();
  }

  @Override
  public void close() {
    mergeTask.close();
  }

  private void mergePendingReports() throws InterruptedException {
    Map<NodeSubscription, RunUploads> batch = takePendingReports();
    if (!batch.isEmpty()) {
      MERGE_SECONDS.time(() -> batchConsumer.accept(listValidReports(batch)));
      Thread.sleep(BATCH_DELAY);
    }
  }

  private synchronized Map<NodeSubscription, RunUploads> takePendingReports() {
    Map<NodeSubscription, RunUploads> batch = pendingReports;
    pendingReports = new LinkedHashMap<>();
    return batch;
  }

  /** Fails the stream of each report that it omits, so that the node sends its state again. */
  private List<RunUploads> listValidReports(Map<NodeSubscription, RunUploads> batch) {
    List<RunUploads> validReports = new ArrayList<>();
    for (Map.Entry<NodeSubscription, RunUploads> entry : batch.entrySet()) {
      try {
        entry.getValue().report().ifPresent(validator::checkReport);
        validReports.add(entry.getValue());
      } catch (InvalidInputException e) {
        entry.getKey().failStream(e);
      } catch (UnavailableException e) {
        // Each remaining report would wait for the metadata servers again.
        batch.keySet().forEach(source -> source.failStream(e));
        break;
      }
    }
    return validReports;
  }
}
