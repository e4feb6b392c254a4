package io.tidemark.engine.storage;

import io.tidemark.api.KeyRange;
import java.util.List;

/** Read access to the tables. */
public interface StorageReader {
  /** Iterates in key order over the rows in {@code ranges}, which are sorted and disjoint. */
  RowIterator openIterator(Table table, List<KeyRange> ranges);
}
