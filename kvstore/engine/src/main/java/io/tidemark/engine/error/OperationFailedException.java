package io.tidemark.engine.error;

import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.RangeRole;
import java.util.List;

/** Refuses a key-value operation. It has no stack trace, because conflicts are frequent. */
public final class OperationFailedException extends RuntimeException {
  private final KvError error;

  public OperationFailedException(KvError.Code code, Key key, String reason) {
    this(createError(code, key, reason).build());
  }

  private OperationFailedException(KvError error) {
    super(
        error.getMessage(), null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.error = error;
  }

  /** Returns the failure of an operation that {@code locks}, at least one, block. */
  public static OperationFailedException ofLocks(List<LockInfo> locks) {
    LockInfo first = locks.getFirst();
    String reason = "is locked by the transaction with start_ts=" + first.getStartTs();
    return new OperationFailedException(
        createError(KvError.Code.LOCKED, Key.of(first.getKey()), reason)
            .addAllLocks(locks)
            .build());
  }

  /** Returns the failure of a read at a time that the standby with {@code role} has not applied. */
  public static OperationFailedException ofStandbyRead(Key key, long readTs, RangeRole role) {
    String reason =
        "is in a standby, which is read-only and has not applied %s; see 'tidemark standby status'"
            .formatted(Timestamps.format(readTs));
    return new OperationFailedException(
        createError(KvError.Code.RESTORING, key, reason)
            .setStandbyGroup(role.getDecidingGroup())
            .build());
  }

  public KvError getError() {
    return error;
  }

  private static KvError.Builder createError(KvError.Code code, Key key, String reason) {
    return KvError.newBuilder()
        .setCode(code)
        .setKey(key.toByteString())
        .setMessage("key '" + key + "' " + reason);
  }
}
