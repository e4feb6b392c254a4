package io.tidemark.engine.storage;

/**
 * The slow half of a read. It has captured the in-memory state that it needs, so it can run on a
 * storage snapshot of the same applied position while the group applies further entries.
 */
@FunctionalInterface
public interface PreparedRead<T> {
  T readFrom(StorageReader snapshot);
}
