package io.tidemark.store;

import static io.tidemark.store.storage.RocksCalls.runUnchecked;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Limits;
import io.tidemark.store.mvcc.Version;
import io.tidemark.store.proto.IngestFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileWriter;

/** Builds the SST file of an {@link IngestFile} command. Not thread-safe. */
public final class IngestFileWriter implements AutoCloseable {
  static {
    RocksDB.loadLibrary();
  }

  /** A restore is bound by bytes: each one crosses the network twice and is stored three times. */
  private static final int BLOCK_BYTES = 16 << 10;

  /** On disk, RocksDB would sync the file and evict it from the page cache before it is read. */
  private final MemoryFile file = new MemoryFile();

  private final CompressionOptions compressionOptions = new CompressionOptions().setLevel(1);
  private final BloomFilter bloomFilter = new BloomFilter(StoreResources.BLOOM_BITS_PER_KEY);
  private final EnvOptions environmentOptions = new EnvOptions();
  private final Options options =
      new Options()
          .setCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setCompressionOptions(compressionOptions)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setBlockSize(BLOCK_BYTES).setFilterPolicy(bloomFilter));
  private final SstFileWriter writer = new SstFileWriter(environmentOptions, options);
  private final ByteBuffer keyBuffer = ByteBuffer.allocateDirect(Limits.MAX_KEY_BYTES);
  private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(4096);

  public IngestFileWriter() {
    try {
      runUnchecked(() -> writer.open(file.getPath().toString()));
    } catch (UncheckedIOException exception) {
      close();
      throw exception;
    }
  }

  /** Adds the only version of a live key, which must be greater than the previous key. */
  public void addVersion(
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength,
      long commitTs) {
    int rowBytes = Version.HEADER_BYTES + valueLength;
    if (valueBuffer.capacity() < rowBytes) {
      valueBuffer = ByteBuffer.allocateDirect(2 * rowBytes);
    }
    keyBuffer.clear().put(key, keyOffset, keyLength).flip();
    Version.putRestoredHeader(valueBuffer.clear(), commitTs);
    valueBuffer.put(value, valueOffset, valueLength).flip();
    runUnchecked(() -> writer.put(keyBuffer, valueBuffer));
  }

  /** Returns the contents of the file, which must have at least one version. */
  public ByteString finishFile() {
    runUnchecked(writer::finish);
    try {
      return UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file.getPath()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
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
