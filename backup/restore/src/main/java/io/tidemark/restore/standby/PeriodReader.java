package io.tidemark.restore.standby;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.BlockSummary;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.restore.scan.TailProof;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a standby's workers read one incarnation, one published and proven period at a time. After a
 * failure it must be closed or {@linkplain #restartAt restarted}. Not thread-safe.
 */
final class PeriodReader implements AutoCloseable {
  /** A log with fewer files is divided among the workers by its blocks. */
  private static final int MIN_SAMPLED_FILES = 64;

  private final Supplier<Backup> backupOpener;
  private final Supplier<StandbyWorkers> workersOpener;
  private final KeyRanges ranges;
  private long resolvedTs;
  private @Nullable TailProof tail;
  private @Nullable StandbyWorkers workers;

  PeriodReader(
      Supplier<Backup> backupOpener,
      Supplier<StandbyWorkers> workersOpener,
      KeyRanges ranges,
      long afterTs) {
    this.backupOpener = backupOpener;
    this.workersOpener = workersOpener;
    this.ranges = ranges;
    this.resolvedTs = afterTs;
  }

  long getResolvedTs() {
    return resolvedTs;
  }

  /** Returns the workers that hold the last period. */
  StandbyWorkers getWorkers() {
    if (workers == null) {
      workers = workersOpener.get();
    }
    return workers;
  }

  boolean hasTooFewWorkers() {
    return workers != null && workers.isUndersized();
  }

  /** Goes on after {@code afterTs} with new workers. It keeps the proof, which is slow to build. */
  void restartAt(long afterTs) {
    closeWorkers();
    resolvedTs = afterTs;
    if (tail != null && !tail.tryRewind(afterTs)) {
      tail = null;
    }
  }

  /**
   * Prepares a period that ends after the resolved time, and at or before {@code limitTs}.
   *
   * @param awaitApplied returns once the previous period has been applied. The one before it must
   *     have been applied already.
   */
  StandbyWorkers.Period readNextPeriod(Checkpoint checkpoint, long limitTs, Runnable awaitApplied) {
    StandbyWorkers.Period period =
        readWithoutScan(checkpoint, limitTs)
            .orElseGet(
                () -> {
                  awaitApplied.run();
                  if (tail != null) {
                    close(); // The workers have what the tail has read ahead.
                  }
                  return scanPeriod(limitTs);
                });
    resolvedTs = period.untilTs();
    return period;
  }

  private Optional<StandbyWorkers.Period> readWithoutScan(Checkpoint checkpoint, long limitTs) {
    TaskDescriptor task = checkpoint.task();
    if (resolvedTs < task.startTs()
        && task.parent().filter(parent -> parent.restoredTs() <= resolvedTs).isPresent()) {
      // The state does not change from the restored time until the child's start.
      return Optional.of(
          getWorkers().createEmptyPeriod(resolvedTs, Math.min(task.startTs(), limitTs)));
    }
    if (tail == null) {
      tail = backupOpener.get().readWithCurrentWindow(this::openTail).orElse(null);
    }
    if (tail == null) {
      return Optional.empty();
    }
    return tail.proveNextPeriod(getWorkers(), checkpoint.publication().orElseThrow(), limitTs)
        .flatMap(
            period -> {
              checkNoRangeDeletes(period.rangeDeletes());
              return getWorkers().sealPeriod(resolvedTs, period.untilTs());
            });
  }

  /** Returns empty while the next writes are in a compacted or recent log, which needs no proof. */
  private Optional<TailProof> openTail(Backup backup) {
    checkHistory(backup, resolvedTs);
    Backup view = RecentLogs.appendLogs(backup, Long.MAX_VALUE);
    if (resolvedTs < view.getCompactedTs()) {
      return Optional.empty();
    }
    try {
      return Optional.of(new TailProof(view, ranges, resolvedTs));
    } catch (DamagedBackupException _) {
      return Optional.of(new TailProof(backup, ranges, resolvedTs)); // Recent logs are optional.
    }
  }

  static void checkHistory(Backup backup, long afterTs) {
    if (afterTs < backup.getEarliestTs()) {
      throw StandbyBlockedException.forMissingSeed(
          "the standby needs the writes after %s, and the backup begins at %s"
              .formatted(Timestamps.format(afterTs), Timestamps.format(backup.getEarliestTs())));
    }
  }

  /** Reads up to the end of one log. Without one, a single worker reads up to {@code limitTs}. */
  private StandbyWorkers.Period scanPeriod(long limitTs) {
    Backup backup = backupOpener.get();
    checkHistory(backup, resolvedTs);
    Optional<CompactedLogEntry> log =
        RecentLogs.appendLogs(backup, Long.MAX_VALUE).window().getCompactedLogsList().stream()
            .filter(entry -> entry.getUntilTs() > resolvedTs)
            .findFirst();
    return getWorkers()
        .scanPeriod(
            resolvedTs,
            Math.min(limitTs, log.map(CompactedLogEntry::getUntilTs).orElse(limitTs)),
            log.map(entry -> sampleLog(backup, entry)).orElse(List.of()));
  }

  private static List<KeySample> sampleLog(Backup backup, CompactedLogEntry log) {
    try {
      List<FileReference> files = backup.readCompactedManifest(log).getFilesList();
      Stream<RecordSummary> parts =
          files.size() >= MIN_SAMPLED_FILES
              ? files.stream().map(FileReference::getRecords)
              : ConcurrentCalls.mapAll(
                      files,
                      MIN_SAMPLED_FILES,
                      file -> backup.openFile(file).getFooter().getBlocksList())
                  .stream()
                  .flatMap(List::stream)
                  .map(BlockSummary::getRecords);
      return parts
          .map(part -> new KeySample(Key.of(part.getFirstKey()), part.getLogicalBytes()))
          .toList();
    } catch (DamagedObjectException _) {
      return List.of(); // The scan names the damage, or reads the segments instead.
    }
  }

  static void checkNoRangeDeletes(List<RangeDelete> rangeDeletes) {
    if (!rangeDeletes.isEmpty()) {
      throw createUnsupportedSourceException();
    }
  }

  static InvalidInputException createUnsupportedSourceException() {
    return new InvalidInputException(
        "a standby follows only the backup of a Tidemark cluster, and an adapter has written this one");
  }

  private void closeWorkers() {
    if (workers != null) {
      workers.close();
      workers = null;
    }
  }

  @Override
  public void close() {
    tail = null;
    closeWorkers();
  }
}
