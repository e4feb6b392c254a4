package io.tidemark.placement.metadata;

import java.util.List;

/**
 * The Raft state of a replica after its last vote and acknowledgement.
 *
 * @param voters the voters of its last configuration; during a change, the old and the new ones
 */
public record ShutdownRecord(long term, long lastLogTerm, long lastLogIndex, List<String> voters) {
  public ShutdownRecord {
    voters = List.copyOf(voters);
  }
}
