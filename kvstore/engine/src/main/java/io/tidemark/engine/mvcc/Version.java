package io.tidemark.engine.mvcc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One committed version of a key. It doubles as the commit record of its transaction.
 *
 * @param value null for a delete
 * @param hasHistory false if the key had no earlier version, which saves a reader the search
 */
public record Version(long commitTs, long startTs, @Nullable ByteString value, boolean hasHistory) {
  /** Flags, {@code commitTs} and {@code startTs}. The value follows. */
  public static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  private static final int DELETE_FLAG = 1;
  private static final int HISTORY_FLAG = 2;

  /** Writes the header of a restored version, whose start timestamp is its commit timestamp. */
  public static void putRestoredHeader(ByteBuffer buffer, long commitTs) {
    putHeader(buffer, 0, commitTs, commitTs);
  }

  /** Decodes the rest of {@code row} from {@code offset}. The value shares the array. */
  static Version decodeVersion(byte[] row, int offset) {
    var buffer = ByteBuffer.wrap(row).position(offset);
    int flags = buffer.get();
    long commitTs = buffer.getLong();
    long startTs = buffer.getLong();
    ByteString value =
        (flags & DELETE_FLAG) != 0
            ? null
            : UnsafeByteOperations.unsafeWrap(row, buffer.position(), buffer.remaining());
    return new Version(commitTs, startTs, value, (flags & HISTORY_FLAG) != 0);
  }

  byte[] encodeVersion() {
    byte[] row = new byte[HEADER_BYTES + (value == null ? 0 : value.size())];
    var buffer = ByteBuffer.wrap(row);
    int flags = (value == null ? DELETE_FLAG : 0) | (hasHistory ? HISTORY_FLAG : 0);
    putHeader(buffer, flags, commitTs, startTs);
    if (value != null) {
      value.copyTo(buffer);
    }
    return row;
  }

  private static void putHeader(ByteBuffer buffer, int flags, long commitTs, long startTs) {
    buffer.put((byte) flags).putLong(commitTs).putLong(startTs);
  }
}
