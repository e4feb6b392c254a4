package io.tidemark.replication;

import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The replica does not lead its group. The request definitely had no effect. */
public final class NotLeaderException extends UnavailableException {
  private final @Nullable String leader;

  public NotLeaderException(GroupId group, @Nullable String leader) {
    super(
        "this node does not lead group %s: leader=%s"
            .formatted(group, leader == null ? "unknown" : leader));
    this.leader = leader;
  }

  /** For a node whose replica is not running because of {@code failure}. */
  public NotLeaderException(String failure) {
    super(failure);
    this.leader = null;
  }

  /** Returns the name of the node that probably leads the group. */
  public Optional<String> findLeader() {
    return Optional.ofNullable(leader);
  }
}
