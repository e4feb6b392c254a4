package io.tidemark.node.maintenance;

import io.tidemark.api.UnavailableException;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.replication.Replica;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.file.DiskReserve;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the space of a released backlog or an aborted restore to the file system, and that of all
 * expired history once the disk is at its reserve. Otherwise only further writes would, as they
 * cause compactions and Raft snapshots. Used by one thread.
 */
final class SpaceReclaimer {
  private static final Logger logger = LoggerFactory.getLogger(SpaceReclaimer.class);

  /** The first drops the links to compacted files. The second truncates the log up to the first. */
  private static final int SNAPSHOT_COUNT = 2;

  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(10);

  private static final class ReplicaState {
    /** The largest changelog since the last compaction. */
    long peakChangelogBytes;

    /** The size of all that the changelog had truncated at the last compaction. */
    long compactedBytes;

    int remainingSnapshotCount;

    /** The next snapshot truncates the log at most up to this entry. */
    long truncationIndex;
  }

  private final DiskReserve reserve;
  private final Map<HostedGroup, ReplicaState> states = new HashMap<>();

  SpaceReclaimer(DiskReserve reserve) {
    this.reserve = reserve;
  }

  /** Takes one step in each replica that has space to return. */
  void reclaimSpace(List<HostedGroup> groups) {
    states.keySet().retainAll(groups);
    for (HostedGroup group : groups) {
      ReplicaState state = states.computeIfAbsent(group, _ -> new ReplicaState());
      try {
        compactIfDue(group, state, reserve.getSignificantBytes() / groups.size());
        saveSnapshotIfDue(group, state);
      } catch (UnavailableException e) {
        logger.info("Cannot reclaim the space of group {} yet: {}", group.getId(), e.getMessage());
      }
    }
  }

  private void compactIfDue(HostedGroup group, ReplicaState state, long minBytes) {
    GroupStateMachine store = group.getStore();
    long changelogBytes = store.estimateBacklogBytes(/* offset= */ 0);
    long truncatedBytes = store.getTruncatedChangelogBytes();
    state.peakChangelogBytes = Math.max(state.peakChangelogBytes, changelogBytes);
    // Routine truncation keeps the changelog at a steady size, so it never halves it.
    boolean hasReleasedBacklog =
        state.peakChangelogBytes - changelogBytes > Math.max(changelogBytes, minBytes);
    boolean hasGarbageInReserve =
        reserve.measureAvailableBytes() < 0 && truncatedBytes - state.compactedBytes > minBytes;
    if (hasReleasedBacklog || hasGarbageInReserve || store.hasErasedRanges()) {
      state.truncationIndex = group.getReplica().getDurableIndex();
      store.compactGarbage();
      state.peakChangelogBytes = changelogBytes;
      state.compactedBytes = truncatedBytes;
      state.remainingSnapshotCount = SNAPSHOT_COUNT;
    }
  }

  private static void saveSnapshotIfDue(HostedGroup group, ReplicaState state) {
    Replica<?> replica = group.getReplica();
    // A follower that needs a truncated entry would have to download the whole group.
    if (state.remainingSnapshotCount > 0
        && replica.getDurableIndex() - replica.getFollowerLagEntries() >= state.truncationIndex) {
      group.getStore().flushMemtables();
      Futures.awaitResult(
          replica.saveSnapshot(), SNAPSHOT_TIMEOUT, "a snapshot of group " + group.getId());
      state.remainingSnapshotCount--;
      state.truncationIndex = replica.getDurableIndex();
    }
  }
}
