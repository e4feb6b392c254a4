package io.tidemark.restore.sort;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** How the bytes of a restore are spread over the key space, from the samples of all workers. */
public final class KeyDistribution {
  /** The most samples that are worth collecting from all workers, or from all files. */
  public static final int MAX_SAMPLE_COUNT = 100_000;

  private final NavigableMap<Key, Long> bytesByKey = new TreeMap<>();
  private final long totalBytes;

  public KeyDistribution(List<KeySample> samples) {
    samples.forEach(sample -> bytesByKey.merge(sample.key(), sample.sizeBytes(), Long::sum));
    totalBytes = KeySample.sumBytes(samples);
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  public long estimateBytes(KeyRange range) {
    return getSamples(range).values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Returns the prefix of {@code range}, with at least one sample, closest to {@code targetBytes}.
   */
  public KeyRange takePrefix(KeyRange range, long targetBytes) {
    long prefixBytes = 0;
    for (Map.Entry<Key, Long> sample : getSamples(range).entrySet()) {
      if (prefixBytes > 0 && prefixBytes + sample.getValue() / 2 > targetBytes) {
        return new KeyRange(range.startKey(), sample.getKey());
      }
      prefixBytes += sample.getValue();
    }
    return range;
  }

  /** Partitions {@code range} into ranges of about {@code targetBytes} each. */
  public List<KeyRange> splitRange(KeyRange range, long targetBytes) {
    List<KeyRange> slices = new ArrayList<>();
    for (Key startKey = range.startKey();
        startKey.compareTo(range.endKey()) < 0;
        startKey = slices.getLast().endKey()) {
      slices.add(takePrefix(new KeyRange(startKey, range.endKey()), targetBytes));
    }
    return slices;
  }

  /**
   * Partitions {@code range} into at most {@code partCount} ranges of about equal size, at sampled
   * keys that {@code isUsableBound} accepts.
   */
  public List<KeyRange> splitEvenly(KeyRange range, int partCount, Predicate<Key> isUsableBound) {
    double partBytes = (double) estimateBytes(range) / partCount;
    List<KeyRange> parts = new ArrayList<>();
    Key startKey = range.startKey();
    long precedingBytes = 0;
    for (Map.Entry<Key, Long> sample : getSamples(range).entrySet()) {
      if (precedingBytes > 0
          && parts.size() + 1 < partCount
          && precedingBytes + sample.getValue() / 2.0 > (parts.size() + 1) * partBytes
          && isUsableBound.test(sample.getKey())) {
        parts.add(new KeyRange(startKey, sample.getKey()));
        startKey = sample.getKey();
      }
      precedingBytes += sample.getValue();
    }
    parts.add(new KeyRange(startKey, range.endKey()));
    return parts;
  }

  private SortedMap<Key, Long> getSamples(KeyRange range) {
    return bytesByKey.subMap(range.startKey(), range.endKey());
  }
}
