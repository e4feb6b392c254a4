package io.tidemark.restore.read;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Prefixes keys with their commit timestamps, so that sorting by key sorts by time. */
final class CommitOrder {
  private static final int BATCH_BYTES = 1 << 20;

  private CommitOrder() {}

  /** Returns the records of a sorted sequence of blocks with prefixed keys, as one sorted block. */
  static byte[] prefixKeys(List<byte[]> blocks) {
    byte[] records =
        blocks.size() == 1 ? blocks.getFirst() : Bytes.concat(blocks.toArray(byte[][]::new));
    int recordCount = 0;
    long[] order = new long[records.length / Records.HEADER_BYTES];
    for (int offset = 0; offset < records.length; offset += Records.getSize(records, offset)) {
      order[recordCount++] = Records.getCommitTs(records, offset);
    }
    long[] times = Arrays.copyOf(order, recordCount);
    Arrays.sort(times);
    // The rank of the time, and then the offset, which already orders the keys.
    for (int index = 0, offset = 0; index < recordCount; index++) {
      order[index] = ((long) Arrays.binarySearch(times, order[index]) << Integer.SIZE) | offset;
      offset += Records.getSize(records, offset);
    }
    Arrays.sort(order, 0, recordCount);
    var buffer = new RecordBuffer(records.length + recordCount * Long.BYTES);
    for (int index = 0; index < recordCount; index++) {
      buffer.addRecordWithTimePrefix(records, (int) order[index]);
    }
    return buffer.getData();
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
        Change previous = next != null && next.key().equals(write.key()) ? next : null;
        if (write.mergeOperator() != null
            || (previous != null && previous.mergeOperator() != null)) {
          throw new InvalidInputException(
              "--previous cannot show the values of key '%s', which has merge records; omit it, or use export"
                  .formatted(write.key()));
        }
        Change prefixed = addPrefix(write);
        batch.addChange(prefixed);
        batch.addChange(
            new Change(
                prefixed.key(), write.commitTs() - 1, previous == null ? null : previous.value()));
      }
      if (batch.getSize() >= BATCH_BYTES || (next == null && !batch.isEmpty())) {
        output.addSequence(
            List.of(sortRecords(Records.decodeChanges(batch.toByteArray()).stream())));
        batch.clear();
      }
      write = next;
    }
  }

  /**
   * Passes each record of {@code sorter} but the version records, without its prefix. Each of
   * {@code rangeDeletes} precedes the records of its own and of later commit timestamps.
   */
  static void forEachWrite(
      ExternalSorter sorter,
      NavigableSet<RangeDelete> rangeDeletes,
      Consumer<Change> consumer,
      Consumer<RangeDelete> deleteConsumer) {
    Deque<RangeDelete> deletes = new ArrayDeque<>(rangeDeletes);
    for (RecordCursor cursor = sorter.openCursor(KeyRange.ALL); cursor.advanceRecord(); ) {
      Change change = removePrefix(cursor.decodeChange());
      while (!deletes.isEmpty() && deletes.getFirst().commitTs() <= change.commitTs()) {
        deleteConsumer.accept(deletes.removeFirst());
      }
      if (!VersionRecords.isVersionRecord(change)) {
        consumer.accept(change);
      }
    }
    deletes.forEach(deleteConsumer);
  }

  private static byte[] sortRecords(Stream<Change> changes) {
    var buffer = new RecordBuffer(0);
    changes.sorted(Change.STORAGE_ORDER).forEachOrdered(buffer::addChange);
    return buffer.toByteArray();
  }

  private static Change addPrefix(Change change) {
    byte[] key = Bytes.concat(Longs.toByteArray(change.commitTs()), change.key().getBytes());
    return replaceKey(change, key);
  }

  static Change removePrefix(Change change) {
    byte[] key = Arrays.copyOfRange(change.key().getBytes(), Long.BYTES, change.key().size());
    return replaceKey(change, key);
  }

  private static Change replaceKey(Change change, byte[] key) {
    return new Change(
        Key.wrap(key),
        change.commitTs(),
        change.value(),
        /* lease= */ null,
        change.mergeOperator());
  }
}
