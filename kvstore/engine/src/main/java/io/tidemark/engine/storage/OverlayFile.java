package io.tidemark.engine.storage;

import com.google.common.collect.Range;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.Mutation;
import io.tidemark.engine.storage.IngestionQueue.QueuedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import org.rocksdb.CompressionType;

/** The SST file with the rows and deletes that replace rows of an ingested file. */
final class OverlayFile {
  private OverlayFile() {}

  /**
   * Writes {@code overlay} next to {@code base}, and returns both as one element of the queue.
   *
   * @throws InvalidInputException unless the keys ascend and are within {@code ranges}
   */
  static QueuedFile addOverlay(QueuedFile base, List<Mutation> overlay, KeyRanges ranges) {
    if (overlay.isEmpty()) {
      return base;
    }
    Path path = Path.of(base.path() + "-overlay");
    Key firstKey = Key.of(overlay.getFirst().getKey());
    Key lastKey = null;
    try (var builder = new SstFileBuilder(CompressionType.LZ4_COMPRESSION)) {
      for (Mutation row : overlay) {
        Key key = Key.of(row.getKey());
        if (!ranges.contains(key) || (lastKey != null && key.compareTo(lastKey) <= 0)) {
          throw new InvalidInputException(
              "the overlay has key '%s', which is out of order or outside the ranges to fill"
                  .formatted(key));
        }
        lastKey = key;
        if (row.hasValue()) {
          builder.addRow(key.getBytes(), row.getValue().toByteArray());
        } else {
          builder.addDelete(key.getBytes());
        }
      }
      Files.copy(builder.finishInPlace(), path, StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    Range<Key> keys = Range.closed(firstKey, Key.of(overlay.getLast().getKey()));
    return new QueuedFile(base.path(), base.keys().span(keys), Optional.of(path.toString()));
  }
}
