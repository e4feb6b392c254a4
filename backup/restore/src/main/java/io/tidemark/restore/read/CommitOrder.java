package io.tidemark.restore.read;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prefixes keys with their commit timestamps, so that sorting by key sorts by time. */
final class CommitOrder {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int PAGE_BYTES = 256 << 10;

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

  /** Range deletes, and then a sequence of {@link Records}. Either can be empty. */
  record Page(List<RangeDelete> rangeDeletes, byte[] writes) {}

  /**
   * Returns each record of {@code sorter} but the version records, without its prefix. Each of
   * {@code rangeDeletes} precedes the records of its own and of later commit timestamps.
   */
  static Iterator<Page> readPages(ExternalSorter sorter, NavigableSet<RangeDelete> rangeDeletes) {
    Deque<RangeDelete> deletes = new ArrayDeque<>(rangeDeletes);
    RecordCursor cursor = sorter.openCursor(KeyRange.ALL);
    var writes = new RecordBuffer(0);
    return new AbstractIterator<>() {
      private boolean hasRecord = cursor.advanceRecord();

      @Override
      protected @Nullable Page computeNext() {
        if (!hasRecord && deletes.isEmpty()) {
          return endOfData();
        }
        List<RangeDelete> dueDeletes = new ArrayList<>();
        while (isDeleteNext()) {
          dueDeletes.add(deletes.removeFirst());
        }
        writes.clear();
        for (;
            hasRecord && writes.getSize() < PAGE_BYTES && !isDeleteNext();
            hasRecord = cursor.advanceRecord()) {
          if (Records.getKeyLength(cursor.getBlock(), cursor.getOffset()) > Long.BYTES) {
            writes.addRecordWithoutTimePrefix(cursor.getBlock(), cursor.getOffset());
          }
        }
        return new Page(dueDeletes, writes.toByteArray());
      }

      private boolean isDeleteNext() {
        return !deletes.isEmpty()
            && (!hasRecord
                || deletes.getFirst().commitTs()
                    <= Records.getCommitTs(cursor.getBlock(), cursor.getOffset()));
      }
    };
  }

  /** Passes on the content of those pages, with decoded writes. */
  static void forEachWrite(
      ExternalSorter sorter,
      NavigableSet<RangeDelete> rangeDeletes,
      Consumer<Change> consumer,
      Consumer<RangeDelete> deleteConsumer) {
    readPages(sorter, rangeDeletes)
        .forEachRemaining(
            page -> {
              page.rangeDeletes().forEach(deleteConsumer);
              decodeWrites(page.writes()).forEach(consumer);
            });
  }

  /** Omits the leases, in which the copies of a write can differ. */
  static List<Change> decodeWrites(byte[] writes) {
    List<Change> changes = Records.decodeChanges(writes);
    changes.replaceAll(change -> change.lease() == null ? change : change.withLease(null));
    return changes;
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
