package io.tidemark.restore.driver;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The ranges that one attempt has loaded. Each contiguous range has its own checksum, so that any
 * subset of them can be saved. Pure, and not thread-safe.
 */
final class LoadProgress {
  private record Loaded(KeyRange range, StateChecksum checksum) {}

  private final RestoreState initialState;
  private final NavigableMap<Key, Loaded> loadedByStartKey = new TreeMap<>();

  LoadProgress(RestoreState initialState) {
    this.initialState = initialState;
  }

  /** Adds {@code range}, which is disjoint from the loaded ones. */
  void addRange(KeyRange range, StateChecksum checksum) {
    Loaded added = new Loaded(range, checksum);
    Map.Entry<Key, Loaded> previous = loadedByStartKey.lowerEntry(range.endKey());
    if (previous != null) {
      KeyRange previousRange = previous.getValue().range();
      checkArgument(!previousRange.overlaps(range), "range %s is already loaded", range);
      if (previousRange.endKey().equals(range.startKey())) {
        added = joinRanges(previous.getValue(), added);
      }
    }
    Loaded next = loadedByStartKey.remove(range.endKey());
    if (next != null) {
      added = joinRanges(added, next);
    }
    loadedByStartKey.put(added.range().startKey(), added);
  }

  private static Loaded joinRanges(Loaded first, Loaded second) {
    return new Loaded(
        new KeyRange(first.range().startKey(), second.range().endKey()),
        first.checksum().plus(second.checksum()));
  }

  /**
   * Returns the initial state with those loaded ranges that have the most keys, as far as the keys
   * that bound the result take at most {@code maxBoundBytes}. A resumed restore loads the others
   * again.
   */
  RestoreState selectState(long maxBoundBytes) {
    Set<Key> bounds = new HashSet<>();
    for (KeyRange range : initialState.loadedRanges()) {
      bounds.addAll(List.of(range.startKey(), range.endKey()));
    }
    long boundBytes = bounds.stream().mapToLong(Key::size).sum();
    List<KeyRange> ranges = new ArrayList<>();
    StateChecksum checksum = StateChecksum.EMPTY;
    for (Loaded loaded :
        loadedByStartKey.values().stream()
            .sorted(Comparator.comparingLong(candidate -> -candidate.checksum().keyCount()))
            .toList()) {
      // A key that bounds an adjacent range disappears. The ranges of this attempt are not
      // adjacent.
      long addedBytes =
          Stream.of(loaded.range().startKey(), loaded.range().endKey())
              .mapToLong(key -> bounds.contains(key) ? -key.size() : key.size())
              .sum();
      if (addedBytes <= 0 || boundBytes + addedBytes <= maxBoundBytes) {
        boundBytes += addedBytes;
        ranges.add(loaded.range());
        checksum = checksum.plus(loaded.checksum());
      }
    }
    return initialState.addLoaded(new KeyRanges(ranges), checksum);
  }
}
