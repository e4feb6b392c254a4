package io.tidemark.engine.storage;

import com.google.common.collect.Range;
import io.tidemark.api.Key;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Moves SST files into a column family in batches. Each ingestion rebuilds RocksDB's list of all
 * files, so the batches grow with that list; see journal/restored-file-count.md.
 *
 * <p>Queued files do not overlap, because RocksDB would put such a batch into upper levels. A file
 * stays queued until it is ingested, also after a failure. One thread at a time adds files, and any
 * thread may ingest them.
 */
final class IngestionQueue {
  private static final int STORED_FILES_PER_QUEUED_FILE = 16;

  /** The files of one moved region, which then take part in the same compaction. */
  private static final int MIN_QUEUED_FILES = 32;

  /** More than arrive between two Raft snapshots, which ingest them on a background thread. */
  private static final int MAX_QUEUED_FILES = 512;

  private final RocksDB database;
  private final ColumnFamilyHandle columnFamily;
  private final Queue<QueuedFile> files = new ConcurrentLinkedQueue<>();
  private volatile int capacity = MIN_QUEUED_FILES;

  /** The number of files at the head of the queue of which only the overlays remain. */
  private int ingestedBaseCount;

  /**
   * A verified file, and the file that is ingested above it.
   *
   * @param keys the interval from the first key of both files to the last
   */
  record QueuedFile(String path, Range<Key> keys, Optional<String> overlayPath) {}

  IngestionQueue(RocksDB database, ColumnFamilyHandle columnFamily) {
    this.database = database;
    this.columnFamily = columnFamily;
  }

  void addFile(QueuedFile file) {
    ingestIfOverlapping(file.keys().lowerEndpoint(), file.keys().upperEndpoint());
    files.add(file);
    if (files.size() > capacity) {
      ingestFiles();
    }
  }

  /** Ensures that no queued file has a key from {@code firstKey} to {@code lastKey}, inclusive. */
  void ingestIfOverlapping(Key firstKey, Key lastKey) {
    if (!files.isEmpty()
        && files.stream()
            .map(QueuedFile::keys)
            .anyMatch(Range.closed(firstKey, lastKey)::isConnected)) {
      ingestFiles();
    }
  }

  synchronized void ingestFiles() {
    List<QueuedFile> batch = files.stream().toList();
    if (batch.isEmpty()) {
      return;
    }
    try {
      ingestPaths(batch.stream().skip(ingestedBaseCount).map(QueuedFile::path).toList());
      ingestedBaseCount = batch.size();
      ingestPaths(batch.stream().flatMap(file -> file.overlayPath().stream()).toList());
      ingestedBaseCount = 0;
      batch.forEach(_ -> files.remove());
      int storedCount =
          Integer.parseInt(database.getProperty(columnFamily, "rocksdb.num-files-at-level6"));
      capacity =
          Math.clamp(
              storedCount / STORED_FILES_PER_QUEUED_FILE, MIN_QUEUED_FILES, MAX_QUEUED_FILES);
    } catch (RocksDBException exception) {
      throw RocksCalls.toUnchecked(exception);
    }
  }

  private void ingestPaths(List<String> paths) throws RocksDBException {
    if (paths.isEmpty()) {
      return;
    }
    try (var options = new IngestExternalFileOptions().setMoveFiles(true)) {
      options.setWriteGlobalSeqno(false); // It would modify a file, which may have other links.
      database.ingestExternalFile(columnFamily, paths, options);
    }
  }
}
