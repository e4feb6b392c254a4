package io.tidemark.engine.storage;

import static io.tidemark.engine.storage.RocksCalls.runUnchecked;

import io.tidemark.api.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The point reads and writes of one column family. Writes wait in a hash table and then enter
 * RocksDB in key order, so that consecutive insertions share their path through the memtable's skip
 * list. Any other access to the column family must call {@link #writeRows} first.
 *
 * <p>Thread-safe. A read sees the writes that returned before it. See journal/row-buffer.md.
 */
@SuppressWarnings("ReferenceEquality") // Identity distinguishes DELETED from an empty value.
final class RowBuffer {
  /** About 7,000 small rows, which delay the entry that writes them by about 10 ms. */
  static final int MAX_BUFFERED_BYTES = 1 << 20;

  private static final int ROW_OVERHEAD_BYTES = 96;

  private static final byte[] DELETED = new byte[0];

  private final RocksDB database;
  private final ColumnFamilyHandle columnFamily;
  private final WriteOptions writeOptions;

  // The remaining fields are guarded by this.
  private final Map<Key, byte[]> valuesByKey = new HashMap<>();
  private long bufferedBytes;

  RowBuffer(RocksDB database, ColumnFamilyHandle columnFamily, WriteOptions writeOptions) {
    this.database = database;
    this.columnFamily = columnFamily;
    this.writeOptions = writeOptions;
  }

  byte @Nullable [] findValue(Key key) {
    synchronized (this) {
      byte[] value = valuesByKey.get(key);
      if (value != null) {
        return value == DELETED ? null : value;
      }
    }
    try {
      return database.get(columnFamily, key.getBytes());
    } catch (RocksDBException exception) {
      throw RocksCalls.toUnchecked(exception);
    }
  }

  /** Takes ownership of {@code value}. Null deletes the row. */
  synchronized void updateRow(Key key, byte @Nullable [] value) {
    valuesByKey.put(key, value == null ? DELETED : value);
    bufferedBytes += ROW_OVERHEAD_BYTES + key.size() + (value == null ? 0 : value.length);
    if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      writeRows();
    }
  }

  /** Moves the buffered rows into RocksDB. After a failure they stay buffered. */
  synchronized void writeRows() {
    if (valuesByKey.isEmpty()) {
      return;
    }
    List<Map.Entry<Key, byte[]>> rows = new ArrayList<>(valuesByKey.entrySet());
    rows.sort(Map.Entry.comparingByKey());
    try (var batch = new WriteBatch()) {
      runUnchecked(
          () -> {
            for (Map.Entry<Key, byte[]> row : rows) {
              if (row.getValue() == DELETED) {
                batch.delete(columnFamily, row.getKey().getBytes());
              } else {
                batch.put(columnFamily, row.getKey().getBytes(), row.getValue());
              }
            }
            database.write(writeOptions, batch);
          });
    }
    valuesByKey.clear();
    bufferedBytes = 0;
  }
}
