package io.tidemark.engine.storage;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.Mutation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one replica. Nothing is durable except checkpoints. An I/O failure throws {@link
 * UncheckedIOException}.
 *
 * <p>Reads may run concurrently. The caller excludes all other calls during a write. Reads always
 * see earlier writes. Methods that are documented as thread-safe, and open snapshots, need no such
 * exclusion.
 */
public interface Storage extends StorageReader, AutoCloseable {
  byte @Nullable [] findValue(Table table, Key key);

  default StorageReadView openSnapshot() {
    return openSnapshot(Set.of(Table.values()));
  }

  /** Opens a snapshot that can read only {@code tables}. The others keep buffering their writes. */
  StorageReadView openSnapshot(Set<Table> tables);

  long estimateBytes(Table table, KeyRange range);

  /** The caller must not modify {@code value} afterward. */
  void putRow(Table table, Key key, byte[] value);

  void deleteRow(Table table, Key key);

  /** Deletes the rows in {@code ranges}, which are sorted and disjoint. */
  void deleteRanges(Table table, List<KeyRange> ranges);

  /** Returns a file for {@link #ingestFile}. {@code rows} is sorted and not empty. Thread-safe. */
  ByteString createFile(List<Map.Entry<Key, byte[]>> rows);

  /**
   * Adds the rows of an SST file to {@code table}. Snapshots and estimates may lack them until
   * {@link #completeIngestion}.
   *
   * @param existingFile an immutable file on the same file system that already holds {@code
   *     contents}
   * @throws InvalidInputException if {@code contents} is not such a file, or has a key outside
   *     {@code ranges}
   */
  void ingestFile(Table table, KeyRanges ranges, ByteString contents, Optional<Path> existingFile);

  /**
   * As {@link #ingestFile}, for contents that only {@code file} holds. If it is invalid and does
   * not have the CRC-32C {@code checksum}, that is damage of this replica instead of invalid input.
   *
   * @param overlay rows that replace those of {@code file}, and deletes, in key order
   */
  void ingestAttachment(
      Table table, KeyRanges ranges, Path file, int checksum, List<Mutation> overlay);

  /** Makes the rows of all ingested files visible to later snapshots and estimates. Thread-safe. */
  void completeIngestion();

  /** As {@link #completeIngestion()}, but only certain to cover the rows in {@code range}. */
  void completeIngestion(Table table, KeyRange range);

  /**
   * Frees the space of those rows in {@code range} that are cheap to drop, also from open
   * snapshots. Thread-safe.
   */
  void discardRange(Table table, KeyRange range);

  /** Rewrites the files of {@code range} without their deleted rows. Thread-safe. */
  void compactRange(Table table, KeyRange range);

  /** Does ahead of time most of the work of the next checkpoint. Thread-safe. */
  void flushMemtables();

  /**
   * Captures the tables, which counts as a read, and returns the task that saves them into {@code
   * directory}, which must not exist. The caller must run it once, on any thread, before the next
   * {@link #loadCheckpoint}.
   */
  Runnable startCheckpoint(Path directory) throws IOException;

  /** Replaces the tables with a checkpoint, once every open snapshot has been closed. */
  void loadCheckpoint(Path directory) throws IOException;

  @Override
  void close();
}
