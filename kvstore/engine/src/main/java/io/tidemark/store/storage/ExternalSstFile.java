package io.tidemark.store.storage;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.store.storage.IngestionQueue.QueuedFile;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;

/** An SST file at a temporary path, from which a database takes it over. */
final class ExternalSstFile {
  private final Path path;
  private final ByteString contents;

  /** Creates {@code path} as a link to {@code existingFile}, or else from {@code contents}. */
  ExternalSstFile(Path path, ByteString contents, Optional<Path> existingFile) {
    this.path = path;
    this.contents = contents;
    try {
      Files.deleteIfExists(path);
      if (existingFile.isPresent()) {
        Files.createLink(path, existingFile.get());
      } else {
        try (OutputStream output = Files.newOutputStream(path)) {
          contents.writeTo(output);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Checks every block, and that every key is within {@code ranges}.
   *
   * @throws InvalidInputException only because of the contents, and so on every replica
   */
  QueuedFile verifyFile(KeyRanges ranges) {
    try {
      return new QueuedFile(path.toString(), checkKeys(ranges));
    } catch (RocksDBException exception) {
      if (RocksCalls.hasCode(exception, Status.Code.Corruption) && hasDamagedContents()) {
        throw new InvalidInputException("contents is not a valid SST file", exception);
      }
      throw RocksCalls.toUnchecked(exception);
    }
  }

  /** Returns the first and last key. Costs one seek for each gap of {@code ranges} between them. */
  private Range<Key> checkKeys(KeyRanges ranges) throws RocksDBException {
    try (var options = new Options();
        var reader = new SstFileReader(options);
        var readOptions = new ReadOptions().setFillCache(false)) {
      reader.open(path.toString());
      reader.verifyChecksum();
      try (SstFileReaderIterator rows = reader.newIterator(readOptions)) {
        rows.seekToFirst();
        Key firstKey = readKey(rows);
        Key key = firstKey;
        for (KeyRange gap : ranges.complement()) {
          if (key.compareTo(gap.startKey()) < 0) {
            rows.seek(gap.startKey().getBytes());
            key = readKey(rows);
          }
          if (gap.contains(key)) {
            throw new InvalidInputException(
                "the SST file has key '%s', which is outside the ranges to fill".formatted(key));
          }
        }
        rows.seekToLast();
        return Range.closed(firstKey, readKey(rows));
      }
    }
  }

  /** Returns the current key, or {@link Key#MAXIMUM} after the last. */
  private static Key readKey(SstFileReaderIterator rows) throws RocksDBException {
    rows.status();
    return rows.isValid() ? Key.wrap(rows.key()) : Key.MAXIMUM;
  }

  private boolean hasDamagedContents() {
    try {
      try {
        SstFiles.verifyChecksums(path);
        return false;
      } catch (DamagedFileException _) {
        return Arrays.equals(Files.readAllBytes(path), contents.toByteArray());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
