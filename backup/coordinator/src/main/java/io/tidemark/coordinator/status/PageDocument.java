package io.tidemark.coordinator.status;

import com.google.common.collect.Streams;
import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.coordinator.diagnosis.Lag;
import io.tidemark.coordinator.status.StatusSample.TaskSample;
import io.tidemark.registry.standby.StandbyStatus;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code status.json}.
 *
 * @param sampleAgeSeconds measured by the coordinator, because the browser's clock may differ
 */
record PageDocument(
    String coordinator,
    long sampleUnixMillis,
    double sampleAgeSeconds,
    @Nullable String metadataError,
    List<TaskDocument> tasks,
    @Nullable StandbyStatus standby) {

  /**
   * One destination of a task. It counts as stalled at a lag above {@code stallLagSeconds}.
   *
   * @param newest whether no other destination has a later checkpoint; null if there is no other
   */
  record TaskDocument(
      StatusDocument status,
      @Nullable Boolean newest,
      @Nullable String storageError,
      double stallLagSeconds,
      @JsonTimestamp @Nullable Long earliestTs,
      List<StatusMonitor.LagPoint> lagHistory,
      List<SliceDocument> keySpace) {
    static TaskDocument of(
        TaskSample sample,
        List<TaskStatus> tasks,
        StatusReader.Details details,
        StatusMonitor monitor) {
      return new TaskDocument(
          StatusDocument.of(sample.status()),
          tasks.stream()
              .filter(
                  task ->
                      task.getDestinationsCount() > 1
                          && task.getDestinationsList().contains(sample.status()))
              .findFirst()
              .map(task -> TaskSummary.isNewest(sample.status(), task))
              .orElse(null),
          describeFailure(sample.storageFailure()),
          Lag.computeStallLag(sample.task().spec()).toMillis() / 1000.0,
          details.earliestTs().orElse(null),
          monitor.getLagHistory(sample.status().getIncarnation()),
          details.slices().stream().map(SliceDocument::of).toList());
    }
  }

  record SliceDocument(StatusDocument.RangeDocument range, @Nullable Double lagSeconds) {
    static SliceDocument of(KeySpaceSummary.Slice slice) {
      return new SliceDocument(
          StatusDocument.RangeDocument.of(slice.getRange()),
          slice.hasLagSeconds() ? slice.getLagSeconds() : null);
    }
  }

  /** {@code details} has one entry for each task of {@code sample}. */
  static PageDocument of(
      String coordinator,
      StatusSample sample,
      List<StatusReader.Details> details,
      StatusMonitor monitor,
      Optional<StandbyStatus> standby) {
    List<TaskStatus> tasks = sample.listStatuses();
    return new PageDocument(
        coordinator,
        sample.time().toEpochMilli(),
        Math.max(0, Duration.between(sample.time(), Instant.now()).toMillis()) / 1000.0,
        describeFailure(sample.metadataFailure()),
        Streams.zip(
                sample.tasks().stream(),
                details.stream(),
                (task, taskDetails) -> TaskDocument.of(task, tasks, taskDetails, monitor))
            .toList(),
        standby.orElse(null));
  }

  private static @Nullable String describeFailure(Optional<Throwable> failure) {
    return failure.map(cause -> String.valueOf(cause.getMessage())).orElse(null);
  }
}
