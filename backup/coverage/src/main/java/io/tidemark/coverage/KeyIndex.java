package io.tidemark.coverage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Partitions the whole key space into spans, sorted by key.
 *
 * <p>A span is stored as its start key and its value, and ends where the next one starts, so a gap
 * or an overlap cannot be represented. Spans are packed into leaves, so a span is no object of its
 * own. Every reference to a value is counted in the value index.
 */
@SuppressWarnings("ReferenceEquality") // Span values are compared by identity.
final class KeyIndex {
  private static final int MAX_CURSOR_STEPS = 4;

  private final TreeMap<Key, SpanLeaf> leaves = new TreeMap<>();
  private final ValueIndex valueIndex;

  /**
   * Where the next search starts, so that updates in key order need few comparisons. The leaf stays
   * in the tree, because a rebalance removes only its successor. The index is only a hint.
   */
  private SpanLeaf cursorLeaf = new SpanLeaf(Key.MINIMUM);

  private int cursorIndex;
  private long heapBytes;

  KeyIndex(ValueIndex valueIndex) {
    this.valueIndex = valueIndex;
    cursorLeaf.insertSpan(0, Key.MINIMUM, SpanValue.Absent.UNTRACKED);
    leaves.put(Key.MINIMUM, cursorLeaf);
  }

  /**
   * Replaces the value of each span's part within {@code range} by the result of {@code mapper}.
   */
  void updateRange(KeyRange range, BiFunction<KeyRange, SpanValue, SpanValue> mapper) {
    KeyRange remaining = range;
    while (true) {
      boolean startsSpan = seekKey(remaining.startKey());
      int endOrder = cursorLeaf.compareWithEnd(remaining.endKey(), cursorIndex);
      KeyRange part =
          endOrder <= 0
              ? remaining
              : new KeyRange(remaining.startKey(), cursorLeaf.getEndKey(cursorIndex));
      SpanValue oldValue = cursorLeaf.getValue(cursorIndex);
      SpanValue value = mapper.apply(part, oldValue);
      if (value != oldValue) {
        if (!startsSpan) {
          splitSpan(cursorIndex++, part.startKey());
        }
        if (endOrder < 0) {
          splitSpan(cursorIndex, part.endKey());
        }
        assignSpan(cursorIndex++, value);
        rebalanceLeaf();
      }
      if (endOrder <= 0) {
        return;
      }
      remaining = new KeyRange(part.endKey(), remaining.endKey());
    }
  }

  /** Iterates in key order over the parts within {@code range} of the spans that match. */
  Iterator<Map.Entry<KeyRange, SpanValue>> iterateSpans(
      KeyRange range, Predicate<SpanValue> filter) {
    SpanLeaf firstLeaf = findLeaf(range.startKey());
    return new AbstractIterator<>() {
      private @Nullable SpanLeaf leaf = firstLeaf;
      private int nextIndex = firstLeaf.findSpan(range.startKey());

      @Override
      protected Map.@Nullable Entry<KeyRange, SpanValue> computeNext() {
        while (leaf != null && leaf.firstKey.compareTo(range.endKey()) < 0) {
          while (nextIndex < leaf.size()) {
            int index = nextIndex++;
            SpanValue value = leaf.getValue(index);
            if (filter.test(value)) {
              var part =
                  new KeyRange(leaf.getStartKey(index), leaf.getEndKey(index)).intersect(range);
              return part.isPresent() ? Map.entry(part.get(), value) : endOfData();
            }
          }
          leaf = leaf.next;
          nextIndex = 0;
        }
        return endOfData();
      }
    };
  }

  long countHeapBytes() {
    return heapBytes;
  }

  private void recountHeapBytes(SpanLeaf leaf) {
    heapBytes -= leaf.countedHeapBytes;
    leaf.countedHeapBytes = leaf.countHeapBytes();
    heapBytes += leaf.countedHeapBytes;
  }

  /** Reduces the tracked spans to at most {@code maxSliceCount} slices. */
  List<Map.Entry<KeyRange, SpanValue>> reduceSpans(
      int maxSliceCount, BinaryOperator<SpanValue> reducer) {
    int sliceSize =
        Math.ceilDiv(leaves.values().stream().mapToInt(SpanLeaf::size).sum(), maxSliceCount);
    List<Map.Entry<KeyRange, SpanValue>> slices = new ArrayList<>();
    Key startKey = Key.MINIMUM;
    SpanLeaf lastLeaf = findLeaf(Key.MINIMUM);
    int lastIndex = 0;
    SpanValue reduced = null;
    int spanCount = 0;
    for (SpanLeaf leaf : leaves.values()) {
      for (int index = 0; index < leaf.size(); index++) {
        SpanValue value = leaf.getValue(index);
        if (value == SpanValue.Absent.UNTRACKED) {
          continue;
        }
        startKey = reduced == null ? leaf.getStartKey(index) : startKey;
        lastLeaf = leaf;
        lastIndex = index;
        reduced = reduced == null ? value : reducer.apply(reduced, value);
        if (++spanCount % sliceSize == 0) {
          slices.add(Map.entry(new KeyRange(startKey, leaf.getEndKey(index)), reduced));
          reduced = null;
        }
      }
    }
    if (reduced != null) {
      slices.add(Map.entry(new KeyRange(startKey, lastLeaf.getEndKey(lastIndex)), reduced));
    }
    return slices;
  }

  /**
   * Moves the cursor to the span that contains {@code key}, and returns whether it starts there.
   */
  private boolean seekKey(Key key) {
    cursorIndex = Math.min(cursorIndex, cursorLeaf.size() - 1);
    int order = cursorLeaf.compareWithStart(key, cursorIndex);
    for (int step = 0; order > 0 && step < MAX_CURSOR_STEPS; step++) {
      order = cursorLeaf.compareWithEnd(key, cursorIndex);
      if (order < 0) {
        return false;
      }
      if (++cursorIndex == cursorLeaf.size()) {
        cursorLeaf = requireNonNull(cursorLeaf.next);
        cursorIndex = 0;
      }
    }
    if (order == 0) {
      return true;
    }
    if (order < 0 || cursorLeaf.compareWithEnd(key, cursorLeaf.size() - 1) >= 0) {
      cursorLeaf = findLeaf(key);
    }
    cursorIndex = cursorLeaf.findSpan(key);
    return cursorLeaf.compareWithStart(key, cursorIndex) == 0;
  }

  private SpanLeaf findLeaf(Key key) {
    return requireNonNull(leaves.floorEntry(key)).getValue();
  }

  private void splitSpan(int index, Key splitKey) {
    SpanValue value = cursorLeaf.getValue(index);
    cursorLeaf.insertSpan(index + 1, splitKey, value);
    valueIndex.addReference(value);
  }

  private void assignSpan(int index, SpanValue value) {
    valueIndex.addReference(value);
    valueIndex.removeReference(cursorLeaf.getValue(index));
    cursorLeaf.setValue(index, value);
    coalesceWithPrevious(index + 1);
    coalesceWithPrevious(index);
  }

  private void coalesceWithPrevious(int index) {
    if (0 < index
        && index < cursorLeaf.size()
        && cursorLeaf.getValue(index - 1) == cursorLeaf.getValue(index)) {
      valueIndex.removeReference(cursorLeaf.getValue(index));
      cursorLeaf.removeSpan(index);
    }
  }

  private void rebalanceLeaf() {
    SpanLeaf leaf = cursorLeaf;
    SpanLeaf next = cursorLeaf.next;
    if (cursorLeaf.size() > SpanLeaf.CAPACITY) {
      SpanLeaf right = cursorLeaf.splitInHalf();
      leaves.put(right.firstKey, right);
      recountHeapBytes(right);
      if (cursorIndex >= cursorLeaf.size()) {
        cursorIndex -= cursorLeaf.size();
        cursorLeaf = right;
      }
    } else if (cursorLeaf.size() < SpanLeaf.CAPACITY / 4
        && next != null
        && cursorLeaf.size() + next.size() <= SpanLeaf.CAPACITY) {
      int boundaryIndex = cursorLeaf.size();
      leaves.remove(next.firstKey);
      cursorLeaf.mergeWithNext();
      heapBytes -= next.countedHeapBytes;
      coalesceWithPrevious(boundaryIndex);
    }
    recountHeapBytes(leaf);
  }
}
