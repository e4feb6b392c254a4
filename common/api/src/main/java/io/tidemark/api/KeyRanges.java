package io.tidemark.api;

import static com.google.common.collect.Comparators.max;

import io.tidemark.api.proto.KeyRangeMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * An immutable set of keys, such as the ranges of a task. The constructor sorts {@code ranges} and
 * coalesces those that overlap or touch.
 */
public record KeyRanges(List<KeyRange> ranges) implements Iterable<KeyRange> {
  public static final KeyRanges ALL = of(KeyRange.ALL);

  public KeyRanges {
    List<KeyRange> coalesced = new ArrayList<>();
    for (KeyRange range : ranges.stream().sorted().toList()) {
      if (coalesced.isEmpty() || coalesced.getLast().endKey().compareTo(range.startKey()) < 0) {
        coalesced.add(range);
      } else {
        KeyRange last = coalesced.removeLast();
        coalesced.add(new KeyRange(last.startKey(), max(last.endKey(), range.endKey())));
      }
    }
    ranges = List.copyOf(coalesced);
  }

  public static KeyRanges of(KeyRange... ranges) {
    return new KeyRanges(List.of(ranges));
  }

  public static KeyRanges fromMessages(Collection<KeyRangeMessage> messages) {
    return new KeyRanges(messages.stream().map(KeyRange::fromMessage).toList());
  }

  public List<KeyRangeMessage> toMessages() {
    return ranges.stream().map(KeyRange::toMessage).toList();
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(Key key) {
    int index = SortedRanges.findFirstEndingAfter(ranges, key);
    return index < ranges.size() && ranges.get(index).startKey().compareTo(key) <= 0;
  }

  public boolean encloses(KeyRange range) {
    int index = SortedRanges.findFirstEndingAfter(ranges, range.startKey());
    return index < ranges.size() && ranges.get(index).encloses(range);
  }

  public boolean overlaps(KeyRange range) {
    int index = SortedRanges.findFirstEndingAfter(ranges, range.startKey());
    return index < ranges.size() && ranges.get(index).overlaps(range);
  }

  public boolean overlaps(KeyRanges other) {
    return other.ranges.stream().anyMatch(this::overlaps);
  }

  /** Returns the parts of {@code range} that are in this set, in key order. */
  public List<KeyRange> clip(KeyRange range) {
    return encloses(range) ? List.of(range) : SortedRanges.clip(ranges, range);
  }

  /** Returns the smallest range that encloses this set, which must not be empty. */
  public KeyRange getSpan() {
    return new KeyRange(ranges.getFirst().startKey(), ranges.getLast().endKey());
  }

  public KeyRanges union(KeyRanges other) {
    return new KeyRanges(Stream.concat(ranges.stream(), other.ranges.stream()).toList());
  }

  public KeyRanges intersect(KeyRange range) {
    return new KeyRanges(clip(range));
  }

  public KeyRanges intersect(KeyRanges other) {
    return new KeyRanges(other.ranges.stream().flatMap(range -> clip(range).stream()).toList());
  }

  public KeyRanges subtract(KeyRanges other) {
    return intersect(other.complement());
  }

  /** Returns the keys that are not in this set. */
  public KeyRanges complement() {
    List<KeyRange> gaps = new ArrayList<>();
    Key gapStart = Key.MINIMUM;
    for (KeyRange range : ranges) {
      if (gapStart.compareTo(range.startKey()) < 0) {
        gaps.add(new KeyRange(gapStart, range.startKey()));
      }
      gapStart = range.endKey();
    }
    if (!gapStart.isMaximum()) {
      gaps.add(new KeyRange(gapStart, Key.MAXIMUM));
    }
    return new KeyRanges(gaps);
  }

  @Override
  public Iterator<KeyRange> iterator() {
    return ranges.iterator();
  }

  @Override
  public String toString() {
    return ranges.toString();
  }
}
