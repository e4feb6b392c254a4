package io.tidemark.api.store;

import io.tidemark.api.KeyRange;
import java.util.List;

/** A sample of a store's regions, each of which represents {@code weight} regions. */
public record KeyRangeSample(List<KeyRange> regions, double weight) {
  public static final KeyRangeSample EMPTY = new KeyRangeSample(List.of(), 0);
}
