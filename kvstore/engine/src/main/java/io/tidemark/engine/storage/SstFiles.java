package io.tidemark.engine.storage;

import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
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
}
