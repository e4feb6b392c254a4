package io.tidemark.coordinator.status;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Samples the status of every task, for the metrics and the status page. Every coordinator runs
 * one, so both keep showing the stored checkpoint when the owner is gone. Thread-safe.
 */
public final class StatusMonitor implements AutoCloseable {
  /** Not a divisor of common flush intervals, so that samples reach every phase of a flush. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(700);

  /** About ten minutes. */
  private static final int HISTORY_LENGTH = 850;

  /** The lag of a task at one time. */
  record LagPoint(long unixMillis, double lagSeconds) {}

  private final Map<String, Queue<LagPoint>> historiesByIncarnation = new HashMap<>();
  private final PeriodicTask samplingTask;
  private volatile Optional<StatusSample> latestSample = Optional.empty();

  public StatusMonitor(StatusReader reader) {
    this.samplingTask =
        PeriodicTask.start(
            "sample-status", SAMPLE_INTERVAL, () -> recordSample(reader.readSample()));
  }

  /** Returns empty until the first sample is complete. */
  Optional<StatusSample> findLatestSample() {
    return latestSample;
  }

  List<TaskStatus> getStatuses() {
    return latestSample.map(StatusSample::listStatuses).orElse(List.of());
  }

  synchronized List<LagPoint> getLagHistory(String incarnation) {
    return Stream.ofNullable(historiesByIncarnation.get(incarnation))
        .flatMap(Queue::stream)
        .toList();
  }

  @Override
  public void close() {
    samplingTask.close();
  }

  private synchronized void recordSample(StatusSample sample) {
    latestSample = Optional.of(sample);
    List<TaskStatus> statuses = Lists.transform(sample.tasks(), StatusSample.TaskSample::status);
    historiesByIncarnation
        .keySet()
        .retainAll(Lists.transform(statuses, TaskStatus::getIncarnation));
    for (TaskStatus status : statuses) {
      if (status.hasCheckpointTs()) {
        historiesByIncarnation
            .computeIfAbsent(status.getIncarnation(), _ -> EvictingQueue.create(HISTORY_LENGTH))
            .add(new LagPoint(sample.time().toEpochMilli(), status.getLagSeconds()));
      }
    }
  }
}
