package io.tidemark.node.kv;

import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.TransactionHeartbeatRequest;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps primary locks from expiring at the start of a leader's term. No client can renew its locks
 * while the group has no leader, and the new leader's first flush would otherwise roll back live
 * transactions. A forward step of the cluster's time also starts the period, because no earlier
 * heartbeat covers it. See journal/lock-expiry.md. Thread-safe.
 */
final class LockGracePeriod {
  /** Long enough for a client to find the new leader and repeat its heartbeat. */
  private static final Duration DURATION = Duration.ofSeconds(2);

  /** A smaller step leaves the default lock TTL enough time for the next heartbeat. */
  private static final Duration MIN_CLOCK_STEP = Duration.ofSeconds(1);

  /** {@code clockOffsetMillis} is the cluster's time minus the monotonic time, at the start. */
  private record Period(long term, long clockOffsetMillis, Deadline deadline) {}

  private final Map<GroupId, Period> periods = new ConcurrentHashMap<>();
  private final LongSupplier currentTsEstimator;

  LockGracePeriod(LongSupplier currentTsEstimator) {
    this.currentTsEstimator = currentTsEstimator;
  }

  /**
   * Returns the heartbeats to apply before {@code operations}, so that a check among them pushes an
   * expired transaction instead of rolling it back. The first call in a term starts the period.
   */
  List<KvOperation> createHeartbeats(GroupId group, long term, List<KvOperation> operations) {
    long offsetMillis =
        Timestamps.toMillis(currentTsEstimator.getAsLong())
            - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    Period period = periods.get(group);
    if (period == null
        || period.term() != term
        || offsetMillis - period.clockOffsetMillis() > MIN_CLOCK_STEP.toMillis()) {
      period = new Period(term, offsetMillis, Deadlines.createDeadline(DURATION));
      periods.put(group, period);
    } else if (period.clockOffsetMillis() - offsetMillis > MIN_CLOCK_STEP.toMillis()) {
      periods.put(group, new Period(term, offsetMillis, period.deadline()));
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
