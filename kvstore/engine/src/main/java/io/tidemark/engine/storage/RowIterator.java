package io.tidemark.engine.storage;

import io.tidemark.api.Key;

/** A forward cursor that starts before the first row. Not thread-safe. */
public interface RowIterator extends AutoCloseable {
  /** Moves to the next row. After it has returned false, the iterator may only be closed. */
  boolean advanceRow();

  Key getKey();

  byte[] getValue();

  @Override
  void close();
}
