package io.tidemark.placement.fleet;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Iterables;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import java.util.ArrayList;
import java.util.List;

/** Finds the key ranges that cause a group's writes, from samples of the written keys. */
final class HotRanges {
  /** A range with fewer of a window's keys may be cold, or its writes may be moving on. */
  private static final int MIN_KEYS_PER_SAMPLE = 2;

  /** A part of one region, and its fraction of the group's writes. */
  record HotRange(KeyRange range, double share) {}

  private HotRanges() {}

  /**
   * Returns disjoint ranges that are written in every one of {@code samples}, hottest first. Only a
   * range with a single sampled key exceeds {@code maxShare}.
   */
  static List<HotRange> findRanges(List<List<Key>> samples, RegionSet regions, double maxShare) {
    var keys = ImmutableSortedMultiset.copyOf(Iterables.concat(samples));
    List<HotRange> ranges = new ArrayList<>();
    List<KeyRange> writtenRegions =
        keys.elementSet().stream()
            .flatMap(key -> regions.findOverlapping(KeyRange.ofKey(key)).stream())
            .distinct()
            .toList();
    for (KeyRange region : writtenRegions) {
      Key startKey = region.startKey();
      double share = 0;
      for (Key key : keys.elementSet()) {
        if (region.contains(key)) {
          double keyShare = (double) keys.count(key) / keys.size();
          if (share > 0 && share + keyShare > maxShare) {
            ranges.add(new HotRange(new KeyRange(startKey, key), share));
            startKey = key;
            share = 0;
          }
          share += keyShare;
        }
      }
      ranges.add(new HotRange(new KeyRange(startKey, region.endKey()), share));
    }
    return ranges.stream()
        .filter(hot -> samples.stream().allMatch(sample -> isWritten(hot.range(), sample)))
        .sorted(comparingDouble(HotRange::share).reversed())
        .toList();
  }

  private static boolean isWritten(KeyRange range, List<Key> sample) {
    return sample.stream().filter(range::contains).count() >= MIN_KEYS_PER_SAMPLE;
  }
}
