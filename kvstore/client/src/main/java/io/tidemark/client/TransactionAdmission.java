package io.tidemark.client;

import com.google.common.base.Stopwatch;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/**
 * Holds one attempt of a transaction back while the client is at its {@link TransactionLimit}, or
 * while a node that it needs is saturated. It has read nothing and locked nothing yet, so its wait
 * causes no conflict and no work, and other nodes' transactions pass it. See journal/admission.md.
 * Not thread-safe.
 */
final class TransactionAdmission {
  private static final int MAX_SAMPLED_KEYS = 128;

  private final ClientContext context;
  private final TransactionLimit limit;
  private final long transactionId;
  private final Runnable afterWait;

  /** Runs while the attempt counts toward the limit. */
  private final Stopwatch callTime = Stopwatch.createUnstarted();

  private boolean isAdmitted;

  /**
   * Creates the admission of an attempt.
   *
   * @param transactionId unique; smaller IDs are admitted first
   * @param afterWait runs at the end of a wait, while the transaction still has its slot
   */
  TransactionAdmission(ClientContext context, long transactionId, Runnable afterWait) {
    this.context = context;
    this.limit = context.transactionLimit();
    this.transactionId = transactionId;
    this.afterWait = afterWait;
  }

  /**
   * Counts the attempt as running. Its first call on any keys waits for admission. Call {@link
   * #finishCall} in any case.
   *
   * @throws UnavailableException at the operation timeout
   */
  void startCall(Collection<Key> keys) {
    if (isAdmitted || keys.isEmpty()) {
      startRunning();
    } else {
      awaitAdmission(Lists.newArrayList(Iterables.limit(keys, MAX_SAMPLED_KEYS)));
      isAdmitted = true;
    }
  }

  void finishCall() {
    if (callTime.isRunning()) {
      callTime.stop();
      limit.freeSlot();
    }
  }

  /** Reports the outcome of the attempt's prewrites, or the end of a read-only attempt. */
  void recordOutcome(boolean hasConflicted) {
    limit.recordAttempt(callTime.elapsed(), hasConflicted);
  }

  private void awaitAdmission(List<Key> keys) {
    Deadline deadline = context.createOperationDeadline();
    boolean hasWaited = awaitClientSlot(deadline);
    Optional<NodeConnection> next =
        findBusiest(
            context.dispatcher().listConnections(keys, deadline),
            connection -> connection.getAdmissionQueue().estimateQueueLength());
    if (next.isEmpty() && hasWaited) {
      afterWait.run();
    }
    while (next.isPresent()) {
      finishCall();
      NodeConnection connection = next.get();
      try {
        awaitNodeSlot(connection, deadline);
        // Under load every window is full, so only a backlog beyond it is worth another wait.
        var others = new ArrayList<>(context.dispatcher().listConnections(keys, deadline));
        others.removeIf(other -> other.equals(connection) || isUnresponsive(other));
        next = findBusiest(others, NodeConnection::countBacklogWindows);
        if (next.isEmpty()) {
          var _ = awaitClientSlot(deadline);
          afterWait.run();
        }
      } finally {
        connection.getAdmissionQueue().leaveQueue(transactionId);
      }
    }
  }

  /** Starts to run within the client's limit, and returns whether that took a wait. */
  private boolean awaitClientSlot(Deadline deadline) {
    AdmissionQueue queue = limit.getQueue();
    if (queue.estimateQueueLength() == 0) {
      startRunning();
      return false;
    }
    try {
      if (Deadlines.awaitResult(queue.enterQueue(transactionId), deadline).isEmpty()) {
        throw createTimeoutException();
      }
      startRunning();
      return true;
    } finally {
      queue.leaveQueue(transactionId);
    }
  }

  private void startRunning() {
    limit.takeSlot();
    callTime.start();
  }

  /**
   * Also returns if the node is silent. A waiter checks that only once, because a long queue would
   * spend the client's CPU on it. Later, the first operation that times out admits all waiters.
   */
  private void awaitNodeSlot(NodeConnection connection, Deadline deadline) {
    CompletableFuture<Boolean> admission = connection.getAdmissionQueue().enterQueue(transactionId);
    Deadline check = Deadlines.createDeadline(context.config().attemptTimeout());
    if (Deadlines.awaitResult(admission.copy(), deadline.minimum(check)).isEmpty()
        && !isUnresponsive(connection)) {
      var _ = Deadlines.awaitResult(admission, deadline);
    }
    if (deadline.isExpired()) {
      throw createTimeoutException();
    }
  }

  /** The dispatcher finds the successor of a silent leader only for a transaction that runs. */
  private boolean isUnresponsive(NodeConnection connection) {
    return !connection.hasAnsweredWithin(context.config().attemptTimeout());
  }

  private static Optional<NodeConnection> findBusiest(
      List<NodeConnection> connections, ToIntFunction<NodeConnection> load) {
    return connections.stream()
        .filter(connection -> load.applyAsInt(connection) > 0)
        .max(Comparator.comparingInt(load));
  }

  private static UnavailableException createTimeoutException() {
    return new UnavailableException(
        "timed out: OVERLOADED the transaction waited for client.operation_timeout to start");
  }
}
