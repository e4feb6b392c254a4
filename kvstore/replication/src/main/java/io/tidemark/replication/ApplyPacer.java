package io.tidemark.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.time.Duration;

/**
 * Makes a busy follower apply several entries at once, which saves wake-ups and cache misses. It
 * hides the leader's commit index in the appends that follow another within an interval. The log
 * and its acknowledgements are not delayed. Thread-safe. See journal/row-buffer.md.
 */
final class ApplyPacer {
  static final long INTERVAL_NANOS = Duration.ofMillis(70).toNanos();

  /** Far below {@link FollowerTracker#MAX_CAUGHT_UP_LAG_ENTRIES}. */
  static final int MAX_DEFERRED_ENTRIES = 4;

  static final int MAX_DEFERRED_APPEND_BYTES = 64 << 10;

  private long lastApplyNanos;
  private int deferredEntryCount = MAX_DEFERRED_ENTRIES;

  /** Returns {@code request}, or a copy that commits nothing. A heartbeat is never changed. */
  synchronized AppendEntriesRequest paceRequest(AppendEntriesRequest request, long nowNanos) {
    if (request.getEntriesCount() == 0) {
      return request;
    }
    deferredEntryCount += request.getEntriesCount();
    if (deferredEntryCount <= MAX_DEFERRED_ENTRIES
        && nowNanos - lastApplyNanos < INTERVAL_NANOS
        && request.getData().size() <= MAX_DEFERRED_APPEND_BYTES) {
      return request.toBuilder().setCommittedIndex(0).build();
    }
    lastApplyNanos = nowNanos;
    deferredEntryCount = 0;
    return request;
  }
}
