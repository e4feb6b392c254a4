package io.tidemark.node.health;

import io.tidemark.api.GroupId;
import io.tidemark.node.batch.CommandBatcher.EntriesInFlight;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides from periodic samples which replicas are stalled by their own node. It has no threads or
 * clock, and is not thread-safe.
 */
final class StallDetector {
  /** Each MiB in flight may take a second longer, so that bulk writes and restores are no stall. */
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  /**
   * The state of one replica.
   *
   * @param isServing whether the replica accepts proposals
   * @param hasSuccessor whether it is the elected leader, and a follower is not behind it
   */
  record Sample(
      GroupId group,
      EntriesInFlight entries,
      boolean isServing,
      boolean hasSuccessor,
      long durableIndex) {}

  private final Duration entryTimeout;
  private Map<GroupId, Sample> previousSamples = Map.of();

  StallDetector(Duration entryTimeout) {
    this.entryTimeout = entryTimeout;
  }

  /** Returns the groups that show a stall both in {@code samples} and in the previous ones. */
  List<GroupId> findStalledGroups(List<Sample> samples) {
    List<GroupId> stalledGroups = new ArrayList<>();
    Map<GroupId, Sample> samplesByGroup = new HashMap<>();
    for (Sample sample : samples) {
      samplesByGroup.put(sample.group(), sample);
      Sample previous = previousSamples.get(sample.group());
      if (previous != null && isStalled(previous, sample)) {
        stalledGroups.add(sample.group());
      }
    }
    previousSamples = samplesByGroup;
    return stalledGroups;
  }

  private boolean isStalled(Sample previous, Sample current) {
    // After a restart, a new leader replays its log before it serves.
    boolean isReplaying = current.durableIndex() > previous.durableIndex();
    // On a slow replica the oldest age falls whenever an entry completes, so half suffices once.
    return (isOverdue(previous, entryTimeout.dividedBy(2)) && isOverdue(current, entryTimeout))
        || (isStartingTerm(previous) && isStartingTerm(current) && !isReplaying);
  }

  /** A leader whose followers are all behind is waiting for them. A deposed one waits for none. */
  private boolean isOverdue(Sample sample, Duration baseTimeout) {
    Duration timeout =
        baseTimeout.plusMillis(sample.entries().byteCount() * 1000 / MIN_BYTES_PER_SECOND);
    return sample.entries().oldestAge().compareTo(timeout) >= 0
        && (sample.hasSuccessor() || !sample.isServing());
  }

  private static boolean isStartingTerm(Sample sample) {
    return sample.hasSuccessor() && !sample.isServing();
  }
}
