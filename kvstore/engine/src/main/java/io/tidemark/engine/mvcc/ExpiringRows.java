package io.tidemark.engine.mvcc;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.storage.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The row encoding of {@link Table#HISTORY} and {@link Table#OUTCOMES}.
 *
 * <p>A row key sorts by key and then by descending timestamp: it is the key with each 0x00 escaped
 * as 0x00 0xff, the terminator 0x00 0x00, and the complement of the timestamp. A row value starts
 * with an expiry timestamp. The row is garbage once the garbage collection timestamp reaches it.
 */
public final class ExpiringRows {
  /** The index in a row value of the bytes after the expiry timestamp. */
  public static final int PAYLOAD_OFFSET = Long.BYTES;

  private static final int SUFFIX_BYTES = 2 + Long.BYTES;

  private ExpiringRows() {}

  /** Returns the row key for {@code timestamp}, which must not be negative. */
  public static Key encodeRowKey(Key key, long timestamp) {
    int zeroCount = 0;
    for (byte value : key.getBytes()) {
      zeroCount += value == 0 ? 1 : 0;
    }
    byte[] rowKey = new byte[key.size() + zeroCount + SUFFIX_BYTES];
    int index = 0;
    for (byte value : key.getBytes()) {
      rowKey[index++] = value;
      if (value == 0) {
        rowKey[index++] = (byte) 0xff;
      }
    }
    ByteBuffer.wrap(rowKey).putLong(rowKey.length - Long.BYTES, ~timestamp);
    return Key.wrap(rowKey);
  }

  public static Key decodeKey(Key rowKey) {
    byte[] escaped = rowKey.getBytes();
    byte[] key = new byte[escaped.length - SUFFIX_BYTES];
    int length = 0;
    for (int index = 0; index < key.length; index += escaped[index] == 0 ? 2 : 1) {
      key[length++] = escaped[index];
    }
    return Key.wrap(Arrays.copyOf(key, length));
  }

  public static long decodeTimestamp(Key rowKey) {
    return ~ByteBuffer.wrap(rowKey.getBytes()).getLong(rowKey.size() - Long.BYTES);
  }

  /** Returns the range of the row keys of all keys in {@code range}. */
  public static KeyRange encodeRange(KeyRange range) {
    return new KeyRange(
        encodeRowKey(range.startKey(), Long.MAX_VALUE),
        range.endKey().isMaximum() ? Key.MAXIMUM : encodeRowKey(range.endKey(), Long.MAX_VALUE));
  }

  /** Returns the range of the row keys of {@code key} from {@code maxTs} down to {@code minTs}. */
  static KeyRange encodeInterval(Key key, long maxTs, long minTs) {
    return new KeyRange(encodeRowKey(key, maxTs), encodeRowKey(key, minTs).getSuccessor());
  }

  public static byte[] encodeRowValue(long expiryTs, byte[] payload) {
    return Bytes.concat(Longs.toByteArray(expiryTs), payload);
  }

  public static long decodeExpiryTs(byte[] rowValue) {
    return Longs.fromByteArray(rowValue);
  }
}
