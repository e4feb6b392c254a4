package io.tidemark.node.group;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import io.tidemark.api.GroupId;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.ReplicaProgress;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.replication.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Keeps this node's {@link ReplicaProgress} in ZooKeeper. Thread-safe, but only one thread may call
 * {@link #recordProgressIfDue}.
 */
final class ProgressRecorder {
  private final String nodeName;
  private final StoreMetadata metadata;
  private final Duration interval;
  private final Stopwatch timeSinceRecord = Stopwatch.createStarted();

  /** Read once, so that a failed replica can restart while ZooKeeper is down. */
  private final Supplier<Map<Integer, Long>> durableIndexes;

  private ReplicaProgress writtenProgress = new ReplicaProgress(Map.of());

  /** {@code interval} is the time between records while all members of the led groups keep up. */
  ProgressRecorder(String nodeName, StoreMetadata metadata, Duration interval) {
    this.nodeName = nodeName;
    this.metadata = metadata;
    this.interval = interval;
    durableIndexes =
        Suppliers.memoize(
            () -> new ConcurrentHashMap<>(metadata.readReplicaProgress(nodeName).durableIndexes()));
  }

  /** Returns the last entry that this node is known to have stored, or 0 for a new replica. */
  long readRecordedIndex(GroupId group) {
    return durableIndexes.get().getOrDefault(group.value(), 0L);
  }

  void forgetGroup(GroupId group) {
    durableIndexes.get().remove(group.value());
  }

  /** Records at every call while a member is behind, because only then can two disks lose data. */
  void recordProgressIfDue(List<HostedGroup> groups) {
    if (timeSinceRecord.elapsed().compareTo(interval) >= 0
        || groups.stream()
            .map(HostedGroup::getReplica)
            .anyMatch(ProgressRecorder::leadsDegradedGroup)) {
      timeSinceRecord.reset().start();
      recordProgress(groups);
    }
  }

  private static boolean leadsDegradedGroup(Replica<?> replica) {
    return replica.isLeader()
        && replica.listCaughtUpMembers().size() < GroupAssignment.REPLICA_COUNT;
  }

  /** A replica that has not caught up keeps its record, which may be the evidence of a loss. */
  private void recordProgress(List<HostedGroup> groups) {
    for (HostedGroup group : groups) {
      if (group.getReplica().isCaughtUp()) {
        durableIndexes.get().put(group.getId().value(), group.getReplica().getDurableIndex());
      }
    }
    var progress = new ReplicaProgress(durableIndexes.get());
    if (!progress.equals(writtenProgress)) {
      metadata.writeReplicaProgress(nodeName, progress);
      writtenProgress = progress;
    }
  }
}
