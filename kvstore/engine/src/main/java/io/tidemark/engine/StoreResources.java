package io.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.MapMaker;
import io.tidemark.engine.storage.RocksStorage;
import io.tidemark.engine.storage.RowCache;
import io.tidemark.engine.storage.SstFileBuilder;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/**
 * The RocksDB settings and the native memory that all replicas of a process share. Thread-safe.
 * Close it after the state machines that use it.
 */
public final class StoreResources implements AutoCloseable {
  /** The share of the cache within which data blocks cannot evict index and filter blocks. */
  private static final double INDEX_AND_FILTER_CACHE_RATIO = 0.8;

  static {
    RocksDB.loadLibrary();
  }

  private final LRUCache cache;

  /**
   * Holds no data; the write buffer manager requires a cache to charge. With the block cache in its
   * place, blocks and memtables would trade memory, which fragments the allocator's free space. See
   * journal/node-memory.md.
   */
  private final LRUCache memtableCharges;

  private final WriteBufferManager writeBufferManager;
  private final BloomFilter bloomFilter = new BloomFilter(SstFileBuilder.BLOOM_BITS_PER_KEY);
  private final RowCache latestRows;
  private final DBOptions databaseOptions;
  private final List<ColumnFamilyDescriptor> descriptors;
  private final Set<RocksStorage> storages =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** Both sizes are totals for the process, and {@code maxOpenFiles} is for each replica. */
  public StoreResources(long blockCacheBytes, long writeBufferBytes, int maxOpenFiles) {
    cache =
        new LRUCache(
            blockCacheBytes,
            /* numShardBits= */ 2,
            /* strictCapacityLimit= */ false,
            INDEX_AND_FILTER_CACHE_RATIO);
    latestRows = new RowCache(Math.min(blockCacheBytes / 8, Runtime.getRuntime().maxMemory() / 32));
    memtableCharges = new LRUCache(writeBufferBytes);
    writeBufferManager = new WriteBufferManager(writeBufferBytes, memtableCharges);
    databaseOptions =
        new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setWriteBufferManager(writeBufferManager)
            .setAllowConcurrentMemtableWrite(false)
            .setAvoidFlushDuringShutdown(true)
            .setAllowFAllocate(false)
            .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 6))
            .setMaxOpenFiles(maxOpenFiles)
            .setMaxFileOpeningThreads(1)
            // Each checkpoint copies the manifest, which by default is compacted only at 1 GiB.
            .setMaxManifestFileSize(1 << 20)
            .setBytesPerSync(1 << 20)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
    descriptors =
        Arrays.stream(Table.values())
            .map(table -> createDescriptor(table, writeBufferBytes))
            .toList();
  }

  Storage createStorage(Path directory) throws IOException {
    var storage = new RocksStorage(directory, databaseOptions, descriptors, latestRows);
    storages.add(storage);
    return storage;
  }

  /** The parts of RocksDB's memory, all outside the heap. Table readers belong to open files. */
  public record MemoryUsage(long blockCacheBytes, long memtableBytes, long tableReaderBytes) {}

  public MemoryUsage measureMemoryUsage() {
    return new MemoryUsage(
        cache.getUsage(),
        sumProperty("rocksdb.size-all-mem-tables"),
        sumProperty("rocksdb.estimate-table-readers-mem"));
  }

  private long sumProperty(String name) {
    return storages.stream().mapToLong(storage -> storage.sumProperty(name)).sum();
  }

  /** Sizes the memtables so that three replicas, the usual number, fit in the write buffer. */
  private ColumnFamilyDescriptor createDescriptor(Table table, long writeBufferBytes) {
    // Partitioned filters would slow every write down; see journal/index-memory.md.
    var format =
        new BlockBasedTableConfig()
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setBlockCache(cache)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    var options =
        new ColumnFamilyOptions()
            .setWriteBufferSize(writeBufferBytes / (table == Table.LATEST ? 5 : 20))
            .setArenaBlockSize(64 << 10)
            .setMaxWriteBufferNumber(4)
            // A moved region can add 24 narrow files to level 0 at once, which must not stall
            // commits.
            .setLevel0SlowdownWritesTrigger(128)
            .setLevel0StopWritesTrigger(192)
            .setMemtableMaxRangeDeletions(256)
            .setCompressionType(CompressionType.NO_COMPRESSION);
    if (table == Table.LATEST || table == Table.OUTCOMES) {
      format.setFilterPolicy(bloomFilter);
      options.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.02);
    }
    if (table == Table.LATEST) {
      // The first two levels are small and are rewritten constantly. The others hold the data.
      options.setCompressionPerLevel(
          List.of(
              CompressionType.NO_COMPRESSION,
              CompressionType.NO_COMPRESSION,
              CompressionType.LZ4_COMPRESSION));
    }
    options.setTableFormatConfig(format);
    byte[] name =
        table == Table.LATEST ? RocksDB.DEFAULT_COLUMN_FAMILY : table.name().getBytes(UTF_8);
    return new ColumnFamilyDescriptor(name, options);
  }

  @Override
  public void close() {
    descriptors.forEach(descriptor -> descriptor.getOptions().close());
    databaseOptions.close();
    bloomFilter.close();
    writeBufferManager.close();
    memtableCharges.close();
    cache.close();
  }
}
