package io.tidemark.node.kv;

import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.TransactionHeartbeatRequest;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps primary locks from expiring at the start of a leader's term. No client can renew its locks
 * while the group has no leader, and the new leader's first flush would otherwise roll back live
 * transactions. See journal/lock-expiry.md. Thread-safe.
 */
final class LockGracePeriod {
  /** Long enough for a client to find the new leader and repeat its heartbeat. */
  private static final Duration DURATION = Duration.ofSeconds(2);

  private record Period(long term, Deadline deadline) {}

  private final Map<GroupId, Period> periods = new ConcurrentHashMap<>();

  /**
   * Returns the heartbeats to apply before {@code operations}, so that a check among them pushes an
   * expired transaction instead of rolling it back. The first call in a term starts the period.
   */
  List<KvOperation> createHeartbeats(HostedGroup group, List<KvOperation> operations) {
    long term = group.getReplica().findLeaderTerm().orElse(0);
    Period period = periods.get(group.getId());
    if (period == null || period.term() != term) {
      period = new Period(term, Deadlines.createDeadline(DURATION));
      periods.put(group.getId(), period);
    }
    return period.deadline().isExpired()
        ? List.of()
        : operations.stream()
            .filter(KvOperation::hasCheckTransaction)
            .map(LockGracePeriod::createHeartbeat)
            .toList();
  }

  /** Extends the lock only to the time of the check, so it expires when the period ends. */
  private static KvOperation createHeartbeat(KvOperation operation) {
    CheckTransactionRequest check = operation.getCheckTransaction();
    return operation.toBuilder()
        .setHeartbeat(
            TransactionHeartbeatRequest.newBuilder()
                .setStartTs(check.getStartTs())
                .setPrimaryKey(check.getPrimaryKey())
                .setExpiryTs(check.getCurrentTs()))
        .build();
  }
}
