package io.tidemark.replication;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;

/** Metrics summed over the replicas of this process. */
final class RaftMetrics {
  static final Counter APPLIED_ENTRIES =
      createCounter("applied_entries", "Raft entries applied by all replicas.");
  static final Counter APPLIED_BYTES =
      createCounter("applied_bytes", "Bytes of the Raft entries applied by all replicas.");
  static final Counter LEADERSHIP_GAINS =
      createCounter("leadership_gains", "Times that a replica became its group's leader.");
  static final Counter SAVED_SNAPSHOTS = createCounter("saved_snapshots", "Raft snapshots saved.");
  static final Counter LOADED_SNAPSHOTS =
      createCounter("loaded_snapshots", "Raft snapshots loaded at a start or from a leader.");
  static final Gauge REJOINING_REPLICAS =
      Gauge.builder()
          .name("tidemark_raft_rejoining_replicas")
          .help("Replicas that have started and do not vote yet.")
          .register();

  private RaftMetrics() {}

  private static Counter createCounter(String name, String help) {
    return Counter.builder()
        .name("tidemark_raft_" + name + "_total")
        .help(help)
        .withoutExemplars()
        .register();
  }
}
