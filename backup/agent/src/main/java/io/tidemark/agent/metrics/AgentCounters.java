package io.tidemark.agent.metrics;

import io.prometheus.metrics.core.metrics.Counter;

/** Totals over all tasks of the process. */
public final class AgentCounters {
  public static final Counter SEGMENTS = registerCounter("segments", "Segments stored");
  public static final Counter SEGMENT_BYTES =
      registerCounter("segment_bytes", "Size of the segments stored");
  public static final Counter RECORDS = registerCounter("records", "Records sealed into segments");
  public static final Counter DECISIONS =
      registerCounter("decisions", "Commit decisions sealed into segments");
  public static final Counter STORED_LOCKS =
      registerCounter("stored_locks", "Open locks sealed into segments");
  public static final Counter STORED_LOCK_BYTES =
      registerCounter("stored_lock_bytes", "Size of the keys and values of the stored locks");
  public static final Counter FAILED_UPLOADS =
      registerCounter("failed_uploads", "Upload attempts that failed and were retried");
  public static final Counter HEDGED_UPLOADS =
      registerCounter("hedged_uploads", "Second PUTs sent for slow uploads");
  public static final Counter LOG_PUTS =
      registerCounter("log_puts", "PUTs of log objects, including failed and hedged ones");
  public static final Counter COMBINED_OBJECTS =
      registerCounter("combined_objects", "Combined objects stored as an uploader");
  public static final Counter INCOMPLETE_BATCHES =
      registerCounter(
          "incomplete_batches", "Combined objects that waited for a node until the timeout");
  public static final Counter REPEATED_SEGMENTS =
      registerCounter("repeated_segments", "Segments of a slow PUT that the next object repeated");
  public static final Counter RELAYED_BYTES =
      registerCounter("relayed_bytes", "Size of the segments handed to uploaders");
  public static final Counter HEDGED_RELAYS =
      registerCounter(
          "hedged_relays", "Segments sent on another route because an uploader was slow");
  public static final Counter SNAPSHOT_BYTES =
      registerCounter("snapshot_bytes", "Size of the keys and values scanned for base snapshots");

  private AgentCounters() {}

  private static Counter registerCounter(String name, String help) {
    return Counter.builder().name("tidemark_agent_" + name + "_total").help(help).register();
  }
}
