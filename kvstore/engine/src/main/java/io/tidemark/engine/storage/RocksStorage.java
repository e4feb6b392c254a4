package io.tidemark.engine.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tidemark.engine.storage.RocksCalls.getEndBytes;
import static io.tidemark.engine.storage.RocksCalls.runUnchecked;
import static io.tidemark.engine.storage.RocksCalls.toUnchecked;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.Mutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One RocksDB database without a write-ahead log: the Raft log already is one. */
public final class RocksStorage implements Storage {
  /** Every range tombstone slows reads down until it is compacted, so small ranges get none. */
  private static final int MAX_POINT_DELETES = 256;

  private final Path directory;
  private final DBOptions options;
  private final List<ColumnFamilyDescriptor> descriptors;
  private final List<ColumnFamilyHandle> columnFamilies = new ArrayList<>();
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final ManualCompactor compactor = new ManualCompactor();
  private final RowCache latestRows;
  private long acceptedFileCount;

  /**
   * Keeps {@code database} open under snapshots and thread-safe methods. It is not reentrant, and
   * another thread than its holder may release it.
   */
  private final ReadWriteLock lifecycleLock = new StampedLock().asReadWriteLock();

  private RocksDB database;
  private Map<Table, IngestionQueue> ingestionQueues;
  private Map<Table, RowBuffer> rowBuffers;
  private volatile long cacheNamespace;

  /**
   * Creates an empty database, and deletes whatever {@code directory} held.
   *
   * @param descriptors one for each {@link Table}, in the same order
   */
  public RocksStorage(
      Path directory,
      DBOptions options,
      List<ColumnFamilyDescriptor> descriptors,
      RowCache latestRows)
      throws IOException {
    this.directory = directory;
    this.options = options;
    this.descriptors = descriptors;
    this.latestRows = latestRows;
    clearDirectory();
    database = openDatabase();
    ingestionQueues = createIngestionQueues();
    rowBuffers = createRowBuffers();
    discardCachedRows(Table.LATEST);
  }

  @Override
  public byte @Nullable [] findValue(Table table, Key key) {
    prepareAccess(table, key, key);
    if (table != Table.LATEST) {
      return getRowBuffer(table).findValue(key);
    }
    byte[] value = latestRows.findValue(cacheNamespace, key);
    if (value == null) {
      value = getRowBuffer(table).findValue(key);
      if (value != null) {
        latestRows.updateRow(cacheNamespace, key, value);
      }
    }
    return value;
  }

  @Override
  public RowIterator openIterator(Table table, List<KeyRange> ranges) {
    getRowBuffer(table).writeRows();
    ranges.forEach(range -> prepareAccess(table, range.startKey(), range.endKey()));
    return new RocksRowIterator(database, getColumnFamily(table), null, ranges);
  }

  @Override
  public StorageReadView openSnapshot(Set<Table> tables) {
    checkOpen();
    tables.forEach(table -> getRowBuffer(table).writeRows());
    Snapshot snapshot = database.getSnapshot();
    lifecycleLock.readLock().lock();
    return new StorageReadView() {
      @Override
      public RowIterator openIterator(Table table, List<KeyRange> ranges) {
        checkArgument(tables.contains(table), "the snapshot has only the tables %s", tables);
        return new RocksRowIterator(database, getColumnFamily(table), snapshot, ranges);
      }

      @Override
      public void close() {
        database.releaseSnapshot(snapshot);
        lifecycleLock.readLock().unlock();
      }
    };
  }

  @Override
  public long estimateBytes(Table table, KeyRange range) {
    getRowBuffer(table).writeRows();
    try (var start = new Slice(range.startKey().getBytes());
        var end = new Slice(getEndBytes(range))) {
      return database
          .getApproximateSizes(
              getColumnFamily(table),
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }

  @Override
  public void putRow(Table table, Key key, byte[] value) {
    updateRow(table, key, value);
  }

  @Override
  public void deleteRow(Table table, Key key) {
    updateRow(table, key, null);
  }

  @Override
  public void deleteRanges(Table table, List<KeyRange> ranges) {
    List<Key> keys = new ArrayList<>();
    try (RowIterator rows = openIterator(table, ranges)) {
      while (keys.size() <= MAX_POINT_DELETES && rows.advanceRow()) {
        keys.add(rows.getKey());
      }
    }
    if (keys.size() <= MAX_POINT_DELETES) {
      keys.forEach(key -> deleteRow(table, key));
      return;
    }
    discardCachedRows(table);
    try (var batch = new WriteBatch()) {
      for (KeyRange range : ranges) {
        byte[] start = range.startKey().getBytes();
        runUnchecked(() -> batch.deleteRange(getColumnFamily(table), start, getEndBytes(range)));
      }
      runUnchecked(() -> database.write(writeOptions, batch));
    }
  }

  @Override
  public ByteString createFile(List<Map.Entry<Key, byte[]>> rows) {
    try (var builder = new SstFileBuilder()) {
      rows.forEach(row -> builder.addRow(row.getKey().getBytes(), row.getValue()));
      return builder.finishFile();
    }
  }

  @Override
  public void ingestFile(
      Table table, KeyRanges ranges, ByteString contents, Optional<Path> existingFile) {
    var checksum = new CRC32C();
    contents.asReadOnlyByteBufferList().forEach(checksum::update);
    queueFile(
        table,
        ranges,
        path -> new ExternalSstFile(path, contents, existingFile, (int) checksum.getValue()),
        List.of());
  }

  @Override
  public void ingestAttachment(
      Table table, KeyRanges ranges, Path file, int checksum, List<Mutation> overlay) {
    queueFile(
        table,
        ranges,
        path -> new ExternalSstFile(path, ByteString.EMPTY, Optional.of(file), checksum),
        overlay);
  }

  private void queueFile(
      Table table,
      KeyRanges ranges,
      Function<Path, ExternalSstFile> creator,
      List<Mutation> overlay) {
    checkOpen();
    getRowBuffer(table).writeRows();
    discardCachedRows(table);
    // The next file replaces a rejected one.
    Path path = directory.resolve("ingest-" + acceptedFileCount + ".tmp");
    getIngestionQueue(table)
        .addFile(OverlayFile.addOverlay(creator.apply(path).verifyFile(ranges), overlay, ranges));
    acceptedFileCount++;
  }

  @Override
  public void completeIngestion() {
    runWhileOpen(() -> ingestionQueues.values().forEach(IngestionQueue::ingestFiles));
  }

  @Override
  public void completeIngestion(Table table, KeyRange range) {
    prepareAccess(table, range.startKey(), range.endKey());
  }

  @Override
  public void discardRange(Table table, KeyRange range) {
    List<byte[]> bounds = List.of(range.startKey().getBytes(), getEndBytes(range));
    runWhileOpen(
        () ->
            database.deleteFilesInRanges(getColumnFamily(table), bounds, /* includeEnd= */ false));
  }

  @Override
  public void compactRange(Table table, KeyRange range) {
    byte[] start = range.startKey().getBytes();
    runWhileOpen(
        () -> {
          getRowBuffer(table).writeRows();
          compactor.compactRange(database, getColumnFamily(table), start, getEndBytes(range));
        });
  }

  @Override
  public void flushMemtables() {
    writeBufferedRows();
    completeIngestion();
    try (var flushOptions = new FlushOptions().setWaitForFlush(true)) {
      runWhileOpen(() -> database.flush(flushOptions, columnFamilies));
    }
  }

  @Override
  public Runnable startCheckpoint(Path checkpointDirectory) {
    writeBufferedRows();
    // Reads then reach the new files, so the cache does not hide their damage.
    discardCachedRows(Table.LATEST);
    completeIngestion();
    RocksDB.LiveFiles files = RocksFiles.retainLiveFiles(database);
    return () ->
        runWhileOpen(() -> RocksFiles.saveAndReleaseFiles(database, files, checkpointDirectory));
  }

  @Override
  public void loadCheckpoint(Path checkpointDirectory) throws IOException {
    compactor.setCanceled(true);
    lifecycleLock.writeLock().lock();
    try {
      compactor.setCanceled(false);
      closeDatabase();
      clearDirectory();
      RocksFiles.copyCheckpoint(checkpointDirectory, directory);
      database = openDatabase();
      ingestionQueues = createIngestionQueues();
      rowBuffers = createRowBuffers();
      discardCachedRows(Table.LATEST);
      RocksFiles.checkFileSizes(database);
    } finally {
      lifecycleLock.writeLock().unlock();
    }
  }

  @Override
  public void close() {
    compactor.setCanceled(true);
    lifecycleLock.writeLock().lock();
    try {
      closeDatabase();
      compactor.close();
      writeOptions.close();
    } finally {
      lifecycleLock.writeLock().unlock();
    }
  }

  /** Returns the sum of a RocksDB property over all tables, or 0 while closed or being loaded. */
  public long sumProperty(String name) {
    if (!lifecycleLock.readLock().tryLock()) {
      return 0;
    }
    try {
      return columnFamilies.isEmpty() ? 0 : database.getAggregatedLongProperty(name);
    } catch (RocksDBException exception) {
      throw toUnchecked(exception);
    } finally {
      lifecycleLock.readLock().unlock();
    }
  }

  private void updateRow(Table table, Key key, byte @Nullable [] value) {
    prepareAccess(table, key, key);
    getRowBuffer(table).updateRow(key, value);
    if (table == Table.LATEST) {
      latestRows.updateRow(cacheNamespace, key, value);
    }
  }

  private void writeBufferedRows() {
    runWhileOpen(() -> rowBuffers.values().forEach(RowBuffer::writeRows));
  }

  private void discardCachedRows(Table table) {
    if (table == Table.LATEST) {
      cacheNamespace = latestRows.createNamespace();
    }
  }

  private RowBuffer getRowBuffer(Table table) {
    checkOpen();
    return requireNonNull(rowBuffers.get(table));
  }

  private Map<Table, RowBuffer> createRowBuffers() {
    return Maps.immutableEnumMap(
        Maps.toMap(
            List.of(Table.values()),
            table -> new RowBuffer(database, getColumnFamily(table), writeOptions)));
  }

  private void runWhileOpen(RocksCalls.Call call) {
    lifecycleLock.readLock().lock();
    try {
      checkOpen();
      runUnchecked(call);
    } finally {
      lifecycleLock.readLock().unlock();
    }
  }

  /** A call through a closed native handle would crash the process. */
  private void checkOpen() {
    if (columnFamilies.isEmpty()) {
      throw new UnavailableException("the database in " + directory + " is closed");
    }
  }

  /** Ensures that the column family of {@code table} has the ingested rows of these keys. */
  private void prepareAccess(Table table, Key firstKey, Key lastKey) {
    checkOpen();
    getIngestionQueue(table).ingestIfOverlapping(firstKey, lastKey);
  }

  private IngestionQueue getIngestionQueue(Table table) {
    return requireNonNull(ingestionQueues.get(table));
  }

  private Map<Table, IngestionQueue> createIngestionQueues() {
    return Maps.immutableEnumMap(
        Maps.toMap(
            List.of(Table.values()),
            table -> new IngestionQueue(database, getColumnFamily(table))));
  }

  @SuppressWarnings("EnumOrdinal") // The handles are in the order of the descriptors.
  private ColumnFamilyHandle getColumnFamily(Table table) {
    checkOpen();
    return columnFamilies.get(table.ordinal());
  }

  private void clearDirectory() throws IOException {
    Files.createDirectories(directory);
    MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private RocksDB openDatabase() throws IOException {
    try {
      return RocksDB.open(options, directory.toString(), descriptors, columnFamilies);
    } catch (RocksDBException exception) {
      throw RocksCalls.toIoException("cannot open the database in " + directory, exception);
    }
  }

  private void closeDatabase() {
    columnFamilies.forEach(ColumnFamilyHandle::close);
    columnFamilies.clear();
    database.close();
  }
}
