package io.tidemark.replication;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import io.tidemark.runtime.config.StoreConfig;
import java.time.Duration;

/** Every SOFAJRaft setting that differs from the default. See journal/raft-cost.md. */
final class RaftSettings {
  /** SOFAJRaft sends one more than this to a follower before it waits for a response. */
  static final int MAX_APPENDS_IN_FLIGHT = 4;

  private static final int SNAPSHOT_CHUNK_BYTES = 1 << 20;

  /** Long enough for any group's data. OutgoingRequests detects a lost call sooner. */
  private static final Duration SNAPSHOT_INSTALL_TIMEOUT = Duration.ofHours(6);

  private RaftSettings() {}

  /** Sets the process-wide properties, which SOFAJRaft reads when its classes are initialized. */
  static void configureProcess() {
    // Sizes the shared timers and the minimum of each pool. The pools still grow on demand.
    setDefaultProperty("jraft.available_processors", 1);
    // A snapshot chunk's buffer grows by this step, and is copied each time.
    setDefaultProperty("jraft.byte_buf.size", SNAPSHOT_CHUNK_BYTES);
    // By default each sending thread retains up to 256 buffers of 4 MiB.
    setDefaultProperty("jraft.max_collector_size_per_thread", 0);
  }

  static RaftOptions createRaftOptions(StoreConfig config) {
    var options = new RaftOptions();
    options.setSyncMeta(true);
    options.setElectionHeartbeatFactor(4);
    options.setMaxElectionDelayMs(toMillis(config.electionTimeout().dividedBy(2)));
    options.setDisruptorBufferSize(2048);
    options.setMaxByteCountPerRpc(SNAPSHOT_CHUNK_BYTES);
    // Bounds the memory per follower. Beyond it, entries are batched into fewer messages.
    options.setMaxReplicatorInflightMsgs(MAX_APPENDS_IN_FLIGHT);
    // A follower keeps each entry in memory until it is applied, and when it catches up, entries
    // arrive faster than that. The limit must exceed what a leader leaves uncommitted.
    options.setMaxLogsInMemoryBytes(
        Math.max(Runtime.getRuntime().maxMemory() / 12, Replica.MAX_ENTRY_BYTES * 3L / 2));
    return options;
  }

  /** Divides a quarter of the heap among three replicas for each led group. */
  static long computeCatchUpBytes(StoreConfig config) {
    return Runtime.getRuntime().maxMemory() / 4 / (3L * config.groupsPerNode());
  }

  static void configureNode(NodeOptions options, StoreConfig config) {
    options.setElectionTimeoutMs(toMillis(config.electionTimeout()));
    options.setRpcDefaultTimeout(toMillis(config.electionTimeout().multipliedBy(10)));
    options.setRpcInstallSnapshotTimeout(toMillis(SNAPSHOT_INSTALL_TIMEOUT));
    options.setSnapshotIntervalSecs(0); // RaftSnapshotTrigger decides by log size instead.
    options.setSharedTimerPool(true);
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);
  }

  private static void setDefaultProperty(String name, int value) {
    System.getProperties().putIfAbsent(name, Integer.toString(value));
  }

  private static int toMillis(Duration duration) {
    return Math.toIntExact(duration.toMillis());
  }
}
