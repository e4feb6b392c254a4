package io.tidemark.engine.storage;

/** An immutable view of the tables. Any thread may close it, once. */
public interface StorageReadView extends StorageReader, AutoCloseable {
  @Override
  void close();
}
