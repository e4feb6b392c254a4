package io.tidemark.api;

import com.google.common.hash.Hashing;

/**
 * A set of keys, whose part within any bounds has a hash that takes logarithmic time. The hash
 * depends only on the keys of that part, and is the same in every process and release. The hashes
 * of disjoint sets add up to that of their union. Immutable.
 */
public final class FingerprintedRanges {
  private final KeyRanges ranges;

  /** At each index, the fingerprint of the ranges before it. */
  private final long[] prefixSums;

  public FingerprintedRanges(KeyRanges ranges) {
    this.ranges = ranges;
    prefixSums = new long[ranges.ranges().size() + 1];
    for (int index = 0; index < ranges.ranges().size(); index++) {
      KeyRange range = ranges.ranges().get(index);
      prefixSums[index + 1] =
          prefixSums[index] + hashKey(range.endKey()) - hashKey(range.startKey());
    }
  }

  public KeyRanges getRanges() {
    return ranges;
  }

  /** Returns the hash of the intersection with {@code bounds}. */
  public long computeFingerprint(KeyRanges bounds) {
    long fingerprint = 0;
    for (KeyRange bound : bounds) {
      fingerprint += computePrefix(bound.endKey()) - computePrefix(bound.startKey());
    }
    return fingerprint;
  }

  /** Returns the fingerprint of the keys before {@code endKey}. */
  private long computePrefix(Key endKey) {
    int index = SortedRanges.findFirstEndingAfter(ranges.ranges(), endKey);
    return ranges.contains(endKey)
        ? prefixSums[index] + hashKey(endKey) - hashKey(ranges.ranges().get(index).startKey())
        : prefixSums[index];
  }

  private static long hashKey(Key key) {
    return key.isMaximum() ? 0 : Hashing.farmHashFingerprint64().hashBytes(key.getBytes()).asLong();
  }
}
