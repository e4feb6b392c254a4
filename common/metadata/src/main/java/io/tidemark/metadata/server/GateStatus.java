package io.tidemark.metadata.server;

import java.util.List;

/**
 * Whether a metadata server takes part in its ensemble, and otherwise what it waits for.
 *
 * @param unresponsiveServers while it does not vote, the peers that did not answer its last poll
 */
public record GateStatus(
    int serverId, State state, List<Integer> unresponsiveServers, String detail) {
  /** The stages of a start. */
  public enum State {
    /** It does not vote, and joins only a leader that the others have elected. */
    WAITING,
    /** It votes, but has no quorum. */
    ELECTING,
    /** It leads a quorum or has caught up with its leader. */
    SERVING
  }
}
