package io.tidemark.archive.format;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.Lease;
import io.tidemark.api.Limits;
import io.tidemark.api.StateChecksum;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one record: key length (2 bytes), value length plus one or zero for a delete (4),
 * commit timestamp (8), key, value. Integers are little-endian. Two high bits of the second field
 * say whether the key is known to have no lease, or has one. Its ID (8) and TTL (8) then follow.
 * Their fourth state marks a merge record: the value is an operand, and the name of its operator
 * follows (16, padded with zeros).
 *
 * <p>A record is self-contained, so readers compare, route and copy it in place, addressed by an
 * array and an offset, without decoding it into objects.
 */
public final class Records {
  public static final int HEADER_BYTES = 14;

  private static final int VALUE_TAG_OFFSET = 2;
  private static final int COMMIT_TS_OFFSET = 6;
  private static final int LEASE_STATE_SHIFT = 29;
  private static final int VALUE_TAG_MASK = (1 << LEASE_STATE_SHIFT) - 1;
  private static final int LEASE_UNRECORDED = 0;
  private static final int LEASE_ABSENT = 1;
  private static final int LEASE_PRESENT = 2;
  private static final int MERGE = 3;

  /** The size of a lease, and of the name of an operator. */
  private static final int SUFFIX_BYTES = 2 * Long.BYTES;

  private static final VarHandle UINT16 = createView(char[].class);
  private static final VarHandle INT32 = createView(int[].class);
  private static final VarHandle INT64 = createView(long[].class);

  private Records() {}

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }

  public static int getKeyOffset(int offset) {
    return offset + HEADER_BYTES;
  }

  public static int getKeyLength(byte[] data, int offset) {
    return (char) UINT16.get(data, offset);
  }

  public static boolean isDelete(byte[] data, int offset) {
    return getValueTag(data, offset) == 0;
  }

  public static int getValueOffset(byte[] data, int offset) {
    return getKeyOffset(offset) + getKeyLength(data, offset);
  }

  /** Returns the length of the value, which is zero for a delete. */
  public static int getValueLength(byte[] data, int offset) {
    return Math.max(getValueTag(data, offset) - 1, 0);
  }

  private static int getValueTag(byte[] data, int offset) {
    return (int) INT32.get(data, offset + VALUE_TAG_OFFSET) & VALUE_TAG_MASK;
  }

  private static int getLeaseState(byte[] data, int offset) {
    return (int) INT32.get(data, offset + VALUE_TAG_OFFSET) >>> LEASE_STATE_SHIFT;
  }

  private static int getLeaseState(@Nullable Lease lease) {
    if (lease == null) {
      return LEASE_UNRECORDED;
    }
    return lease.isNone() ? LEASE_ABSENT : LEASE_PRESENT;
  }

  public static boolean isMerge(byte[] data, int offset) {
    return getLeaseState(data, offset) == MERGE;
  }

  /** Returns the name of the operator of a merge record. */
  public static String decodeOperatorName(byte[] data, int offset) {
    return new String(data, getValueEnd(data, offset), SUFFIX_BYTES, StandardCharsets.US_ASCII)
        .trim();
  }

  private static int getState(Change change) {
    return change.mergeOperator() == null ? getLeaseState(change.lease()) : MERGE;
  }

  /** Returns whether the record has a lease state or is a merge record. */
  static boolean hasState(byte[] data, int offset) {
    return getLeaseState(data, offset) != LEASE_UNRECORDED;
  }

  private static int getValueEnd(byte[] data, int offset) {
    return getValueOffset(data, offset) + getValueLength(data, offset);
  }

  private static @Nullable Lease decodeLease(byte[] data, int offset) {
    return switch (getLeaseState(data, offset)) {
      case LEASE_UNRECORDED, MERGE -> null;
      case LEASE_ABSENT -> Lease.NONE;
      default -> {
        int leaseOffset = getValueEnd(data, offset);
        yield new Lease(
            (long) INT64.get(data, leaseOffset), (long) INT64.get(data, leaseOffset + Long.BYTES));
      }
    };
  }

  /**
   * Of two copies of a version, the one with the higher rank says more about its value or lease.
   */
  public static long getCopyRank(byte[] data, int offset) {
    if (isMerge(data, offset)) {
      return -1;
    }
    Lease lease = decodeLease(data, offset);
    return getLeaseState(lease) + (lease == null ? 0 : lease.ttlSeconds());
  }

  public static long getCommitTs(byte[] data, int offset) {
    return (long) INT64.get(data, offset + COMMIT_TS_OFFSET);
  }

  /** Returns the encoded size of the record, header included. */
  public static int getSize(byte[] data, int offset) {
    int suffixBytes = getLeaseState(data, offset) >= LEASE_PRESENT ? SUFFIX_BYTES : 0;
    return getValueEnd(data, offset) - offset + suffixBytes;
  }

  static int getSize(Change change) {
    int suffixBytes = getState(change) >= LEASE_PRESENT ? SUFFIX_BYTES : 0;
    return HEADER_BYTES + change.getLogicalBytes() + suffixBytes;
  }

  public static byte[] copyKey(byte[] data, int offset) {
    return Arrays.copyOfRange(data, getKeyOffset(offset), getValueOffset(data, offset));
  }

  public static int compareKeys(byte[] first, int firstOffset, byte[] second, int secondOffset) {
    return Arrays.compareUnsigned(
        first,
        getKeyOffset(firstOffset),
        getValueOffset(first, firstOffset),
        second,
        getKeyOffset(secondOffset),
        getValueOffset(second, secondOffset));
  }

  /**
   * Returns the offset of the first record from {@code start} whose key is at least {@code key}.
   */
  public static int seekRecord(byte[] block, int start, Key key) {
    return seekRecord(block, start, block.length, key);
  }

  /** As {@link #seekRecord(byte[], int, Key)}, in the first {@code size} bytes. */
  public static int seekRecord(byte[] block, int start, int size, Key key) {
    int offset = start;
    while (offset < size && compareKey(block, offset, key) < 0) {
      offset += getSize(block, offset);
    }
    return offset;
  }

  /** Compares the record's key with {@code bound}. */
  public static int compareKey(byte[] data, int offset, Key bound) {
    return bound.isMaximum()
        ? -1
        : Arrays.compareUnsigned(
            data,
            getKeyOffset(offset),
            getValueOffset(data, offset),
            bound.getBytes(),
            0,
            bound.size());
  }

  /** Compares in {@link Change#STORAGE_ORDER}: by key, then newest version first. */
  public static int compareRecords(byte[] first, int firstOffset, byte[] second, int secondOffset) {
    int order = compareKeys(first, firstOffset, second, secondOffset);
    return order != 0
        ? order
        : Long.compare(getCommitTs(second, secondOffset), getCommitTs(first, firstOffset));
  }

  /**
   * Returns whether two records of one key and timestamp agree. Their leases may differ, and a put
   * may stand for a merge record, whose result it is.
   */
  public static boolean areConsistentCopies(
      byte[] first, int firstOffset, byte[] second, int secondOffset) {
    if (isMerge(first, firstOffset) != isMerge(second, secondOffset)) {
      return !isDelete(first, firstOffset) && !isDelete(second, secondOffset);
    }
    if (isMerge(first, firstOffset)
        && !decodeOperatorName(first, firstOffset)
            .equals(decodeOperatorName(second, secondOffset))) {
      return false;
    }
    return getValueTag(first, firstOffset) == getValueTag(second, secondOffset)
        && Arrays.equals(
            first,
            getValueOffset(first, firstOffset),
            getValueEnd(first, firstOffset),
            second,
            getValueOffset(second, secondOffset),
            getValueEnd(second, secondOffset));
  }

  /** Returns what the record's key and value add to a {@link StateChecksum}. */
  public static long hashPair(byte[] data, int offset) {
    return StateChecksum.hashPair(
        data,
        getKeyOffset(offset),
        getKeyLength(data, offset),
        data,
        getValueOffset(data, offset),
        getValueLength(data, offset));
  }

  /** Returns the checksum of the keys and values of all records of {@code block}. */
  public static StateChecksum computeChecksum(byte[] block) {
    long keyCount = 0;
    long hashSum = 0;
    for (int offset = 0; offset < block.length; offset += getSize(block, offset)) {
      keyCount++;
      hashSum += hashPair(block, offset);
    }
    return new StateChecksum(keyCount, hashSum);
  }

  /** Returns a hash of the record's key and commit timestamp. */
  public static long hashVersion(byte[] data, int offset) {
    return StateChecksum.hashPair(
        data,
        getKeyOffset(offset),
        getKeyLength(data, offset),
        data,
        offset + COMMIT_TS_OFFSET,
        Long.BYTES);
  }

  /** Returns a copy of the record that does not refer to {@code data}. */
  public static Change decodeChange(byte[] data, int offset) {
    return new Change(
        Key.wrap(copyKey(data, offset)),
        getCommitTs(data, offset),
        isDelete(data, offset)
            ? null
            : ByteString.copyFrom(data, getValueOffset(data, offset), getValueLength(data, offset)),
        decodeLease(data, offset),
        isMerge(data, offset) ? decodeOperatorName(data, offset) : null);
  }

  /** Returns copies of all records of {@code block}. */
  public static List<Change> decodeChanges(byte[] block) {
    List<Change> changes = new ArrayList<>();
    for (int offset = 0; offset < block.length; offset += getSize(block, offset)) {
      changes.add(decodeChange(block, offset));
    }
    return changes;
  }

  static void copyWithTimePrefix(byte[] source, int sourceOffset, byte[] data, int offset) {
    System.arraycopy(source, sourceOffset, data, offset, HEADER_BYTES);
    UINT16.set(data, offset, (char) (getKeyLength(source, sourceOffset) + Long.BYTES));
    INT64.set(data, getKeyOffset(offset), Long.reverseBytes(getCommitTs(source, sourceOffset)));
    System.arraycopy(
        source,
        getKeyOffset(sourceOffset),
        data,
        getKeyOffset(offset) + Long.BYTES,
        getSize(source, sourceOffset) - HEADER_BYTES);
  }

  static void copyWithoutTimePrefix(byte[] source, int sourceOffset, byte[] data, int offset) {
    System.arraycopy(source, sourceOffset, data, offset, HEADER_BYTES);
    UINT16.set(data, offset, (char) (getKeyLength(source, sourceOffset) - Long.BYTES));
    System.arraycopy(
        source,
        getKeyOffset(sourceOffset) + Long.BYTES,
        data,
        getKeyOffset(offset),
        getSize(source, sourceOffset) - HEADER_BYTES - Long.BYTES);
  }

  static void encodeChange(Change change, byte[] data, int offset) {
    byte[] key = change.key().getBytes();
    ByteString value = change.value();
    Lease lease = change.lease();
    int valueTag = value == null ? 0 : value.size() + 1;

    UINT16.set(data, offset, (char) key.length);
    INT32.set(data, offset + VALUE_TAG_OFFSET, (getState(change) << LEASE_STATE_SHIFT) | valueTag);
    INT64.set(data, offset + COMMIT_TS_OFFSET, change.commitTs());
    System.arraycopy(key, 0, data, getKeyOffset(offset), key.length);
    if (value != null) {
      value.copyTo(data, getKeyOffset(offset) + key.length);
    }
    String operator = change.mergeOperator();
    if (operator != null) {
      byte[] name = Arrays.copyOf(operator.getBytes(StandardCharsets.US_ASCII), SUFFIX_BYTES);
      System.arraycopy(name, 0, data, getValueEnd(data, offset), SUFFIX_BYTES);
    } else if (lease != null && !lease.isNone()) {
      INT64.set(data, getValueEnd(data, offset), lease.id());
      INT64.set(data, getValueEnd(data, offset) + Long.BYTES, lease.ttlSeconds());
    }
  }

  /** Returns whether the first {@code size} bytes are whole records within the store's limits. */
  static boolean isWellFormed(byte[] data, int size) {
    int offset = 0;
    while (offset <= size - HEADER_BYTES) {
      int keyLength = getKeyLength(data, offset);
      int valueTag = getValueTag(data, offset);
      if (keyLength > Limits.MAX_KEY_BYTES
          || (getLeaseState(data, offset) >= MERGE && (!isMerge(data, offset) || valueTag == 0))
          || valueTag > Limits.MAX_BACKUP_VALUE_BYTES + 1) {
        return false;
      }
      offset += getSize(data, offset);
    }
    return offset == size;
  }
}
