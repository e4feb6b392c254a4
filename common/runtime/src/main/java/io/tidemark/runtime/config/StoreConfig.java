package io.tidemark.runtime.config;

import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [store]} section.
 *
 * @param historyWindow how far back reads and new tasks can start
 * @param electionTimeout the time without a leader's heartbeat after which a replica campaigns, and
 *     the interval of a node's reports to placement
 * @param batchInterval the time between the Raft entries of a busy group. A longer one saves CPU
 *     and adds commit latency.
 * @param groupsPerNode the number of groups that each node of a new cluster leads
 * @param maxRegionBytes the size above which a region is split
 * @param fileMoveBytes the size from which a region moves as SST files instead of rows
 * @param maxBacklogBytes the size of one group's changelog above which the task that holds it
 *     fails. The median of all nodes' values applies.
 * @param diskReserveBytes the free disk space that backlogs and restores leave to commits; null for
 *     a quarter of the disk, up to 4 GiB
 * @param lockPushAge the age from which a flush stores a lock, or else a leader asks for its floor
 * @param lockPushTimeout how long it waits for one replica's answer
 * @param blockCacheBytes the read cache of a node; null for a quarter of its maximum heap size
 * @param writeBufferBytes the write buffers of a node; null for a quarter of its maximum heap size
 * @param snapshotLogBytes the growth of a Raft log after which its replica saves a snapshot
 * @param replacementDelay how long a node is down before its replicas are rebuilt elsewhere
 * @param scrubPeriod the time in which each replica checks all of its data
 * @param leaderReturnDelay how long a preferred leader is caught up before it gets its group back
 * @param loadBalancing whether placement moves hot ranges, and leaderships off slow nodes
 */
public record StoreConfig(
    Duration historyWindow,
    Duration electionTimeout,
    Duration batchInterval,
    int groupsPerNode,
    long maxRegionBytes,
    long fileMoveBytes,
    long maxBacklogBytes,
    @Nullable Long diskReserveBytes,
    Duration lockPushAge,
    Duration lockPushTimeout,
    @Nullable Long blockCacheBytes,
    @Nullable Long writeBufferBytes,
    long snapshotLogBytes,
    Duration replacementDelay,
    Duration scrubPeriod,
    Duration leaderReturnDelay,
    boolean loadBalancing) {
  public StoreConfig {
    InputChecks.checkPositive("replacement_delay", replacementDelay);
    InputChecks.checkPositive("scrub_period", scrubPeriod);
    InputChecks.checkPositive("leader_return_delay", leaderReturnDelay);
    InputChecks.checkPositive("snapshot_log_bytes", snapshotLogBytes);
    InputChecks.checkPositive("history_window", historyWindow);
    InputChecks.checkPositive("election_timeout", electionTimeout);
    InputChecks.checkPositive("batch_interval", batchInterval);
    InputChecks.checkPositive("groups_per_node", groupsPerNode);
    InputChecks.checkPositive("max_region_bytes", maxRegionBytes);
    InputChecks.checkRange("file_move_bytes", fileMoveBytes, 4 << 10, Long.MAX_VALUE);
    InputChecks.checkPositive("max_backlog_bytes", maxBacklogBytes);
    InputChecks.checkPositive("lock_push_age", lockPushAge);
    InputChecks.checkPositive("lock_push_timeout", lockPushTimeout);
    if (diskReserveBytes != null) {
      InputChecks.checkPositive("disk_reserve_bytes", diskReserveBytes);
    }
    if (blockCacheBytes != null) {
      InputChecks.checkPositive("block_cache_bytes", blockCacheBytes);
    }
    if (writeBufferBytes != null) {
      InputChecks.checkPositive("write_buffer_bytes", writeBufferBytes);
    }
  }
}
