package io.tidemark.restore.standby;

import com.google.common.collect.AbstractIterator;
import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.LogTail;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the writes of one incarnation in key order, one published and proven period at a time.
 * After a failure it must be closed. Not thread-safe.
 */
final class PeriodReader implements AutoCloseable {
  /** Receives a proven period. {@code changes} are ordered by key, and then oldest first. */
  interface PeriodConsumer {
    void acceptPeriod(long afterTs, long untilTs, Iterator<Change> changes);
  }

  private final Supplier<Backup> backupOpener;
  private final KeyRanges ranges;
  private final SortResources resources;
  private long resolvedTs;
  private @Nullable LogTail tail;

  PeriodReader(
      Supplier<Backup> backupOpener, KeyRanges ranges, long afterTs, SortResources resources) {
    this.backupOpener = backupOpener;
    this.ranges = ranges;
    this.resolvedTs = afterTs;
    this.resources = resources;
  }

  long getResolvedTs() {
    return resolvedTs;
  }

  /** Delivers a period that ends after the resolved time, and at or before {@code limitTs}. */
  void readNextPeriod(Checkpoint checkpoint, long limitTs, PeriodConsumer consumer) {
    TaskDescriptor task = checkpoint.task();
    if (resolvedTs < task.startTs()
        && task.parent().filter(parent -> parent.restoredTs() <= resolvedTs).isPresent()) {
      // The state does not change from the restored time until the child's start.
      deliverPeriod(
          new RecordCursor(List.of(), VersionPolicy.ALL),
          Math.min(task.startTs(), limitTs),
          consumer);
      return;
    }
    if (tail == null) {
      tail = backupOpener.get().readWithCurrentWindow(this::openTail).orElse(null);
    }
    Optional<LogTail.Period> period =
        tail == null
            ? Optional.empty()
            : tail.readNextPeriod(checkpoint.publication().orElseThrow(), limitTs);
    if (period.isEmpty()) {
      close();
      scanPeriod(limitTs, consumer);
      return;
    }
    checkNoRangeDeletes(period.get().rangeDeletes());
    List<Iterator<byte[]>> blocks =
        period.get().blocks().stream()
            .map(block -> List.of(invertTimestamps(block)).iterator())
            .toList();
    deliverPeriod(new RecordCursor(blocks, VersionPolicy.ALL), period.get().untilTs(), consumer);
  }

  /** Returns empty while the next writes are in a compacted log. */
  private Optional<LogTail> openTail(Backup backup) {
    checkHistory(backup);
    return resolvedTs < backup.getCompactedTs()
        ? Optional.empty()
        : Optional.of(new LogTail(backup, ranges, resolvedTs, resources));
  }

  private void checkHistory(Backup backup) {
    if (resolvedTs < backup.getEarliestTs()) {
      throw StandbyBlockedException.forMissingSeed(
          "the standby needs the writes after %s, and the backup begins at %s"
              .formatted(Timestamps.format(resolvedTs), Timestamps.format(backup.getEarliestTs())));
    }
  }

  /** Reads up to the end of one compacted log, or to {@code limitTs}. It can spill to disk. */
  private void scanPeriod(long limitTs, PeriodConsumer consumer) {
    Backup backup = backupOpener.get();
    checkHistory(backup);
    long untilTs =
        backup.window().getCompactedLogsList().stream()
            .mapToLong(CompactedLogEntry::getUntilTs)
            .filter(logEndTs -> logEndTs > resolvedTs)
            .reduce(limitTs, Math::min);
    try (var sorter = new ExternalSorter(resources, VersionPolicy.ALL)) {
      checkNoRangeDeletes(
          new BackupReader(backup, resources)
              .scanLog(
                  resolvedTs,
                  untilTs,
                  ranges,
                  blocks ->
                      blocks.forEach(
                          block -> sorter.addSequence(List.of(invertTimestamps(block))))));
      sorter.finishInput();
      deliverPeriod(sorter.openCursor(KeyRange.ALL), untilTs, consumer);
    }
  }

  private void deliverPeriod(RecordCursor cursor, long untilTs, PeriodConsumer consumer) {
    consumer.acceptPeriod(
        resolvedTs,
        untilTs,
        new AbstractIterator<>() {
          @Override
          protected @Nullable Change computeNext() {
            return cursor.advanceRecord() ? invertTimestamp(cursor.decodeChange()) : endOfData();
          }
        });
    resolvedTs = untilTs;
  }

  /**
   * A merge puts the newest version of a key first. With inverted timestamps it gives the oldest
   * first, without holding all versions of a key in memory.
   */
  private static byte[] invertTimestamps(byte[] block) {
    var inverted = new RecordBuffer(block.length);
    Records.decodeChanges(block).stream()
        .map(PeriodReader::invertTimestamp)
        .sorted(Change.STORAGE_ORDER)
        .forEachOrdered(inverted::addChange);
    return inverted.toByteArray();
  }

  private static Change invertTimestamp(Change change) {
    if (change.mergeOperator() != null || VersionRecords.isVersionRecord(change)) {
      throw createUnsupportedSourceException();
    }
    return new Change(change.key(), Long.MAX_VALUE - change.commitTs(), change.value());
  }

  private static void checkNoRangeDeletes(List<RangeDelete> rangeDeletes) {
    if (!rangeDeletes.isEmpty()) {
      throw createUnsupportedSourceException();
    }
  }

  static InvalidInputException createUnsupportedSourceException() {
    return new InvalidInputException(
        "a standby follows only the backup of a Tidemark cluster, and an adapter has written this one");
  }

  @Override
  public void close() {
    if (tail != null) {
      tail.close();
      tail = null;
    }
  }
}
