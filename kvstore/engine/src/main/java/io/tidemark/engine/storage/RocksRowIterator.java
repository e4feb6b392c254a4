package io.tidemark.engine.storage;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** Visits many ranges with one RocksDB iterator, and seeks only to skip a row between them. */
final class RocksRowIterator implements RowIterator {
  private final List<KeyRange> ranges;
  private final Slice upperBound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private int rangeIndex;
  private @Nullable Key key;

  RocksRowIterator(
      RocksDB database,
      ColumnFamilyHandle columnFamily,
      @Nullable Snapshot snapshot,
      List<KeyRange> ranges) {
    this.ranges = ranges;
    upperBound =
        new Slice(ranges.isEmpty() ? new byte[0] : RocksCalls.getEndBytes(ranges.getLast()));
    // Bulk reads use snapshots, and must not evict the blocks that point reads need.
    options =
        new ReadOptions()
            .setIterateUpperBound(upperBound)
            .setSnapshot(snapshot)
            .setFillCache(snapshot == null);
    iterator = database.newIterator(columnFamily, options);
  }

  @Override
  public boolean advanceRow() {
    if (key != null) {
      iterator.next();
    } else if (!ranges.isEmpty()) {
      iterator.seek(ranges.getFirst().startKey().getBytes());
    }
    while (iterator.isValid()) {
      key = Key.wrap(iterator.key());
      while (ranges.get(rangeIndex).endKey().compareTo(key) <= 0) {
        rangeIndex++;
      }
      Key startKey = ranges.get(rangeIndex).startKey();
      if (startKey.compareTo(key) <= 0) {
        return true;
      }
      iterator.seek(startKey.getBytes());
    }
    // An iterator is also invalid after a read error, which must not pass for the end of the rows.
    RocksCalls.runUnchecked(iterator::status);
    return false;
  }

  @Override
  public Key getKey() {
    return requireNonNull(key, "advanceRow has not returned a row");
  }

  @Override
  public byte[] getValue() {
    return iterator.value();
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
    upperBound.close();
  }
}
