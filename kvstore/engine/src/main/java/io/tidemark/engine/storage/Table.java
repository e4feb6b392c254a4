package io.tidemark.engine.storage;

/** The tables of one replica. Each is a RocksDB column family. */
public enum Table {
  /** The newest version of each key, under the key itself. */
  LATEST,
  /** Superseded versions, by key and descending commit timestamp. */
  HISTORY,
  /** Rollback records and old pinned commit records, by primary key and start timestamp. */
  OUTCOMES,
  /** Chunks of committed writes, by offset. */
  CHANGELOG
}
