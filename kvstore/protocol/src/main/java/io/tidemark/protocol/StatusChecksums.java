package io.tidemark.protocol;

import com.google.common.hash.Hashing;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.TransactionStatus;
import java.nio.ByteBuffer;

/**
 * Marks a {@link TransactionStatus} as authoritative for one transaction. The checksum detects a
 * status that a caller has built or altered by mistake. It has no key, so it authenticates nobody.
 */
public final class StatusChecksums {
  private StatusChecksums() {}

  /** Only the primary's group, or a client that can send no commit, knows a status to be true. */
  public static TransactionStatus addChecksum(long startTs, TransactionStatus status) {
    return status.toBuilder().setChecksum(computeChecksum(startTs, status)).build();
  }

  public static boolean hasValidChecksum(ResolveLocksRequest request) {
    return request.getStatus().getChecksum()
        == computeChecksum(request.getStartTs(), request.getStatus());
  }

  private static long computeChecksum(long startTs, TransactionStatus status) {
    ByteBuffer fields =
        ByteBuffer.allocate(4 * Long.BYTES)
            .putLong(startTs)
            .putLong(status.getStateValue())
            .putLong(status.getMinCommitTs())
            .putLong(status.getCommitTs());
    return Hashing.farmHashFingerprint64().hashBytes(fields.flip()).asLong();
  }
}
