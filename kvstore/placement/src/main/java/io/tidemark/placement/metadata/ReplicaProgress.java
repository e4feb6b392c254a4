package io.tidemark.placement.metadata;

import java.util.Map;

/**
 * What a node's disk once held. A node that starts with less has an old or empty disk.
 *
 * @param durableIndexes by group ID, a committed Raft entry that the node had synced
 */
public record ReplicaProgress(Map<Integer, Long> durableIndexes) {
  public ReplicaProgress {
    durableIndexes = Map.copyOf(durableIndexes);
  }
}
