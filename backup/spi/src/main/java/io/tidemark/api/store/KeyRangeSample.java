package io.tidemark.api.store;

import io.tidemark.api.KeyRange;
import java.util.List;

/**
 * A sample of a store's regions, each of which represents {@code weight} regions.
 *
 * @param dependentGroupCount the number of groups whose watermarks can have dependencies on each
 *     other
 */
public record KeyRangeSample(List<KeyRange> regions, double weight, int dependentGroupCount) {
  public static final KeyRangeSample EMPTY = new KeyRangeSample(List.of(), 0);

  /** Creates the sample of a store whose groups rely on no other group. */
  public KeyRangeSample(List<KeyRange> regions, double weight) {
    this(regions, weight, 0);
  }
}
