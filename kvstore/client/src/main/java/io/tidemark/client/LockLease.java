package io.tidemark.client;

import com.google.common.base.Stopwatch;
import io.grpc.Deadline;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.TransactionHeartbeatRequest;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;

/**
 * Keeps the locks of one transaction from expiring. Expiry times are the client's newest timestamp
 * plus monotonic elapsed time, so they do not depend on the client's wall clock.
 */
final class LockLease {
  private static final int RENEWALS_PER_TTL = 4;
  private static final int TIMESTAMP_TIMEOUTS_PER_TTL = 12;

  private final ClientContext context;
  private final long startTs;
  private final Stopwatch age;
  private final Key primaryKey;
  private final Runnable heartbeat = this::renewIfDue;
  private volatile Duration nextRenewalAge = Duration.ZERO;

  /** {@code age} measures the time since {@code startTs} was received. */
  LockLease(ClientContext context, long startTs, Stopwatch age, Key primaryKey) {
    this.context = context;
    this.startTs = startTs;
    this.age = age;
    this.primaryKey = primaryKey;
  }

  long computeExpiryTs() {
    long currentTs =
        Math.max(Timestamps.plus(startTs, age.elapsed()), context.timestamps().estimateCurrentTs());
    return Timestamps.plus(currentTs, context.config().lockTtl());
  }

  void startRenewal() {
    scheduleRenewal();
    context.background().addHeartbeat(heartbeat);
  }

  void stopRenewal() {
    context.background().removeHeartbeat(heartbeat);
  }

  private void scheduleRenewal() {
    nextRenewalAge =
        age.elapsed().plusNanos(context.config().lockTtl().toNanos() / RENEWALS_PER_TTL);
  }

  private void renewIfDue() {
    if (age.elapsed().compareTo(nextRenewalAge) >= 0) {
      scheduleRenewal();
      context.background().startTask(this::sendHeartbeat);
    }
  }

  private void sendHeartbeat() {
    Duration lockTtl = context.config().lockTtl();
    Deadline deadline = Deadlines.createDeadline(lockTtl);
    // A new timestamp reveals a step of the cluster's clock. The heartbeat is also sent without
    // one.
    var _ =
        Deadlines.awaitResult(
            context.timestamps().fetchTimestampAsync().exceptionally(_ -> 0L),
            Deadlines.createDeadline(lockTtl.dividedBy(TIMESTAMP_TIMEOUTS_PER_TTL)));
    var _ = context.dispatcher().executeAtKey(primaryKey, this::buildHeartbeat, deadline);
  }

  private KvOperation.Builder buildHeartbeat() {
    return KvOperation.newBuilder()
        .setHeartbeat(
            TransactionHeartbeatRequest.newBuilder()
                .setStartTs(startTs)
                .setPrimaryKey(primaryKey.toByteString())
                .setExpiryTs(computeExpiryTs()));
  }
}
