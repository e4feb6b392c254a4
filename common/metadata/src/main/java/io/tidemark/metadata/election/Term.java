package io.tidemark.metadata.election;

import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.KeeperException;

/**
 * One uninterrupted period of leadership, which lasts as long as its election znode. Thread-safe.
 */
public final class Term {
  private final ZooKeeperSession session;
  private final String path;
  private final String heartbeatPath;
  private final byte[] heartbeat;
  private final long epoch;
  private final OptionalLong predecessorNanos;
  private volatile boolean resigned;

  Term(
      ZooKeeperSession session,
      String path,
      String heartbeatPath,
      Election.Leader leader,
      OptionalLong predecessorNanos) {
    this.session = session;
    this.path = path;
    this.heartbeatPath = heartbeatPath;
    heartbeat = DocumentCodec.encodeDocument(heartbeatPath, leader);
    epoch = leader.epoch();
    this.predecessorNanos = predecessorNanos;
  }

  /** Returns the creation zxid of the election znode. A later term has a greater epoch. */
  public long getEpoch() {
    return epoch;
  }

  /**
   * Returns a value of {@link System#nanoTime} that follows the start of every successful
   * transaction of earlier terms, or empty if there was none. A lease that such a transaction
   * renewed ends at most its duration after this time.
   */
  public OptionalLong findPredecessorNanos() {
    return predecessorNanos;
  }

  /**
   * Returns whether the term was current at some instant during this call. The check is a
   * transaction, so it passes through ZooKeeper's leader and a quorum; a read could be answered by
   * a stale server.
   */
  public boolean confirmLeadership() {
    return commitTransaction("confirm epoch " + epoch, _ -> List.of());
  }

  /** Ends the term shortly, without blocking. The candidate then rejoins behind the others. */
  public void resignLeadership() {
    resigned = true;
  }

  /** Commits {@code operations} atomically if the term is current, and otherwise returns false. */
  public boolean commitTransaction(
      String description, ZooKeeperSession.Operation<List<CuratorOp>> operations) {
    return session.runOperation(
        description,
        curator -> {
          var transaction = new ArrayList<>(operations.apply(curator));
          transaction.addFirst(curator.transactionOp().check().forPath(path));
          transaction.add(curator.transactionOp().setData().forPath(heartbeatPath, heartbeat));
          try {
            curator.transaction().forOperations(transaction);
            return true;
          } catch (KeeperException.NoNodeException _) {
            resignLeadership();
            return false;
          }
        });
  }

  String getPath() {
    return path;
  }

  public boolean hasResigned() {
    return resigned;
  }
}
