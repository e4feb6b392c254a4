package io.tidemark.engine.storage;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;

/** Checks RocksDB's table files, which are immutable and have a checksum for each block. */
public final class SstFiles {
  private SstFiles() {}

  public static boolean isSstFile(String name) {
    return name.endsWith(".sst");
  }

  /** Reads every block of {@code file}, and throws {@link DamagedFileException} for a bad one. */
  public static void verifyChecksums(Path file) throws IOException {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException exception) {
      // A damaged footer can also look like an unsupported format.
      String message = "%s is unreadable: %s".formatted(file, exception.getMessage());
      throw RocksCalls.hasCode(exception, Status.Code.IOError)
          ? new IOException(message, exception)
          : new DamagedFileException(message, exception);
    }
  }

  /**
   * Passes the rows of {@code file} that have one of {@code keys} to {@code consumer}. Each block
   * is decoded once if the keys ascend.
   *
   * @throws InvalidInputException if {@code file} is not a valid SST file
   */
  public static void findRows(Path file, List<Key> keys, BiConsumer<Key, byte[]> consumer) {
    try (var options = new Options();
        var reader = new SstFileReader(options);
        var readOptions = new ReadOptions().setFillCache(false)) {
      reader.open(file.toString());
      try (SstFileReaderIterator rows = reader.newIterator(readOptions)) {
        for (Key key : keys) {
          rows.seek(key.getBytes());
          if (!rows.isValid()) {
            rows.status();
          } else if (Arrays.equals(rows.key(), key.getBytes())) {
            consumer.accept(key, rows.value());
          }
        }
      }
    } catch (RocksDBException exception) {
      throw new InvalidInputException(
          "%s is unreadable: %s".formatted(file, exception.getMessage()), exception);
    }
  }
}
