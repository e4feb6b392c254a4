package io.tidemark.sidecar;

import com.carrotsearch.hppc.LongLongHashMap;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the checksum of a state current without the previous value of each write. Not thread-safe.
 */
final class RowHashes {
  /** The heap for each key just after the table has grown. */
  static final int MAX_ROW_BYTES = 43;

  private final LongLongHashMap rowHashesByKeyHash = new LongLongHashMap();
  private long hashSum;

  /** A null {@code value} deletes {@code key}. */
  void applyWrite(Key key, @Nullable ByteString value) {
    byte[] keyBytes = key.toByteString().toByteArray();
    long keyHash = StateChecksum.of(keyBytes, new byte[0]).hashSum();
    // The table returns zero for an absent key.
    if (value == null) {
      hashSum -= rowHashesByKeyHash.remove(keyHash);
    } else {
      long rowHash = StateChecksum.of(keyBytes, value.toByteArray()).hashSum();
      hashSum += rowHash - rowHashesByKeyHash.put(keyHash, rowHash);
    }
  }

  StateChecksum getChecksum() {
    return new StateChecksum(rowHashesByKeyHash.size(), hashSum);
  }
}
