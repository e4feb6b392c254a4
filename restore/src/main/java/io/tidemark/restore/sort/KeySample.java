package io.tidemark.restore.sort;

import io.tidemark.api.Key;
import java.util.Collection;

/** Stands for about {@code sizeBytes} of records whose keys are close to {@code key}. */
public record KeySample(Key key, long sizeBytes) {
  public static long sumBytes(Collection<KeySample> samples) {
    return samples.stream().mapToLong(KeySample::sizeBytes).sum();
  }
}
