package io.tidemark.replication;

import com.alipay.sofa.jraft.Status;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Hands the leadership of one replica to a follower. */
record LeadershipTransfer(
    Replica<?> replica, RaftNode node, FollowerTracker followers, Duration electionTimeout) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** Blocks until {@code targetNode} leads, for at most six election timeouts. */
  void transferTo(String targetNode) {
    if (isLeader(targetNode)) {
      return;
    }
    if (!replica.isLeader()) {
      throw new NotLeaderException(replica.getGroup(), replica.findLeader().orElse(null));
    }
    if (!replica.getMembers().contains(targetNode)) {
      throw new InvalidInputException(
          "node %s is not a member of group %s: members=%s"
              .formatted(targetNode, replica.getGroup(), replica.getMembers()));
    }
    // The group refuses proposals from the start of a transfer until the target has applied all.
    if (!waitUntil(() -> followers.isCaughtUp(targetNode), electionTimeout)) {
      throw createFailure(targetNode, "it is unreachable or still catching up");
    }
    // SOFAJRaft refuses a transfer during a change, whose catch-up may take hours or never end.
    if (!waitUntil(node::tryEndVoterChange, electionTimeout.multipliedBy(3))) {
      throw createFailure(targetNode, "the group is changing its voters");
    }
    Status status = node.transferLeadershipTo(PeerIds.toPeerId(targetNode));
    if (!status.isOk()) {
      throw createFailure(targetNode, status.getErrorMsg());
    }
    if (!waitUntil(() -> isLeader(targetNode), electionTimeout.multipliedBy(2))) {
      throw createFailure(targetNode, "it was not elected in time");
    }
  }

  private boolean isLeader(String nodeName) {
    return replica.findLeader().equals(Optional.of(nodeName));
  }

  private UnavailableException createFailure(String targetNode, String reason) {
    return new UnavailableException(
        "cannot transfer the leadership of group %s to %s: %s"
            .formatted(replica.getGroup(), targetNode, reason));
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    return RetryPolicy.forPolling(timeout, POLL_INTERVAL).waitUntil(condition);
  }
}
