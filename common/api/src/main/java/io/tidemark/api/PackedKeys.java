package io.tidemark.api;

import java.util.Arrays;

/**
 * A list of keys in one byte array. With millions of region bounds, copying and marking two objects
 * for each would dominate garbage collection. {@link Key#MAXIMUM} is stored as the empty key. Not
 * thread-safe.
 */
public final class PackedKeys {
  /** This object, its two array headers and one owning object, such as a leaf or a chunk. */
  private static final int HEADER_BYTES = 128;

  /** The offset of each key in {@code bytes}, followed by the end of the last one. */
  private final int[] offsets;

  private byte[] bytes;
  private int size;

  public PackedKeys(int maxKeyCount, int expectedByteCount) {
    offsets = new int[maxKeyCount + 1];
    bytes = new byte[expectedByteCount];
  }

  /** Copies {@code source}, and leaves room for the given number of keys and bytes. */
  PackedKeys(PackedKeys source, int extraKeyCount, int extraByteCount) {
    offsets = Arrays.copyOf(source.offsets, source.size + extraKeyCount + 1);
    bytes = Arrays.copyOf(source.bytes, source.offsets[source.size] + extraByteCount);
    size = source.size;
  }

  public int size() {
    return size;
  }

  /** Returns the allocated bytes, which include unused capacity. */
  public long countHeapBytes() {
    return HEADER_BYTES + bytes.length + (long) Integer.BYTES * offsets.length;
  }

  public Key getKey(int index) {
    return Key.wrap(Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]));
  }

  /** Returns {@code key.compareTo(getKey(index))}, without copying the key. */
  public int compareKey(Key key, int index) {
    return key.isMaximum()
        ? 1
        : Arrays.compareUnsigned(
            key.getBytes(), 0, key.size(), bytes, offsets[index], offsets[index + 1]);
  }

  boolean isEmptyKey(int index) {
    return offsets[index] == offsets[index + 1];
  }

  boolean hasEqualKey(int index, PackedKeys other, int otherIndex) {
    return Arrays.equals(
        bytes,
        offsets[index],
        offsets[index + 1],
        other.bytes,
        other.offsets[otherIndex],
        other.offsets[otherIndex + 1]);
  }

  void addKey(Key key) {
    insertKey(size, key);
  }

  public void insertKey(int index, Key key) {
    int offset = offsets[index];
    reserveBytes(key.size());
    if (index < size) {
      System.arraycopy(bytes, offset, bytes, offset + key.size(), offsets[size] - offset);
    }
    System.arraycopy(key.getBytes(), 0, bytes, offset, key.size());
    for (int movedIndex = size; movedIndex >= index; movedIndex--) {
      offsets[movedIndex + 1] = offsets[movedIndex] + key.size();
    }
    size++;
  }

  public void removeKey(int index) {
    int endOffset = offsets[index + 1];
    int byteCount = endOffset - offsets[index];
    System.arraycopy(bytes, endOffset, bytes, offsets[index], offsets[size] - endOffset);
    for (int movedIndex = index + 1; movedIndex < size; movedIndex++) {
      offsets[movedIndex] = offsets[movedIndex + 1] - byteCount;
    }
    size--;
  }

  /** Moves the keys at and after {@code fromIndex} to the end of {@code target}. */
  public void moveKeys(int fromIndex, PackedKeys target) {
    int byteCount = offsets[size] - offsets[fromIndex];
    int targetOffset = target.offsets[target.size];
    target.reserveBytes(byteCount);
    System.arraycopy(bytes, offsets[fromIndex], target.bytes, targetOffset, byteCount);
    for (int index = fromIndex + 1; index <= size; index++) {
      target.offsets[++target.size] = targetOffset + offsets[index] - offsets[fromIndex];
    }
    size = fromIndex;
  }

  private void reserveBytes(int byteCount) {
    int requiredLength = offsets[size] + byteCount;
    if (requiredLength > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * requiredLength);
    }
  }
}
