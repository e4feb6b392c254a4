package io.tidemark.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.TransactionHeartbeatRequest;
import java.time.Duration;

/**
 * Keeps the locks of one transaction from expiring. Expiry times are the client's newest timestamp
 * plus monotonic elapsed time, so they do not depend on the client's wall clock.
 *
 * <p>No step of a heartbeat blocks or runs on a virtual thread, which the application's own virtual
 * threads could keep from running.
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
      sendHeartbeat();
    }
  }

  private void sendHeartbeat() {
    long timeoutNanos = context.config().lockTtl().toNanos() / TIMESTAMP_TIMEOUTS_PER_TTL;
    // A new timestamp reveals a step of the cluster's clock. The heartbeat is also sent without
    // one.
    var _ =
        context
            .timestamps()
            .fetchTimestampAsync()
            .exceptionally(_ -> 0L)
            .completeOnTimeout(0L, timeoutNanos, NANOSECONDS)
            .thenRun(() -> context.dispatcher().sendHeartbeat(primaryKey, this::buildHeartbeat));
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
