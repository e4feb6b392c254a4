package io.tidemark.restore.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.runtime.config.MaintenanceConfig;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * Decides which operations of a {@link BackupMaintainer} are due, from the state in storage. Each
 * step returns the resulting backup, and may run concurrently with the others.
 */
record MaintenanceSchedule(
    BackupMaintainer maintainer, MaintenanceConfig config, InstantSource clock) {
  /** Returns whether a compaction interval with a publish has passed since the compacted time. */
  boolean isCompactionDue(Backup backup) {
    long dueTs = Timestamps.plus(backup.getCompactedTs(), config.compactionInterval());
    return backup.getCompactedTs() < backup.getCheckpointTs()
        && !clock.instant().isBefore(Timestamps.toInstant(dueTs));
  }

  /** Adds one compacted log if it is due, and then applies the task's retention. */
  Backup runLogStep(Backup backup) {
    return applyRetention(isCompactionDue(backup) ? maintainer.compactNextSpan(backup) : backup);
  }

  /** Deletes what has expired, and retires abandoned uploads. */
  Backup runDeletionStep(Backup backup) {
    Backup current = maintainer.startGracePeriods(backup);
    if (!maintainer.listExpiredRetirements(current).isEmpty()) {
      maintainer.deleteExpiredObjects(current);
    }
    return BackupMaintainer.retireAbandonedDirectories(current);
  }

  /** Adds a snapshot if one is due, and deletes the objects that it does not use. */
  Backup runSnapshotStep(Backup backup) {
    Backup current =
        findDueSnapshotTs(backup)
            .map(snapshotTs -> maintainer.addSnapshot(backup, snapshotTs))
            .orElse(backup);
    // The parts of the newest snapshot are deleted last, so a failed cleanup is repeated.
    long newestTs = WindowTransitions.getNewestSnapshotTs(current.window());
    if (backup
        .store()
        .listObjects(backup.layout().getSnapshotPartDirectory(newestTs))
        .anyMatch(object -> backup.layout().isSnapshotObjectName(newestTs, object.name()))) {
      BackupMaintainer.deleteSurplusObjects(current);
    }
    return current;
  }

  private Optional<Long> findDueSnapshotTs(Backup backup) {
    // Retention can free storage only up to a snapshot.
    Duration interval =
        Comparators.min(
            config.snapshotInterval(), findRetention(backup).orElse(config.snapshotInterval()));
    long newestTs = WindowTransitions.getNewestSnapshotTs(backup.window());
    // A whole number of intervals, so that all compactors choose the same time.
    long intervalCount = measureCompactedLog(backup, newestTs).dividedBy(interval);
    if (intervalCount <= 0) {
      return Optional.empty();
    }
    long firstDueTs = Timestamps.plus(newestTs, interval);
    long lastDueTs = Timestamps.plus(newestTs, interval.multipliedBy(intervalCount));
    // An interrupted build resumes even if a later time has become due, or it might never finish.
    return backup.store().listDirectories(backup.layout().getSnapshotRootDirectory()).stream()
        .map(Longs::tryParse)
        .filter(Objects::nonNull)
        .filter(startedTs -> firstDueTs <= startedTs && startedTs <= lastDueTs)
        .max(Long::compare)
        .or(() -> Optional.of(lastDueTs));
  }

  /**
   * Gives up a time only if two independent clocks have each measured the retention since then: the
   * timestamps up to the compacted time, and the storage's modification times from the log that
   * holds that time to the newest log. So neither a stalled task nor a jump of one clock, in either
   * direction, shortens the window.
   */
  private static Backup applyRetention(Backup backup) {
    Optional<Duration> retention = findRetention(backup);
    if (retention.isEmpty()
        || retention.get().compareTo(measureCompactedLog(backup, backup.getEarliestTs())) > 0) {
      return backup;
    }
    long limitTs = Timestamps.minus(backup.getCompactedTs(), retention.get());
    long agedTs = backup.readWithCurrentWindow(current -> findAgedTs(current, retention.get()));
    return BackupMaintainer.raiseEarliestTs(backup, Math.min(limitTs, agedTs));
  }

  /** Returns the time up to which the logs have been in storage for {@code retention}. */
  private static long findAgedTs(Backup backup, Duration retention) {
    List<CompactedLogEntry> logs = backup.window().getCompactedLogsList();
    Function<CompactedLogEntry, Instant> readWriteTime =
        log -> StorageClock.readWriteTime(backup.store(), log.getManifestName());
    Instant limitTime = readWriteTime.apply(logs.getLast()).minus(retention);
    return logs.stream()
        .filter(log -> log.getUntilTs() > backup.getEarliestTs())
        .takeWhile(log -> !readWriteTime.apply(log).isAfter(limitTime))
        .map(CompactedLogEntry::getUntilTs)
        .reduce(backup.getEarliestTs(), Math::max);
  }

  private static Duration measureCompactedLog(Backup backup, long afterTs) {
    return Duration.ofMillis(Timestamps.toMillis(backup.getCompactedTs() - afterTs));
  }

  private static Optional<Duration> findRetention(Backup backup) {
    return backup.checkpoint().task().retention();
  }
}
