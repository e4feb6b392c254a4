package io.tidemark.client;

import io.tidemark.api.GroupId;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.ScanRequest;
import java.util.function.LongFunction;

/**
 * The timestamp of a {@link Snapshot}. If the first read of the current state meets a standby, the
 * timestamp falls to the standby's applied time. It is fixed once the caller has seen it or a
 * result at it. Thread-safe.
 */
final class ReadTimestamp {
  private final ClientContext context;
  private final long initialTs;
  private final long openTs;
  private final boolean isExplicit;
  private volatile long timestamp;
  private volatile boolean isFixed;

  /** {@code openTs} has just been issued. It is {@code timestamp}, unless that is explicit. */
  ReadTimestamp(ClientContext context, long timestamp, long openTs, boolean isExplicit) {
    this.openTs = openTs;
    this.context = context;
    this.initialTs = timestamp;
    this.timestamp = timestamp;
    this.isExplicit = isExplicit;
    this.isFixed = isExplicit;
  }

  long fixTimestamp() {
    return isFixed ? timestamp : fixTimestamp(initialTs);
  }

  /** Returns whether the timestamp is that of a standby, and so was not issued to this client. */
  boolean isStandbyTime() {
    return timestamp != initialTs;
  }

  /** Returns whether {@code readTs} stands for the current state, which a standby does not have. */
  boolean isCurrent(long readTs) {
    return !isExplicit && readTs == initialTs;
  }

  /** Returns the {@code open_ts} of a request, which is 0 if {@code readTs} implies it. */
  long getOpenTs(long readTs) {
    return readTs == openTs ? 0 : openTs;
  }

  ScanRequest.Builder describeScan(ScanRequest.Builder request, long readTs) {
    return request.setIsCurrent(isCurrent(readTs)).setOpenTs(getOpenTs(readTs));
  }

  <T> T runRead(LongFunction<T> read) {
    if (isFixed) {
      return read.apply(timestamp);
    }
    try {
      T result = read.apply(initialTs);
      if (fixTimestamp(initialTs) == initialTs) {
        return result;
      }
    } catch (StandbyReadException refusal) {
      // Without an applied time, the standby has just been promoted, or refuses the read again.
      long appliedTs = fetchAppliedTs(refusal.getDecidingGroup());
      var _ = fixTimestamp(appliedTs == 0 ? initialTs : appliedTs);
    }
    return read.apply(timestamp);
  }

  private synchronized long fixTimestamp(long proposedTs) {
    if (!isFixed) {
      timestamp = proposedTs;
      isFixed = true;
    }
    return timestamp;
  }

  /** One group answers all clients, so no later snapshot has an earlier time. */
  private long fetchAppliedTs(GroupId decidingGroup) {
    var probe = ScanRequest.newBuilder().setReadTs(initialTs).setMaxBytes(1);
    return context
        .dispatcher()
        .executeAtGroup(
            decidingGroup,
            null,
            () -> KvOperation.newBuilder().setScan(probe),
            context.createOperationDeadline())
        .getScan()
        .getStandbyAppliedTs();
  }
}
