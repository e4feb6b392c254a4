package io.tidemark.compactor;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.catalog.Retentions;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.Pins;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The maintenance operations, which an operator or the {@link MaintenanceSchedule} requests. Each
 * method that changes the window returns the resulting backup. Thread-safe.
 */
public final class BackupMaintainer {
  /**
   * What a truncation would do.
   *
   * @param earliestTs the earliest restorable time afterward
   * @param buildsSnapshot whether it first has to build a snapshot at that time
   * @param retiredSnapshotCount the number of snapshots that it retires
   * @param retiredUntilTs the time up to which it retires the log
   */
  public record TruncationPlan(
      long earliestTs, boolean buildsSnapshot, int retiredSnapshotCount, long retiredUntilTs) {}

  private final MaintenanceConfig config;
  private final InstantSource clock;
  private final LogCompactor compactor;
  private final RecentLogBuilder recentLogs;
  private final FileOperations operations;
  private final InventoryCheck inventoryCheck;

  /**
   * Creates a maintainer whose operations each buffer output files in up to a quarter of the heap.
   */
  public BackupMaintainer(MaintenanceConfig config, SortResources resources) {
    this(config, resources, Runtime.getRuntime().maxMemory() / 4, InstantSource.system());
  }

  BackupMaintainer(
      MaintenanceConfig config,
      SortResources resources,
      long fileBufferBytes,
      InstantSource clock) {
    this(config, new StoredFileOperations(resources, fileBufferBytes), clock);
  }

  public BackupMaintainer(
      MaintenanceConfig config, FileOperations operations, InstantSource clock) {
    this.config = config;
    this.clock = clock;
    this.operations = operations;
    inventoryCheck = new InventoryCheck(config.compactionInterval());
    compactor = new LogCompactor(operations, config.compactionInterval());
    recentLogs = new RecentLogBuilder(operations, config.compactionInterval());
  }

  public LogRebuilder createLogRebuilder() {
    return new LogRebuilder(operations);
  }

  /** Compacts the log up to the checkpoint of {@code backup}. */
  public Backup compactLog(Backup backup) {
    return compactLog(backup, backup.getCheckpointTs());
  }

  Backup compactLog(Backup backup, long untilTs) {
    return compactor.compactLog(backup, untilTs);
  }

  /**
   * Adds one of the {@link RecentLogs} if it is due, and returns whether it was. The compactor
   * {@code name} shares that work with the live compactors {@code peerNames}.
   */
  public boolean tryAddRecentLog(Backup backup, String name, Set<String> peerNames) {
    return recentLogs.tryAddLog(backup, name, peerNames);
  }

  /** Adds a snapshot at the compacted time, unless there is one. */
  public Backup addSnapshot(Backup backup) {
    return addSnapshot(backup, backup.getCompactedTs());
  }

  Backup addSnapshot(Backup backup, long snapshotTs) {
    return SnapshotBuilder.addSnapshot(backup, snapshotTs, operations);
  }

  public TruncationPlan planTruncation(Backup backup, long beforeTs) {
    return planTruncation(backup, beforeTs, Optional.empty());
  }

  /**
   * Describes the truncation of the times before {@code beforeTs}. It only reads.
   *
   * @param assumedRetention the operator's statement, for an encrypted backup whose keyset
   *     authenticates no retention
   * @throws InvalidInputException if it would pass the checkpoint or cut into the task's retention
   */
  public TruncationPlan planTruncation(
      Backup backup, long beforeTs, Optional<Duration> assumedRetention) {
    long earliestTs = Math.max(beforeTs, backup.getEarliestTs());
    backup.checkTimestamp(earliestTs);
    if (beforeTs > backup.getEarliestTs()) {
      checkRetention(backup, beforeTs, assumedRetention, "this machine's clock", clock);
    }
    WindowTransitions.checkUnpinned(backup.window().getPinsList(), beforeTs);
    boolean buildsSnapshot =
        beforeTs == earliestTs && beforeTs > WindowTransitions.getNewestSnapshotTs(backup.window());
    long baseTs = buildsSnapshot ? earliestTs : backup.findSnapshot(earliestTs).getSnapshotTs();
    long retiredCount =
        backup.window().getSnapshotsList().stream()
            .filter(snapshot -> snapshot.getSnapshotTs() < baseTs)
            .count();
    return new TruncationPlan(earliestTs, buildsSnapshot, (int) retiredCount, baseTs);
  }

  public Backup truncateWindow(Backup backup, long beforeTs) {
    return truncateWindow(backup, beforeTs, Optional.empty());
  }

  /**
   * Carries out {@link #planTruncation}, if the storage's clock agrees that the retention allows
   * it. {@link #collectGarbage} later deletes what it retires.
   */
  public Backup truncateWindow(Backup opened, long beforeTs, Optional<Duration> assumedRetention) {
    Backup backup = BackupWrites.authenticateWindow(opened);
    TruncationPlan plan = planTruncation(backup, beforeTs, assumedRetention);
    WindowTransitions.checkUnpinned(
        Pins.listNeededPins(backup.store(), backup.layout(), backup.encryption()), beforeTs);
    boolean expiresHistory = beforeTs > backup.getEarliestTs();
    if (expiresHistory) {
      checkRetention(
          backup,
          beforeTs,
          assumedRetention,
          "the storage's clock",
          () -> StorageClock.readTime(backup));
    }
    if (plan.buildsSnapshot()) {
      var _ = addSnapshot(compactor.compactLog(backup, beforeTs), beforeTs);
    }
    Backup result = raiseEarliestTs(backup, expiresHistory ? beforeTs : Long.MIN_VALUE);
    // A snapshot can take hours, and 'task update' may have changed the retention meanwhile.
    return result.getEarliestTs() < plan.earliestTs()
            && !hasSameRetention(backup, result.checkpoint())
        ? truncateWindow(result, beforeTs, assumedRetention)
        : result;
  }

  /** Retires abandoned uploads, and deletes surplus objects and those past their grace period. */
  @CanIgnoreReturnValue
  public Usage collectGarbage(Backup backup) {
    Usage retired =
        deleteExpiredObjects(startGracePeriods(retireAbandonedDirectories(backup)), _ -> true);
    Pins.releasePin(backup.store(), backup.checkpoint().task(), backup.encryption());
    return retired.plus(deleteSurplusObjects(BackupWrites.reopenBackup(backup), Long.MIN_VALUE));
  }

  /** Throws, without changing anything, unless this process may delete objects of the backup. */
  public static void checkDeleteAccess(Backup backup) {
    backup.store().deleteObjects(List.of(backup.layout().generateProbeName()));
  }

  /** Adds one compacted log, normally of one compaction interval. */
  Backup compactNextSpan(Backup backup) {
    return compactor.compactNextSpan(backup);
  }

  /**
   * Expires the times before {@code earliestTs}, which the retention must permit. Changes nothing
   * if the stored retention is no longer that of {@code backup}.
   */
  static Backup raiseEarliestTs(Backup backup, long earliestTs) {
    return BackupWrites.updateWindow(
        backup,
        window -> {
          Window next = WindowTransitions.raiseEarliestTs(window, earliestTs);
          // No write is conditional on both objects, so this read directly precedes the write.
          return next.equals(window)
                  || hasSameRetention(
                      backup, new BackupCatalog(backup.store()).readCheckpoint(backup.layout()))
              ? next
              : window;
        });
  }

  private static boolean hasSameRetention(Backup backup, Checkpoint checkpoint) {
    return backup.checkpoint().task().retention().equals(checkpoint.task().retention());
  }

  /**
   * Retires the snapshots that {@code policy} finds redundant. Readers stop using them at once, so
   * it first reads every byte of what then serves their times.
   */
  Backup thinSnapshots(Backup backup, SnapshotPolicy policy) {
    if (backup.window().getSnapshotsCount() < 3) {
      return backup;
    }
    return WindowSizes.recordSizes(backup, Long.MIN_VALUE)
        .readWithCurrentWindow(
            current -> {
              List<SnapshotEntry> redundant = policy.listRedundantSnapshots(current.window());
              if (redundant.isEmpty()) {
                return current;
              }
              UnaryOperator<Window> transition =
                  window ->
                      WindowTransitions.thinSnapshots(
                          window, policy::listRedundantSnapshots, redundant);
              var check =
                  new ReplacementCheck(
                      current.withWindow(transition.apply(current.window())), operations);
              redundant.forEach(snapshot -> check.checkState(snapshot.getSnapshotTs()));
              return BackupWrites.updateWindow(current, transition);
            });
  }

  /** Retires the logs and snapshots that a concurrent or interrupted run has left behind. */
  static Backup retireAbandonedDirectories(Backup backup) {
    return backup.readWithCurrentWindow(
        current -> {
          List<StoredDirectory> directories = StoredDirectory.listDirectories(current);
          Set<String> names = Set.copyOf(Lists.transform(directories, StoredDirectory::name));
          for (String name : StoredDirectory.listNamedDirectories(current.window())) {
            if (!names.contains(name)) {
              throw new DamagedObjectException(name, "is missing");
            }
          }
          List<StoredDirectory> candidates =
              WindowTransitions.listAbandonedDirectories(current.window(), directories);
          candidates.forEach(directory -> current.store().deleteTemporaryFiles(directory.name()));
          List<StoredDirectory> abandoned =
              StoredDirectory.selectNonEmpty(current.store(), candidates);
          return BackupWrites.updateWindow(
              current, window -> WindowTransitions.retireAbandonedDirectories(window, abandoned));
        });
  }

  Backup startGracePeriods(Backup backup) {
    return BackupWrites.updateWindow(
        backup, window -> WindowTransitions.startGracePeriods(window, clock.instant()));
  }

  List<Retirement> listExpiredRetirements(Backup backup) {
    return WindowTransitions.listExpiredRetirements(
        backup.window(), clock.instant(), config.gracePeriod());
  }

  /**
   * Deletes the objects of the expired retirements that {@code isSelected} accepts. A retirement
   * stays in the window until its objects are gone, so an interrupted run resumes.
   */
  @CanIgnoreReturnValue
  Usage deleteExpiredObjects(Backup backup, Predicate<Retirement> isSelected) {
    // A concurrent run may delete a manifest that this one reads.
    return backup.readWithCurrentWindow(
        opened -> {
          Backup current = BackupWrites.authenticateWindow(opened);
          List<Retirement> expired =
              listExpiredRetirements(current).stream().filter(isSelected).toList();
          Usage deleted =
              new ObjectGarbageCollector(current, operations).deleteRetiredObjects(expired);
          var _ =
              BackupWrites.updateWindow(
                  current,
                  window -> WindowTransitions.removeRetirements(window, Set.copyOf(expired)));
          return deleted;
        });
  }

  /** Checks each snapshot from {@code fromTs} on, and deletes the objects that it does not use. */
  @CanIgnoreReturnValue
  Usage deleteSurplusObjects(Backup backup, long fromTs) {
    return backup.readWithCurrentWindow(
        opened -> {
          Backup current = BackupWrites.authenticateWindow(opened);
          return Usage.sumAll(
              current.window().getSnapshotsList().stream()
                  .filter(snapshot -> snapshot.getSnapshotTs() >= fromTs)
                  .map(new ObjectGarbageCollector(current, operations)::deleteSurplusObjects));
        });
  }

  private void checkRetention(
      Backup backup,
      long beforeTs,
      Optional<Duration> assumedRetention,
      String clockName,
      InstantSource referenceClock) {
    Optional<Duration> retention = readRetention(backup, assumedRetention);
    if (retention.isEmpty()) {
      return;
    }
    Instant now = referenceClock.instant();
    if (Duration.between(Timestamps.toInstant(beforeTs), now).compareTo(retention.get()) < 0) {
      throw new InvalidInputException(
          describeRetention(
              backup, beforeTs, retention.get(), clockName, now.minus(retention.get())));
    }
    checkRetentionByLog(backup, beforeTs, retention.get());
  }

  /** All clocks can jump together, and a relative {@code beforeTs} then jumps with them. */
  private void checkRetentionByLog(Backup backup, long beforeTs, Duration retention) {
    boolean isRemoved = backup.checkpoint().getState() == CheckpointState.REMOVED;
    // A removed task cannot shorten its retention, and no wrong clock yields its exact checkpoint.
    if (isRemoved && beforeTs == backup.getCheckpointTs()) {
      return;
    }
    long limitTs =
        Math.max(
            backup.getEarliestTs(),
            new RetentionLimit(retention, config.compactionInterval()).countFromCheckpoint(backup));
    if (beforeTs > limitTs) {
      throw new InvalidInputException(
          describeRetention(
                  backup,
                  beforeTs,
                  retention,
                  "the length of its log",
                  Timestamps.toInstant(limitTs))
              + ". Outages, clock jumps and a long uncompacted log do not count; run 'backup compact', or "
              + (isRemoved
                  ? "keep only the final state with --before " + backup.getCheckpointTs()
                  : "shorten the retention with 'task update'"));
    }
  }

  /** Returns the longer of the cleartext retention and the one that the keyset authenticates. */
  private static Optional<Duration> readRetention(
      Backup backup, Optional<Duration> assumedRetention) {
    Optional<Duration> stated = backup.checkpoint().task().retention();
    Optional<Long> authenticatedMillis = Retentions.findAuthenticatedMillis(backup);
    if (authenticatedMillis.isEmpty()
        && backup.encryption().isEnabled()
        && assumedRetention.isEmpty()) {
      throw new InvalidInputException(
          "cannot truncate: the keyset authenticates no retention of incarnation %s, because the backup was moved, its window was repaired or edited, or a release before 0.6.0 wrote it. The cleartext checkpoint states %s; state the true one with --retention, which is 0s for none"
              .formatted(
                  backup.layout().incarnation(),
                  stated.map(Durations::formatDuration).orElse("no retention")));
    }
    return Stream.of(
            stated,
            authenticatedMillis.flatMap(WindowContents::toRetention),
            assumedRetention.filter(Duration::isPositive))
        .flatMap(Optional::stream)
        .max(Comparator.naturalOrder());
  }

  private static String describeRetention(
      Backup backup, long beforeTs, Duration retention, String timeSource, Instant limitTime) {
    return "cannot truncate before %s: task '%s' has a retention of %s, which by %s keeps every time since %s"
        .formatted(
            Timestamps.format(beforeTs),
            backup.layout().task(),
            Durations.formatDuration(retention),
            timeSource,
            limitTime);
  }

  InventoryCheck getInventoryCheck() {
    return inventoryCheck;
  }
}
