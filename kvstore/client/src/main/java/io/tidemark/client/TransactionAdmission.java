package io.tidemark.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.grpc.Deadline;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.Deadlines;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * Holds a transaction back while a node that it needs is saturated. It has read nothing and locked
 * nothing yet, so its wait causes no conflict and no work, and other nodes' transactions pass it.
 * See journal/admission.md.
 */
final class TransactionAdmission {
  private static final int MAX_SAMPLED_KEYS = 128;

  private TransactionAdmission() {}

  /**
   * Returns when the leaders of {@code keys} have room.
   *
   * @param transactionId unique; smaller IDs are admitted first
   * @param afterWait runs at the end of a wait, while the transaction still has its slot
   * @throws UnavailableException at the operation timeout
   */
  static void awaitAdmission(
      ClientContext context, Collection<Key> keys, long transactionId, Runnable afterWait) {
    Deadline deadline = context.createOperationDeadline();
    List<Key> sample = Lists.newArrayList(Iterables.limit(keys, MAX_SAMPLED_KEYS));
    Optional<NodeConnection> next =
        findBusiest(
            context.dispatcher().listConnections(sample, deadline),
            connection -> connection.getAdmissionQueue().estimateQueueLength());
    while (next.isPresent()) {
      NodeConnection connection = next.get();
      try {
        boolean isAdmitted = awaitSlot(context, connection, transactionId, deadline);
        // Under load every window is full, so only a backlog beyond it is worth another wait.
        var others = new ArrayList<>(context.dispatcher().listConnections(sample, deadline));
        boolean isStillLeader = others.removeIf(connection::equals);
        if (isAdmitted || !isStillLeader || isUnresponsive(context, connection)) {
          others.removeIf(other -> isUnresponsive(context, other));
          next = findBusiest(others, NodeConnection::countBacklogWindows);
        }
        if (next.isEmpty()) {
          afterWait.run();
        }
      } finally {
        connection.getAdmissionQueue().leaveQueue(transactionId);
      }
    }
  }

  /** Returns false after the attempt timeout, because the leader may have changed. */
  private static boolean awaitSlot(
      ClientContext context, NodeConnection connection, long transactionId, Deadline deadline) {
    Deadline nextCheck = Deadlines.createDeadline(context.config().attemptTimeout());
    Optional<Boolean> admission =
        Deadlines.awaitResult(
            connection.getAdmissionQueue().enterQueue(transactionId), deadline.minimum(nextCheck));
    if (deadline.isExpired()) {
      throw new UnavailableException(
          "timed out: OVERLOADED the transaction waited for client.operation_timeout to start");
    }
    return admission.isPresent();
  }

  /** The dispatcher finds the successor of a silent leader only for a transaction that runs. */
  private static boolean isUnresponsive(ClientContext context, NodeConnection connection) {
    return !connection.hasAnsweredWithin(context.config().attemptTimeout());
  }

  private static Optional<NodeConnection> findBusiest(
      List<NodeConnection> connections, ToIntFunction<NodeConnection> load) {
    return connections.stream()
        .filter(connection -> load.applyAsInt(connection) > 0)
        .max(Comparator.comparingInt(load));
  }
}
