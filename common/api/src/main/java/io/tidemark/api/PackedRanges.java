package io.tidemark.api;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** An immutable list of ranges in {@link PackedKeys}. Each access creates its element. */
final class PackedRanges extends AbstractList<KeyRange> implements RandomAccess {
  /** The start key, then the end key, of each range. */
  private final PackedKeys bounds;

  private PackedRanges(PackedKeys bounds) {
    this.bounds = bounds;
  }

  static PackedRanges copyOf(List<KeyRange> ranges) {
    if (ranges instanceof PackedRanges packed) {
      return packed;
    }
    int byteCount = 0;
    for (KeyRange range : ranges) {
      byteCount += range.startKey().size() + range.endKey().size();
    }
    var bounds = new PackedKeys(2 * ranges.size(), byteCount);
    for (KeyRange range : ranges) {
      bounds.addKey(range.startKey());
      bounds.addKey(range.endKey());
    }
    return new PackedRanges(bounds);
  }

  PackedRanges withRange(int index, KeyRange range) {
    var newBounds = new PackedKeys(bounds, 2, range.startKey().size() + range.endKey().size());
    newBounds.insertKey(2 * index, range.startKey());
    newBounds.insertKey(2 * index + 1, range.endKey());
    return new PackedRanges(newBounds);
  }

  PackedRanges withoutRange(int index) {
    var newBounds = new PackedKeys(bounds, 0, 0);
    newBounds.removeKey(2 * index + 1);
    newBounds.removeKey(2 * index);
    return new PackedRanges(newBounds);
  }

  /** Returns whether one of the ranges, which must be sorted and disjoint, contains {@code key}. */
  boolean containsKey(Key key) {
    int lowIndex = 0;
    int highIndex = size();
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (bounds.compareKey(key, 2 * middleIndex) < 0) {
        highIndex = middleIndex;
      } else {
        lowIndex = middleIndex + 1;
      }
    }
    int endIndex = 2 * lowIndex - 1;
    return lowIndex > 0
        && (bounds.compareKey(key, endIndex) < 0
            || (bounds.isEmptyKey(endIndex) && !key.isMaximum()));
  }

  long countHeapBytes() {
    return bounds.countHeapBytes();
  }

  boolean hasEqualRange(int index, PackedRanges other, int otherIndex) {
    return bounds.hasEqualKey(2 * index, other.bounds, 2 * otherIndex)
        && bounds.hasEqualKey(2 * index + 1, other.bounds, 2 * otherIndex + 1);
  }

  @Override
  public KeyRange get(int index) {
    Objects.checkIndex(index, size());
    return KeyRange.ofBounds(bounds.getKey(2 * index), bounds.getKey(2 * index + 1));
  }

  @Override
  public int size() {
    return bounds.size() / 2;
  }
}
