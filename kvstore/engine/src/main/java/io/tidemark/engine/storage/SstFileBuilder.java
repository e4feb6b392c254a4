package io.tidemark.engine.storage;

import static io.tidemark.engine.storage.RocksCalls.runUnchecked;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IndexType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileWriter;

/** Builds a file for {@link Storage#ingestFile} in memory. Not thread-safe. */
public final class SstFileBuilder implements AutoCloseable {
  public static final int BLOOM_BITS_PER_KEY = 10;

  static {
    RocksDB.loadLibrary();
  }

  /** Each byte crosses the network twice and is stored three times. */
  private static final int BLOCK_BYTES = 16 << 10;

  /** On disk, RocksDB would sync the file and evict it from the page cache before it is read. */
  private final MemoryFile file = new MemoryFile();

  private final CompressionOptions compressionOptions = new CompressionOptions();
  private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final EnvOptions environmentOptions = new EnvOptions();
  private final Options options =
      new Options()
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setIndexType(IndexType.kTwoLevelIndexSearch)
                  .setBlockSize(BLOCK_BYTES)
                  .setFilterPolicy(bloomFilter));
  private final SstFileWriter writer;

  public SstFileBuilder() {
    this(CompressionType.ZSTD_COMPRESSION);
  }

  SstFileBuilder(CompressionType compression) {
    if (compression == CompressionType.ZSTD_COMPRESSION) {
      compressionOptions.setLevel(
          1); // For LZ4, this level is several times slower than its default.
    }
    options.setCompressionType(compression).setCompressionOptions(compressionOptions);
    writer = new SstFileWriter(environmentOptions, options);
    try {
      runUnchecked(() -> writer.open(file.getPath().toString()));
    } catch (UncheckedIOException exception) {
      close();
      throw exception;
    }
  }

  /** Adds a row from direct buffers. Its key must be greater than the previous key. */
  public void addRow(ByteBuffer key, ByteBuffer value) {
    runUnchecked(() -> writer.put(key, value));
  }

  public void addRow(byte[] key, byte[] value) {
    runUnchecked(() -> writer.put(key, value));
  }

  void addDelete(byte[] key) {
    runUnchecked(() -> writer.delete(key));
  }

  /** Returns the contents of the file, which must have at least one row. */
  public ByteString finishFile() {
    try {
      return UnsafeByteOperations.unsafeWrap(Files.readAllBytes(finishInPlace()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** As {@link #finishFile}, but returns a path that is valid until {@link #close}. */
  public Path finishInPlace() {
    runUnchecked(writer::finish);
    return file.getPath();
  }

  @Override
  public void close() {
    writer.close();
    options.close();
    environmentOptions.close();
    bloomFilter.close();
    compressionOptions.close();
    file.close();
  }
}
