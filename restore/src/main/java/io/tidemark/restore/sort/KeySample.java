package io.tidemark.restore.sort;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Stands for about {@code sizeBytes} of records whose keys end at {@code key}. */
public record KeySample(Key key, long sizeBytes) {
  /**
   * Partitions the key space into ranges of about {@code targetBytes} each.
   *
   * @param samples in key order
   */
  public static List<KeyRange> splitKeySpace(List<KeySample> samples, long targetBytes) {
    List<KeyRange> slices = new ArrayList<>();
    Key startKey = Key.MINIMUM;
    long sliceBytes = 0;
    for (KeySample sample : samples) {
      if (sliceBytes >= targetBytes && sample.key().compareTo(startKey) > 0) {
        slices.add(new KeyRange(startKey, sample.key()));
        startKey = sample.key();
        sliceBytes = 0;
      }
      sliceBytes += sample.sizeBytes();
    }
    slices.add(new KeyRange(startKey, Key.MAXIMUM));
    return slices;
  }

  public static long sumBytes(Collection<KeySample> samples) {
    return samples.stream().mapToLong(KeySample::sizeBytes).sum();
  }
}
