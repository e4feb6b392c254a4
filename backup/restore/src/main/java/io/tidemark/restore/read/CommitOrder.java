package io.tidemark.restore.read;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Prefixes keys with their commit timestamps, so that sorting by key sorts by time. */
final class CommitOrder {
  private static final int BATCH_BYTES = 1 << 20;

  private CommitOrder() {}

  /** Returns the records of {@code blocks} with prefixed keys, as one sorted block. */
  static byte[] prefixKeys(List<byte[]> blocks) {
    return sortRecords(
        blocks.stream()
            .flatMap(block -> Records.decodeChanges(block).stream())
            .map(CommitOrder::addPrefix));
  }

  /**
   * Adds two records with the same prefixed key to {@code output} for each of {@code versions}
   * after {@code afterTs}: the write, and then the value that it replaced.
   */
  static void pairVersions(RecordCursor versions, long afterTs, ExternalSorter output) {
    var batch = new RecordBuffer(0);
    Change write = versions.advanceRecord() ? versions.decodeChange() : null;
    while (write != null) {
      Change next = versions.advanceRecord() ? versions.decodeChange() : null;
      if (write.commitTs() > afterTs) {
        Change prefixed = addPrefix(write);
        batch.addChange(prefixed);
        batch.addChange(
            new Change(
                prefixed.key(),
                write.commitTs() - 1,
                next != null && next.key().equals(write.key()) ? next.value() : null));
      }
      if (batch.getSize() >= BATCH_BYTES || (next == null && !batch.isEmpty())) {
        output.addSequence(
            List.of(sortRecords(Records.decodeChanges(batch.toByteArray()).stream())));
        batch.clear();
      }
      write = next;
    }
  }

  /** Passes each record of {@code sorter} but the version records, without its prefix. */
  static void forEachWrite(ExternalSorter sorter, Consumer<Change> consumer) {
    for (RecordCursor cursor = sorter.openCursor(KeyRange.ALL); cursor.advanceRecord(); ) {
      Change change = removePrefix(cursor.decodeChange());
      if (!VersionRecords.isVersionRecord(change)) {
        consumer.accept(change);
      }
    }
  }

  private static byte[] sortRecords(Stream<Change> changes) {
    var buffer = new RecordBuffer(0);
    changes.sorted(Change.STORAGE_ORDER).forEachOrdered(buffer::addChange);
    return buffer.toByteArray();
  }

  private static Change addPrefix(Change change) {
    byte[] key = Bytes.concat(Longs.toByteArray(change.commitTs()), change.key().getBytes());
    return new Change(Key.wrap(key), change.commitTs(), change.value());
  }

  static Change removePrefix(Change change) {
    byte[] key = Arrays.copyOfRange(change.key().getBytes(), Long.BYTES, change.key().size());
    return new Change(Key.wrap(key), change.commitTs(), change.value());
  }
}
