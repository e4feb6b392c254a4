package io.tidemark.replication;

import java.util.Set;

/** One change of a group's voters, on its leader. Thread-safe, and it takes no lock. */
final class VoterChange {
  /** How far behind an added voter may be when the change takes effect. */
  private static final int MAX_CATCH_UP_MARGIN_ENTRIES = 1000;

  private final Set<String> addedNodes;
  private final long startIndex;
  private volatile boolean isCanceled;

  /** {@code startIndex} is the leader's last entry when the change begins. */
  VoterChange(Set<String> addedNodes, long startIndex) {
    this.addedNodes = Set.copyOf(addedNodes);
    this.startIndex = startIndex;
  }

  /** Returns a margin that covers only entries after {@code startIndex}. */
  int computeCatchUpMargin(long lastLogIndex) {
    return Math.clamp(lastLogIndex - startIndex, 0, MAX_CATCH_UP_MARGIN_ENTRIES);
  }

  /**
   * Blocks the requests to the added nodes. SOFAJRaft cannot cancel a change, but fails one within
   * two election timeouts if a node that is still catching up does not answer.
   */
  void cancelCatchUp() {
    isCanceled = true;
  }

  boolean blocksRequestsTo(String node) {
    return isCanceled && addedNodes.contains(node);
  }
}
