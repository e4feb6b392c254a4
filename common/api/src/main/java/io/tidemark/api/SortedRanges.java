package io.tidemark.api;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;

/** Binary search over random-access lists of sorted, disjoint ranges. */
public final class SortedRanges {
  private SortedRanges() {}

  /** Returns the index of the first range that ends after {@code key}, or the size of the list. */
  public static int findFirstEndingAfter(List<KeyRange> ranges, Key key) {
    int index = Collections.binarySearch(Lists.transform(ranges, KeyRange::endKey), key);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Returns a view of the ranges that overlap {@code query}. */
  public static List<KeyRange> findOverlapping(List<KeyRange> ranges, KeyRange query) {
    int fromIndex = findFirstEndingAfter(ranges, query.startKey());
    int toIndex = fromIndex;
    while (toIndex < ranges.size()
        && ranges.get(toIndex).startKey().compareTo(query.endKey()) < 0) {
      toIndex++;
    }
    return ranges.subList(fromIndex, toIndex);
  }

  /** Returns the parts of {@code ranges} that are within {@code query}. */
  public static List<KeyRange> clip(List<KeyRange> ranges, KeyRange query) {
    return List.copyOf(
        Lists.transform(
            findOverlapping(ranges, query), range -> range.intersect(query).orElseThrow()));
  }
}
