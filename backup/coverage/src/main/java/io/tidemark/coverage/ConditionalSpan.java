package io.tidemark.coverage;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeMap;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.Predecessor;
import java.util.List;

/** A range that reaches {@code timestamp} once all of {@code predecessors} are flushed. */
record ConditionalSpan(KeyRange range, long timestamp, ImmutableSet<Predecessor> predecessors) {
  static ConditionalSpan of(KeyRange range, long timestamp) {
    return new ConditionalSpan(range, timestamp, ImmutableSet.of());
  }

  static ConditionalSpan of(Predecessor predecessor, long timestamp) {
    return new ConditionalSpan(predecessor.range(), timestamp, ImmutableSet.of(predecessor));
  }

  /**
   * Cuts overlapping spans into disjoint ones. Each has the lowest timestamp and all the
   * predecessors of the spans that cover it.
   */
  static List<ConditionalSpan> overlaySpans(List<ConditionalSpan> spans) {
    if (spans.size() <= 1) {
      return spans;
    }
    RangeMap<Key, ConditionalSpan> overlay = TreeRangeMap.create();
    for (ConditionalSpan span : spans) {
      overlay.merge(
          Range.closedOpen(span.range.startKey(), span.range.endKey()),
          span,
          ConditionalSpan::combineWith);
    }
    return overlay.asMapOfRanges().entrySet().stream()
        .map(
            entry ->
                entry
                    .getValue()
                    .withRange(
                        new KeyRange(
                            entry.getKey().lowerEndpoint(), entry.getKey().upperEndpoint())))
        .toList();
  }

  ConditionalSpan withRange(KeyRange newRange) {
    return new ConditionalSpan(newRange, timestamp, predecessors);
  }

  private ConditionalSpan combineWith(ConditionalSpan other) {
    return new ConditionalSpan(
        range,
        Math.min(timestamp, other.timestamp),
        Sets.union(predecessors, other.predecessors).immutableCopy());
  }
}
