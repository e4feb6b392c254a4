package io.tidemark.replication;

import static io.tidemark.replication.AppendRequests.getLastIndex;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the committed entries that a follower has received and not applied, which it keeps in
 * memory. It never refuses an uncommitted entry, so any limit lets the group commit. Thread-safe.
 */
final class CatchUpBudget {
  private record Append(long lastIndex, int byteCount) {}

  private final long maxBytes;
  private final Queue<Append> appends = new ArrayDeque<>();
  private long unappliedBytes;

  CatchUpBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether {@code request} has entries, all of which were committed when it was sent. */
  static boolean isCatchUp(AppendEntriesRequest request) {
    return request.getEntriesCount() > 0 && getLastIndex(request) <= request.getCommittedIndex();
  }

  synchronized boolean isExhausted(long appliedIndex) {
    while (!appends.isEmpty() && appends.element().lastIndex() <= appliedIndex) {
      unappliedBytes -= appends.remove().byteCount();
    }
    return unappliedBytes > maxBytes;
  }

  /** Records a catch-up request that the log has accepted. */
  synchronized void recordAppend(AppendEntriesRequest request) {
    appends.add(new Append(getLastIndex(request), request.getData().size()));
    unappliedBytes += request.getData().size();
  }
}
