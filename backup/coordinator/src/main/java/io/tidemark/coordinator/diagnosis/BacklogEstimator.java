package io.tidemark.coordinator.diagnosis;

import io.tidemark.api.proto.StreamStatusMessage;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.coordinator.subscription.NodeCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;

/** Extrapolates the largest backlog of a task to the limit at which the task fails. Thread-safe. */
final class BacklogEstimator {
  private static final Duration MIN_WINDOW = Duration.ofSeconds(2);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_SAMPLE_COUNT = 60;

  private record Sample(Instant time, long bytes) {}

  private final long limitBytes;
  private final Deque<Sample> samples = new ArrayDeque<>();

  BacklogEstimator(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Records the current backlog and describes it. Returns empty if there is none. */
  Optional<TaskProgress.Backlog> estimateBacklog(
      Map<String, NodeCondition> conditions, boolean stalled, Instant now) {
    var backlog = TaskProgress.Backlog.newBuilder();
    conditions.forEach(
        (node, condition) -> {
          for (StreamStatusMessage stream : condition.status().getStreamsList()) {
            if (stream.getBacklogBytes() > backlog.getBytes()) {
              backlog
                  .setNode(node)
                  .setBytes(stream.getBacklogBytes())
                  .setLimitBytes(
                      stream.hasBacklogLimitBytes() ? stream.getBacklogLimitBytes() : limitBytes);
            }
          }
        });
    OptionalDouble bytesPerSecond = measureGrowth(new Sample(now, backlog.getBytes()));
    // A healthy backlog also grows, but only until the next flush.
    if (stalled && bytesPerSecond.isPresent()) {
      backlog.setSecondsUntilLimit(
          Math.max(0, backlog.getLimitBytes() - backlog.getBytes()) / bytesPerSecond.getAsDouble());
    }
    return backlog.getBytes() == 0 ? Optional.empty() : Optional.of(backlog.build());
  }

  /** Returns the growth rate since the backlog last shrank, over the last minute at most. */
  private synchronized OptionalDouble measureGrowth(Sample sample) {
    if (!samples.isEmpty() && sample.bytes() < samples.getLast().bytes()) {
      samples.clear();
    }
    if (samples.isEmpty()
        || !sample.time().isBefore(samples.getLast().time().plus(SAMPLE_INTERVAL))) {
      samples.addLast(sample);
    }
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    Duration window = Duration.between(samples.getFirst().time(), sample.time());
    long growthBytes = sample.bytes() - samples.getFirst().bytes();
    return growthBytes > 0 && window.compareTo(MIN_WINDOW) >= 0
        ? OptionalDouble.of(growthBytes * 1000.0 / window.toMillis())
        : OptionalDouble.empty();
  }
}
