package io.tidemark.engine.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Range;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.storage.IngestionQueue.QueuedFile;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;

/** An SST file at a temporary path, from which a database takes it over. */
final class ExternalSstFile {
  /** The end of the property's name, which its 8-byte value follows. */
  private static final String SEQUENCE_PROPERTY = "global_seqno";

  /** Holds the table properties, which follow all rows. */
  private static final int TAIL_BYTES = 4 << 10;

  private final Path path;
  private final int checksum;

  /**
   * Creates {@code path} as a link to {@code existingFile}, or else from {@code contents}. {@code
   * checksum} is the CRC-32C of the replicated contents.
   */
  ExternalSstFile(Path path, ByteString contents, Optional<Path> existingFile, int checksum) {
    this.path = path;
    this.checksum = checksum;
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
      return checkContents(ranges);
    } catch (InvalidInputException exception) {
      checkLocalCopy(exception);
      throw exception;
    }
  }

  /** A replica that rejected a command for damage of its own copy would diverge. */
  private void checkLocalCopy(InvalidInputException rejection) {
    try {
      if (MoreFiles.asByteSource(path).hash(Hashing.crc32c()).asInt() != checksum) {
        throw new DamagedFileException(path + " does not match its checksum", rejection);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private QueuedFile checkContents(KeyRanges ranges) {
    checkGlobalSequenceNumber();
    try {
      return new QueuedFile(path.toString(), checkKeys(ranges), Optional.empty());
    } catch (RocksDBException exception) {
      if (RocksCalls.hasCode(exception, Status.Code.Corruption) && hasDamagedContents()) {
        throw new InvalidInputException("contents is not a valid SST file", exception);
      }
      throw RocksCalls.toUnchecked(exception);
    }
  }

  /**
   * No checksum covers this property. RocksDB rejects a value other than 0 only when it ingests the
   * file, and its Java API cuts the value off at the first zero byte.
   */
  private void checkGlobalSequenceNumber() {
    String tail;
    try {
      long tailOffset = Math.max(0, Files.size(path) - TAIL_BYTES);
      tail =
          MoreFiles.asByteSource(path)
              .slice(tailOffset, TAIL_BYTES)
              .asCharSource(ISO_8859_1)
              .read();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    int nameOffset = tail.lastIndexOf(SEQUENCE_PROPERTY);
    if (nameOffset >= 0
        && !tail.startsWith("\0".repeat(Long.BYTES), nameOffset + SEQUENCE_PROPERTY.length())) {
      throw new InvalidInputException(
          "contents is an SST file whose global sequence number is not 0");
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

  /** Reads the file again, so that one failed read does not reject a command. */
  private boolean hasDamagedContents() {
    try {
      SstFiles.verifyChecksums(path);
      return false;
    } catch (DamagedFileException _) {
      return true;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
