package io.tidemark.compactor;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Retentions;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.Pins;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.verify.ContinuousVerification;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which operations of a {@link BackupMaintainer} are due, from the state in storage. Each
 * step returns the resulting backup, and may run concurrently with the others.
 *
 * @param flushInterval the task's, or zero if it is unknown
 * @param minRetention overrides a shorter retention of the checkpoint; empty to keep everything,
 *     and zero if none is known
 * @param catchUpTimes when each incarnation was last compacted up to its checkpoint, by {@code
 *     clock}
 */
public record MaintenanceSchedule(
    BackupMaintainer maintainer,
    MaintenanceConfig config,
    InstantSource clock,
    Duration flushInterval,
    Optional<Duration> minRetention,
    Map<IncarnationId, Instant> catchUpTimes) {
  private static final Logger logger = LoggerFactory.getLogger(MaintenanceSchedule.class);

  /** A copy applies its retention in every round. */
  private static final RateLimiter WARNING_LIMITER = RateLimiter.create(1.0 / 60);

  public MaintenanceSchedule(
      BackupMaintainer maintainer, MaintenanceConfig config, InstantSource clock) {
    this(
        maintainer,
        config,
        clock,
        Duration.ZERO,
        Optional.of(Duration.ZERO),
        new ConcurrentHashMap<>());
  }

  MaintenanceSchedule withFlushInterval(Duration newFlushInterval) {
    return new MaintenanceSchedule(
        maintainer, config, clock, newFlushInterval, minRetention, catchUpTimes);
  }

  MaintenanceSchedule withMinRetention(Optional<Duration> newMinRetention) {
    return new MaintenanceSchedule(
        maintainer, config, clock, flushInterval, newMinRetention, catchUpTimes);
  }

  /**
   * The checkpoint is in clear, so it cannot shorten the registry's retention of an encrypted task.
   */
  MaintenanceSchedule withTask(TaskSpec spec) {
    return withFlushInterval(spec.flushInterval())
        .withMinRetention(
            spec.findKeysetFile().isPresent()
                ? Optional.ofNullable(spec.retention())
                : Optional.of(Duration.ZERO));
  }

  /** Returns whether a compaction interval with a publish has passed since the compacted time. */
  public boolean isCompactionDue(Backup backup) {
    long dueTs = Timestamps.plus(backup.getCompactedTs(), config.compactionInterval());
    return backup.getCompactedTs() < backup.getCheckpointTs()
        && !clock.instant().isBefore(Timestamps.toInstant(dueTs))
        && (dueTs <= backup.getCheckpointTs() || !hasJustCaughtUp(backup));
  }

  /** By a clock that is ahead of the cluster's, each publish would be due for a log of its own. */
  private boolean hasJustCaughtUp(Backup backup) {
    Instant time = catchUpTimes.get(backup.layout().incarnation());
    return time != null
        && Duration.between(time, clock.instant())
                .abs()
                .compareTo(config.compactionInterval().dividedBy(2))
            < 0;
  }

  /** Adds one compacted log if it is due, and then applies the task's retention. */
  public Backup runLogStep(Backup opened) {
    Backup backup = recordRetention(authenticateWindows(opened));
    if (!isCompactionDue(backup)) {
      return applyRetention(recordFlushInterval(backup));
    }
    Instant startTime = clock.instant();
    Backup compacted = maintainer.compactNextSpan(backup);
    if (compacted.getCompactedTs() >= backup.getCheckpointTs()) {
      catchUpTimes.put(backup.layout().incarnation(), startTime);
    }
    return applyRetention(recordFlushInterval(compacted));
  }

  /** Tags the window of release 0.6.0, and with it those of the ancestors that it reads. */
  private static Backup authenticateWindows(Backup backup) {
    Backup result = BackupWrites.authenticateWindow(backup);
    if (!backup.isWindowTrusted() && result.dependsOnParent()) {
      try {
        var _ = authenticateWindows(result.openParent());
      } catch (DamagedBackupException e) {
        logger.warn("The window of an ancestor stays unauthenticated: {}", e.getMessage());
      }
    }
    return result;
  }

  /** A copy, a child and a truncation have no registry, and take the retention from the window. */
  private Backup recordRetention(Backup backup) {
    UnaryOperator<Window> transition = window -> WindowContents.setRetention(window, minRetention);
    // If the checkpoint disagrees, 'task update' may have run since the registry was read.
    boolean isCurrent =
        !backup.window().hasRetentionMillis()
            || minRetention.equals(backup.checkpoint().task().retention());
    return minRetention.equals(Optional.of(Duration.ZERO))
            || !isCurrent
            || transition.apply(backup.window()).equals(backup.window())
        ? backup
        : BackupWrites.updateWindow(backup, transition);
  }

  /** Stores what only a compactor knows, for truncations and copies. */
  private Backup recordFlushInterval(Backup backup) {
    long flushMillis =
        flushInterval.compareTo(config.compactionInterval()) > 0 ? flushInterval.toMillis() : 0;
    UnaryOperator<Window> transition =
        window -> WindowTransitions.setFlushInterval(window, flushMillis);
    return backup.window().getCompactedLogsCount() == 0
            || transition.apply(backup.window()).equals(backup.window())
        ? backup
        : BackupWrites.updateWindow(backup, transition);
  }

  /** Deletes the segments whose grace period has ended, and retires abandoned uploads. */
  public Backup runSegmentDeletionStep(Backup backup) {
    return BackupMaintainer.retireAbandonedDirectories(
        deleteExpiredObjects(backup, Retirement::hasSegmentsUntilTs));
  }

  /**
   * Deletes the snapshots and logs whose grace period has ended. It can take hours, because it
   * reads the snapshot that replaces them.
   */
  public Backup runDirectoryDeletionStep(Backup backup) {
    Backup current = deleteExpiredObjects(backup, Retirement::hasDirectory);
    if (!current.dependsOnParent()) {
      Pins.releasePin(current.store(), current.checkpoint().task(), current.encryption());
    }
    return current;
  }

  /** Runs both kinds of deletion. */
  Backup runDeletionStep(Backup backup) {
    return runSegmentDeletionStep(runDirectoryDeletionStep(backup));
  }

  /** Retires the snapshots that are redundant. */
  public Backup runSnapshotPruningStep(Backup backup) {
    return maintainer.thinSnapshots(backup, createPolicy(backup));
  }

  /** Reads the objects that are new, and lists all of them at least once a day. */
  Backup runVerificationStep(Backup backup) {
    new ContinuousVerification(backup, clock.instant())
        .verifyBackup(Comparators.min(config.snapshotInterval(), Duration.ofDays(1)));
    return backup;
  }

  private Backup deleteExpiredObjects(Backup backup, Predicate<Retirement> isSelected) {
    Backup current = maintainer.startGracePeriods(backup);
    if (maintainer.listExpiredRetirements(current).stream().noneMatch(isSelected)) {
      return current;
    }
    maintainer.deleteExpiredObjects(current, isSelected);
    return BackupWrites.reopenBackup(current);
  }

  /** Adds a snapshot if one is due, and deletes the objects that it does not use. */
  public Backup runSnapshotStep(Backup backup) {
    // Only the elected compactor tags a window. If it runs release 0.6.0, it would remove the tag.
    if (backup.window().getCompactedLogsCount() == 0 || !backup.isWindowTrusted()) {
      return backup;
    }
    Backup sized =
        WindowSizes.recordSizes(backup, WindowTransitions.getNewestSnapshotTs(backup.window()));
    Backup current =
        findDueSnapshotTs(sized)
            .map(snapshotTs -> maintainer.addSnapshot(sized, snapshotTs))
            .orElse(sized);
    // The parts of the newest snapshot are deleted last, so a failed cleanup is repeated.
    long newestTs = WindowTransitions.getNewestSnapshotTs(current.window());
    if (backup
        .store()
        .listObjects(backup.layout().getSnapshotPartDirectory(newestTs))
        .anyMatch(object -> backup.layout().isSnapshotObjectName(newestTs, object.name()))) {
      List<SnapshotEntry> snapshots = current.window().getSnapshotsList();
      // A slow builder can have added objects to the previous snapshot after its cleanup.
      maintainer.deleteSurplusObjects(
          current, snapshots.get(Math.max(0, snapshots.size() - 2)).getSnapshotTs());
    }
    return current;
  }

  private Optional<Long> findDueSnapshotTs(Backup backup) {
    NavigableSet<Long> dueTimes = createPolicy(backup).listDueTimes(backup.window());
    if (dueTimes.isEmpty()) {
      return Optional.empty();
    }
    // An interrupted build resumes even if a later time has become due, or it might never finish.
    return backup.store().listDirectories(backup.layout().getSnapshotRootDirectory()).stream()
        .map(Longs::tryParse)
        .filter(Objects::nonNull)
        .filter(startedTs -> dueTimes.first() <= startedTs && startedTs <= dueTimes.last())
        .max(Long::compare)
        .or(() -> Optional.of(dueTimes.last()));
  }

  private SnapshotPolicy createPolicy(Backup backup) {
    // Retention can free storage only up to a snapshot.
    return new SnapshotPolicy(
        Comparators.min(
            config.snapshotInterval(), findRetention(backup).orElse(config.snapshotInterval())));
  }

  /**
   * Gives up a time only if two independent clocks have each measured the retention since then: the
   * timestamps up to the compacted time, and the storage's modification times from the log that
   * holds that time to the newest log. So neither a stalled task nor a jump of one clock, in either
   * direction, shortens the window. The two can be one machine's clock, so {@link RetentionLimit}
   * allows for a jump of both.
   */
  Backup applyRetention(Backup opened) {
    Backup backup = BackupWrites.authenticateWindow(opened);
    Optional<Duration> retention = findRetention(backup);
    Optional<Duration> stated = backup.checkpoint().task().retention();
    if (!retention.equals(stated) && WARNING_LIMITER.tryAcquire()) {
      logger.warn(
          "The cleartext checkpoint of task {} states a retention of {}, but the trusted retention is {}, which applies. Set it with 'tidemark task update', or for a copy with 'tidemark backup copy --retention'",
          backup.layout().task(),
          Durations.formatDuration(stated.orElseThrow()),
          retention.map(Durations::formatDuration).orElse("unlimited"));
    }
    long limitTs =
        retention
            .map(
                length ->
                    new RetentionLimit(length, config.compactionInterval())
                        .countFromCompactedTs(backup))
            .orElse(Long.MIN_VALUE);
    if (retention.isEmpty() || limitTs < backup.getEarliestTs()) {
      return backup;
    }
    // This process's clock may not have jumped with the others.
    limitTs = Math.min(limitTs, Timestamps.fromInstant(clock.instant().minus(retention.get())));
    long agedTs = backup.readWithCurrentWindow(current -> findAgedTs(current, retention.get()));
    long expiredTs = Math.min(limitTs, agedTs);
    if (expiredTs > backup.getEarliestTs()) {
      // A window that was lost or put back lacks the pins of later children.
      for (Pin pin : Pins.listNeededPins(backup.store(), backup.layout(), backup.encryption())) {
        // The window's transition applies the pin of a standby, which can expire.
        expiredTs = pin.hasExpiryTs() ? expiredTs : Math.min(expiredTs, pin.getRestoredTs());
      }
    }
    return BackupMaintainer.raiseEarliestTs(backup, expiredTs);
  }

  /**
   * Returns the time up to which the logs have been in storage for {@code retention}. A log without
   * a manifest expires only with a later log, which bounds its age.
   */
  private static long findAgedTs(Backup backup, Duration retention) {
    List<CompactedLogEntry> logs = backup.window().getCompactedLogsList();
    Function<CompactedLogEntry, Optional<Instant>> findWriteTime =
        log -> StorageClock.findWriteTime(backup.store(), log.getManifestName());
    Instant limitTime =
        logs.reversed().stream()
            .map(findWriteTime)
            .flatMap(Optional::stream)
            .findFirst()
            .map(newest -> newest.minus(retention))
            .orElse(Instant.MIN);
    long agedTs = backup.getEarliestTs();
    for (CompactedLogEntry log : logs) {
      Optional<Instant> writeTime =
          log.getUntilTs() > agedTs ? findWriteTime.apply(log) : Optional.empty();
      if (writeTime.filter(limitTime::isBefore).isPresent()) {
        break;
      }
      agedTs = writeTime.isPresent() ? log.getUntilTs() : agedTs;
    }
    return agedTs;
  }

  private Optional<Duration> findRetention(Backup backup) {
    return Retentions.selectLonger(backup.checkpoint().task().retention(), minRetention);
  }
}
