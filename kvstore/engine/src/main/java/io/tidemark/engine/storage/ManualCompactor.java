package io.tidemark.engine.storage;

import io.tidemark.api.UnavailableException;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Runs compactions that can take minutes, and cancels them when their database must close. */
final class ManualCompactor implements AutoCloseable {
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          // A file with a range tombstone can reach the last level without being rewritten.
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);

  void compactRange(RocksDB database, ColumnFamilyHandle columnFamily, byte[] start, byte[] end)
      throws RocksDBException {
    try {
      database.compactRange(columnFamily, start, end, options);
    } catch (RocksDBException exception) {
      if (options.canceled()) {
        throw new UnavailableException("the compaction has been canceled", exception);
      }
      throw exception;
    }
  }

  /** While set, running and new compactions fail. Does nothing after {@link #close}. */
  synchronized void setCanceled(boolean isCanceled) {
    if (options.isOwningHandle()) {
      options.setCanceled(isCanceled);
    }
  }

  @Override
  public synchronized void close() {
    options.close();
  }
}
