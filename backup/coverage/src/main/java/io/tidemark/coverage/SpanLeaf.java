package io.tidemark.coverage;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Key;
import io.tidemark.api.PackedKeys;
import org.jspecify.annotations.Nullable;

/** Consecutive spans of a {@link KeyIndex}. Each is a start key and a value. */
final class SpanLeaf {
  static final int CAPACITY = 64;

  // One update adds at most two spans before the leaf is split.
  private final PackedKeys startKeys = new PackedKeys(CAPACITY + 2, /* expectedByteCount= */ 0);
  private final SpanValue[] values = new SpanValue[CAPACITY + 2];

  /** The start of the first span, which is never removed. */
  final Key firstKey;

  @Nullable SpanLeaf next;

  /** The value of {@link #countHeapBytes} that the total of the index includes. */
  long countedHeapBytes;

  SpanLeaf(Key firstKey) {
    this.firstKey = firstKey;
  }

  int size() {
    return startKeys.size();
  }

  /** A compressed reference has the size of an int. */
  long countHeapBytes() {
    return startKeys.countHeapBytes() + (long) Integer.BYTES * values.length + firstKey.size();
  }

  Key getStartKey(int index) {
    return startKeys.getKey(index);
  }

  Key getEndKey(int index) {
    if (index + 1 < size()) {
      return getStartKey(index + 1);
    }
    return next == null ? Key.MAXIMUM : next.firstKey;
  }

  int compareWithStart(Key key, int index) {
    return startKeys.compareKey(key, index);
  }

  int compareWithEnd(Key key, int index) {
    return index + 1 < size() ? compareWithStart(key, index + 1) : key.compareTo(getEndKey(index));
  }

  /** Returns the index of the last span that starts at or before {@code key}. */
  int findSpan(Key key) {
    int low = 0;
    int high = size() - 1;
    while (low < high) {
      int middle = (low + high + 1) / 2;
      if (compareWithStart(key, middle) >= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  SpanValue getValue(int index) {
    return values[index];
  }

  void setValue(int index, SpanValue value) {
    values[index] = value;
  }

  void insertSpan(int index, Key startKey, SpanValue value) {
    System.arraycopy(values, index, values, index + 1, size() - index);
    values[index] = value;
    startKeys.insertKey(index, startKey);
  }

  void removeSpan(int index) {
    startKeys.removeKey(index);
    System.arraycopy(values, index + 1, values, index, size() - index);
  }

  /** Moves the upper half of the spans to a new next leaf, and returns it. */
  SpanLeaf splitInHalf() {
    var right = new SpanLeaf(getStartKey(size() / 2));
    moveSpans(size() / 2, right);
    right.next = next;
    next = right;
    return right;
  }

  /** Takes over the spans of the next leaf, and unlinks it. */
  void mergeWithNext() {
    requireNonNull(next).moveSpans(0, this);
    next = next.next;
  }

  private void moveSpans(int fromIndex, SpanLeaf target) {
    System.arraycopy(values, fromIndex, target.values, target.size(), size() - fromIndex);
    startKeys.moveKeys(fromIndex, target.startKeys);
  }
}
