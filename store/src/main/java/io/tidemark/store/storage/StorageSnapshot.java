package io.tidemark.store.storage;

/** An immutable view of the tables. The thread that opened it must close it. */
public interface StorageSnapshot extends StorageReader, AutoCloseable {
  @Override
  void close();
}
