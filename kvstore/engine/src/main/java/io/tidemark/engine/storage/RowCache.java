package io.tidemark.engine.storage;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.util.concurrent.Striped;
import io.tidemark.api.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Recently used small rows of all replicas of a process, each in the one slot that its key hashes
 * to. A lookup reads one slot, where a memtable's skip list costs about twenty cache misses. The
 * slots are one array of bytes, which gives the garbage collector no work.
 *
 * <p>A row belongs to a namespace, and its owner discards all its rows by taking a new namespace.
 * Thread-safe. See journal/row-buffer.md.
 */
public final class RowCache {
  private static final int SLOT_BYTES = 256;
  private static final int KEY_SIZE_OFFSET = Long.BYTES;
  private static final int VALUE_SIZE_OFFSET = KEY_SIZE_OFFSET + 1;
  private static final int KEY_OFFSET = VALUE_SIZE_OFFSET + 1;

  /** Of the key and the value together. */
  static final int MAX_ROW_BYTES = SLOT_BYTES - KEY_OFFSET;

  private static final long NO_NAMESPACE = 0;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final ByteBuffer slots;
  private final Striped<Lock> locks = Striped.lock(16);
  private final AtomicLong lastNamespace = new AtomicLong(NO_NAMESPACE);

  public RowCache(long byteCount) {
    slots = ByteBuffer.allocate(Math.clamp(byteCount, SLOT_BYTES, 1 << 30));
  }

  long createNamespace() {
    return lastNamespace.incrementAndGet();
  }

  /** Returns null if the row is not cached. */
  byte @Nullable [] findValue(long namespace, Key key) {
    int offset = computeOffset(key);
    Lock lock = locks.get(offset);
    lock.lock();
    try {
      if (!hasRow(offset, namespace, key)) {
        return null;
      }
      byte[] value = new byte[Byte.toUnsignedInt(slots.get(offset + VALUE_SIZE_OFFSET))];
      slots.get(offset + KEY_OFFSET + key.size(), value);
      return value;
    } finally {
      lock.unlock();
    }
  }

  /** Records the current value of {@code key}, which is null if the row is absent. */
  void updateRow(long namespace, Key key, byte @Nullable [] value) {
    int offset = computeOffset(key);
    Lock lock = locks.get(offset);
    lock.lock();
    try {
      if (value != null && key.size() + value.length <= MAX_ROW_BYTES) {
        slots
            .putLong(offset, namespace)
            .put(offset + KEY_SIZE_OFFSET, (byte) key.size())
            .put(offset + VALUE_SIZE_OFFSET, (byte) value.length)
            .put(offset + KEY_OFFSET, key.getBytes())
            .put(offset + KEY_OFFSET + key.size(), value);
      } else if (hasRow(offset, namespace, key)) {
        slots.putLong(offset, NO_NAMESPACE);
      }
    } finally {
      lock.unlock();
    }
  }

  private int computeOffset(Key key) {
    long hash = HASHER.hashBytesToLong(key.getBytes());
    return Math.floorMod(hash, slots.capacity() / SLOT_BYTES) * SLOT_BYTES;
  }

  private boolean hasRow(int offset, long namespace, Key key) {
    int keyStart = offset + KEY_OFFSET;
    int keyEnd = keyStart + Byte.toUnsignedInt(slots.get(offset + KEY_SIZE_OFFSET));
    return slots.getLong(offset) == namespace
        && Arrays.equals(slots.array(), keyStart, keyEnd, key.getBytes(), 0, key.size());
  }
}
