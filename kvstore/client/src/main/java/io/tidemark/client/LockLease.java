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
 * Keeps the locks of one transaction from expiring. Expiry times are the start timestamp plus
 * monotonic elapsed time, so they do not depend on the client's wall clock.
 */
final class LockLease {
  private static final int RENEWALS_PER_TTL = 4;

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
    return Timestamps.plus(startTs, age.elapsed().plus(context.config().lockTtl()));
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
      Deadline deadline = Deadlines.createDeadline(context.config().lockTtl());
      context
          .background()
          .startTask(
              () -> context.dispatcher().executeAtKey(primaryKey, this::buildHeartbeat, deadline));
    }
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
