package io.tidemark.node.group;

import com.google.common.base.Suppliers;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.placement.metadata.ShutdownRecord;
import io.tidemark.placement.metadata.ShutdownRecords;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.rejoin.RejoinRecords;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consumes the shutdown records of this node's previous run, and writes this run's. Thread-safe.
 */
final class ShutdownRecorder {
  private static final Logger logger = LoggerFactory.getLogger(ShutdownRecorder.class);

  private final MetadataClient metadata;
  private final Supplier<ShutdownRecords.Start> start;
  private final Set<GroupId> startedGroups = ConcurrentHashMap.newKeySet();

  ShutdownRecorder(String nodeName, MetadataClient metadata) {
    this.metadata = metadata;
    start =
        Suppliers.memoize(
            () -> StoreMetadata.of(metadata).getShutdownRecords().consumeRecords(nodeName));
  }

  /**
   * Returns the records for one start of a replica. Only its first start in this process receives
   * the shutdown record, because it may vote or acknowledge entries before it fails and restarts.
   */
  RejoinRecords takeRecords(GroupId group, long recordedIndex) {
    ShutdownRecord ownRecord = start.get().records().get(group.value());
    boolean isFirstStart = startedGroups.add(group);
    return new RejoinRecords(
        recordedIndex,
        isFirstStart && ownRecord != null ? toState(ownRecord) : null,
        member ->
            StoreMetadata.of(metadata)
                .getShutdownRecords()
                .readRecord(member, group)
                .map(ShutdownRecorder::toState));
  }

  /** Records the final states of {@code stoppedGroups}. No replica may start after this call. */
  void writeRecords(List<HostedGroup> stoppedGroups) {
    Map<Integer, ShutdownRecord> records = new HashMap<>();
    for (HostedGroup group : stoppedGroups) {
      group
          .getReplica()
          .findShutdownState()
          .ifPresent(state -> records.put(group.getId().value(), toRecord(state)));
    }
    if (records.isEmpty()) {
      return;
    }
    try {
      StoreMetadata.of(metadata).getShutdownRecords().writeRecords(start.get(), records);
      logger.info("Wrote the shutdown records of the groups {}", records.keySet());
    } catch (UnavailableException e) {
      logger.warn("The next start may have to wait for every other voter: {}", e.getMessage());
    }
  }

  private static ShutdownRecord toRecord(MemberState state) {
    return new ShutdownRecord(
        state.getTerm(), state.getLastLogTerm(), state.getLastLogIndex(), state.getMembersList());
  }

  private static MemberState toState(ShutdownRecord shutdownRecord) {
    return MemberState.newBuilder()
        .setTerm(shutdownRecord.term())
        .setLastLogTerm(shutdownRecord.lastLogTerm())
        .setLastLogIndex(shutdownRecord.lastLogIndex())
        .addAllMembers(shutdownRecord.voters())
        .build();
  }
}
