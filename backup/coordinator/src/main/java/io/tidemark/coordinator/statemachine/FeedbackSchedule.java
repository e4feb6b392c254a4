package io.tidemark.coordinator.statemachine;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides when each node receives feedback. A large cluster receives it in batches that are spread
 * over the interval, because the owner merges no report while it starts the calls. Not thread-safe.
 */
final class FeedbackSchedule {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  /** A node assumes after three times this long that there is no owner. */
  private static final int MAX_INTERVAL_SECONDS = 10;

  private static final int CALLS_PER_SECOND = 150;
  private static final int BATCH_SIZE = 30;

  private List<String> nodes = List.of();
  private int nextIndex;
  private long lastBatchNanos;

  FeedbackSchedule(long nowNanos) {
    lastBatchNanos = nowNanos;
  }

  void setNodes(Set<String> newNodes) {
    nodes = newNodes.stream().sorted().toList();
  }

  /** Returns every node, for feedback that cannot wait. */
  List<String> takeAllNodes(long nowNanos) {
    lastBatchNanos = nowNanos;
    return nodes;
  }

  /** Returns the nodes whose periodic feedback is due. */
  List<String> takeDueNodes(long nowNanos) {
    if (nodes.isEmpty()) {
      return nodes;
    }
    long intervalNanos =
        MIN_INTERVAL.toNanos()
            * Math.min(Math.ceilDiv(nodes.size(), CALLS_PER_SECOND), MAX_INTERVAL_SECONDS);
    // The count follows the elapsed time, so that late calls do not lengthen the interval.
    long dueCount =
        nodes.size() * Math.min(nowNanos - lastBatchNanos, intervalNanos) / intervalNanos;
    if (dueCount < Math.min(BATCH_SIZE, nodes.size())) {
      return List.of();
    }
    lastBatchNanos = nowNanos;
    int firstIndex = nextIndex;
    nextIndex = (int) ((firstIndex + dueCount) % nodes.size());
    return IntStream.range(firstIndex, firstIndex + (int) dueCount)
        .mapToObj(index -> nodes.get(index % nodes.size()))
        .toList();
  }
}
