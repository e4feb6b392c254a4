package io.tidemark.restore.rollback;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The difference between a recovery point and the live ranges, from the log of the live task. Only
 * a key that was written after that point can differ, and its newest write is its live value. So
 * the work follows the writes, and nearly all of it can precede the fence. Not thread-safe.
 */
final class LoggedDifference implements AutoCloseable {
  /** More keys than this touch most blocks, and are cheaper to find in one pass over the ranges. */
  private static final int MAX_SELECTED_KEYS = 50_000;

  private static final int BLOCK_BYTES = 1 << 20;

  private final RecoveryPoint point;
  private final SortResources resources;

  /** For each period, the newest write of each key. */
  private final List<ExternalSorter> writes = new ArrayList<>();

  /** For each period, the rows that its keys had at the recovery point. */
  private final List<ExternalSorter> desiredRows = new ArrayList<>();

  private long readTs;

  LoggedDifference(RecoveryPoint point, SortResources resources) {
    this.point = point;
    this.resources = resources;
    readTs = point.timestamp();
  }

  /** Returns the time up to which the log has been read. */
  long getReadTs() {
    return readTs;
  }

  /** Reads periods for as long as they become smaller, so that the next one is small. */
  void catchUp() {
    long previousCount = Long.MAX_VALUE;
    for (long keyCount = readPeriod();
        0 < keyCount && keyCount < previousCount / 2;
        keyCount = readPeriod()) {
      previousCount = keyCount;
    }
  }

  /** Reads the log up to the current checkpoint, and returns the number of its keys. */
  @CanIgnoreReturnValue
  long readPeriod() {
    Backup backup = BackupWrites.reopenBackup(point.backup());
    long untilTs = backup.getCheckpointTs();
    if (untilTs <= readTs) {
      return 0;
    }
    var reader = new BackupReader(backup, resources);
    ExternalSorter period = reader.sortNewestWrites(readTs, untilTs, point.ranges());
    writes.add(period);
    List<KeyRange> keys = new ArrayList<>();
    long keyCount = 0;
    for (RecordCursor cursor = period.openCursor(KeyRange.ALL); cursor.advanceRecord(); ) {
      if (++keyCount <= MAX_SELECTED_KEYS) {
        keys.add(KeyRange.ofKey(Key.wrap(Records.copyKey(cursor.getBlock(), cursor.getOffset()))));
      }
    }
    if (keyCount > 0) {
      readDesiredRows(
          reader, keyCount <= MAX_SELECTED_KEYS ? new KeyRanges(keys) : point.ranges(), period);
    }
    readTs = untilTs;
    return keyCount;
  }

  /** Keeps those rows of {@code ranges} whose keys are in {@code period}. */
  private void readDesiredRows(BackupReader reader, KeyRanges ranges, ExternalSorter period) {
    var rows = new ExternalSorter(resources, VersionPolicy.NEWEST);
    desiredRows.add(rows);
    PeekingIterator<Change> written = Iterators.peekingIterator(mergeRecords(List.of(period)));
    var block = new RecordBuffer(0);
    reader.exportState(
        point.timestamp(),
        ranges,
        row -> {
          while (written.hasNext()
              && requireNonNull(written.peek()).key().compareTo(row.key()) < 0) {
            var _ = written.next();
          }
          if (written.hasNext() && requireNonNull(written.peek()).key().equals(row.key())) {
            block.addChange(row);
          }
          if (block.getSize() >= BLOCK_BYTES) {
            rows.addSequence(List.of(block.toByteArray()));
            block.clear();
          }
        });
    if (!block.isEmpty()) {
      rows.addSequence(List.of(block.toByteArray()));
    }
    rows.finishInput();
  }

  /**
   * Passes the writes that undo the periods to {@code sink}, without reading storage.
   *
   * @param checksum of the ranges at the recovery point
   */
  RollbackSummary addWrites(StateDifference.WriteSink sink, StateChecksum checksum) {
    Iterator<Change> liveRows =
        Iterators.filter(mergeRecords(writes), write -> write.value() != null);
    var difference =
        new StateDifference(
            Iterators.transform(liveRows, row -> Map.entry(row.key(), requireNonNull(row.value()))),
            sink);
    mergeRecords(desiredRows)
        .forEachRemaining(row -> difference.addPair(row.key(), requireNonNull(row.value())));
    RollbackSummary changed = difference.finishDifference();
    return new RollbackSummary(
        changed.putCount(), changed.deleteCount(), changed.logicalBytes(), checksum);
  }

  /** Returns the newest record of each key, in key order. */
  private static Iterator<Change> mergeRecords(List<ExternalSorter> sorters) {
    sorters.forEach(ExternalSorter::consolidateRuns);
    var cursor =
        new RecordCursor(
            sorters.stream().map(sorter -> sorter.readBlocks(KeyRange.ALL)).toList(),
            VersionPolicy.NEWEST);
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Change computeNext() {
        return cursor.advanceRecord() ? cursor.decodeChange() : endOfData();
      }
    };
  }

  @Override
  public void close() {
    writes.forEach(ExternalSorter::close);
    desiredRows.forEach(ExternalSorter::close);
  }
}
