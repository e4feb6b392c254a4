package io.tidemark.testkit.bench.retention;

import static com.google.common.base.Preconditions.checkState;

import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupUsage;
import io.tidemark.catalog.Usage;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.compactor.FileOperations;
import io.tidemark.compactor.MaintenanceSchedule;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.runtime.concurrent.ThreadPool;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.testkit.restore.SyntheticBackupWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One run of a {@link RetentionSimulation}, with the threads of a compactor. */
final class SimulatedCompactor {
  private static final long START_TS = Timestamps.fromInstant(TickClock.START_TIME);
  private static final int THREAD_COUNT = 4;

  // The list prices of S3 Standard in us-east-1, between 50 and 500 TB.
  private static final double DOLLARS_PER_BYTE_MONTH = 0.022 / (1 << 30);
  private static final double DOLLARS_PER_WRITE = 0.005 / 1000;
  private static final double DOLLARS_PER_READ = 0.0004 / 1000;

  private final RetentionSimulation simulation;
  private final Consumer<String> progress;
  private final MaintenanceConfig config = MaintenanceConfig.loadDefaults();
  private final TickClock clock;
  private final VirtualObjectStore store;
  private final VirtualFileOperations operations;
  private final SyntheticBackupWriter writer;
  private long checkpointTs = START_TS;

  private final LongSummaryStatistics storedBytes = new LongSummaryStatistics();
  private final LongSummaryStatistics objectCounts = new LongSummaryStatistics();
  private final IntSummaryStatistics snapshotCounts = new IntSummaryStatistics();
  private final DoubleSummaryStatistics latestReadRatios = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics readRatios = new DoubleSummaryStatistics();
  private final LongSummaryStatistics windowMillis = new LongSummaryStatistics();

  /** The values of {@link #listCounters} at the last tick. */
  private List<Long> counts = List.of();

  SimulatedCompactor(RetentionSimulation simulation, Consumer<String> progress) {
    this.simulation = simulation;
    this.progress = progress;
    clock = new TickClock(THREAD_COUNT, simulation.duration(), this::recordTick);
    store = new VirtualObjectStore(clock);
    operations = new VirtualFileOperations(simulation, store, clock);
    writer =
        new SyntheticBackupWriter(
            store, new TaskName("payments"), START_TS, List.of(RegionSet.of(KeyRange.ALL)));
  }

  RetentionSimulation.Result runUntilEnd() {
    operations.writeBaseSnapshot(writer.getLayout(), START_TS);
    writer.writeCheckpoint(START_TS, Optional.of(simulation.retention()));
    MaintenanceSchedule schedule = createSchedule(operations);
    MaintenanceSchedule deletion = createSchedule(operations.withTimedChecks());
    MaintenanceSchedule pruning = createSchedule(operations.withTimedChecks());
    List<Runnable> steps =
        List.of(
            () -> writeAndCompactLog(schedule),
            () -> {
              var _ = schedule.runSnapshotStep(openBackup());
            },
            () -> {
              var _ = deletion.runDirectoryDeletionStep(openBackup());
            },
            () -> {
              var _ = pruning.runSnapshotPruningStep(openBackup());
            });
    try (var pool = new ThreadPool("simulate-compactor", THREAD_COUNT)) {
      pool.mapAll(
          steps,
          step -> {
            clock.repeatUntilStopped(step);
            return step;
          });
    }
    return checkFinalBackup(openBackup());
  }

  private MaintenanceSchedule createSchedule(FileOperations fileOperations) {
    return new MaintenanceSchedule(
        new BackupMaintainer(config, fileOperations, clock), config, clock);
  }

  private void writeAndCompactLog(MaintenanceSchedule schedule) {
    while (checkpointTs < Timestamps.fromInstant(clock.instant())) {
      checkpointTs = Timestamps.plus(checkpointTs, config.compactionInterval());
      writer.writeSegment(0, Stream.empty(), checkpointTs);
    }
    writer.writeCheckpoint(checkpointTs, Optional.of(simulation.retention()));
    Backup backup = openBackup();
    while (schedule.isCompactionDue(backup)) {
      backup = schedule.runLogStep(backup);
    }
    var _ = schedule.runSegmentDeletionStep(backup);
  }

  private void recordTick() {
    Backup backup = openBackup();
    Usage usage = store.getUsage();
    Duration elapsed = Duration.between(TickClock.START_TIME, clock.instant());
    if (elapsed.toHours() % 120 == 0) {
      progress.accept(
          "Day %d: %,d bytes in %,d objects, %d snapshots"
              .formatted(
                  elapsed.toDays(),
                  usage.storedBytes(),
                  usage.objectCount(),
                  backup.window().getSnapshotsCount()));
    }
    latestReadRatios.accept(computeReadRatio(backup, checkpointTs));
    readRatios.accept(computeReadRatio(backup, findWorstTs(backup)));
    if (elapsed.compareTo(simulation.retention()) <= 0) {
      listCounters().forEach(LongAdder::reset);
      return;
    }
    storedBytes.accept(usage.storedBytes());
    objectCounts.accept(usage.objectCount());
    snapshotCounts.accept(backup.window().getSnapshotsCount());
    windowMillis.accept(Timestamps.toMillis(checkpointTs - backup.getEarliestTs()));
    counts = listCounters().stream().map(LongAdder::sum).toList();
  }

  private List<LongAdder> listCounters() {
    return List.of(
        operations.writtenBytes, operations.readBytes, store.writeRequests, store.readRequests);
  }

  /** Uses the write rate and the times in the window, and not the sizes that the policy uses. */
  private double computeReadRatio(Backup backup, long timestamp) {
    long snapshotTs = backup.findSnapshot(timestamp).getSnapshotTs();
    return 1
        + (double) simulation.getLogBytes(snapshotTs, timestamp)
            / (double) simulation.getSnapshotBytes();
  }

  private long findWorstTs(Backup backup) {
    return Stream.concat(
            backup.window().getSnapshotsList().stream()
                .skip(1)
                .map(SnapshotEntry::getSnapshotTs)
                .map(snapshotTs -> snapshotTs - 1),
            Stream.of(backup.getCompactedTs()))
        .max(Comparator.comparingDouble(timestamp -> computeReadRatio(backup, timestamp)))
        .orElseThrow();
  }

  private RetentionSimulation.Result checkFinalBackup(Backup backup) {
    progress.accept("Listing the backup");
    Usage listed = BackupUsage.measureUsage(store, backup.layout()).total();
    checkState(listed.equals(store.getUsage()), "listed %s; expected %s", listed, store.getUsage());
    progress.accept("Verifying its structure");
    listCounters().forEach(LongAdder::reset);
    new BackupVerifier(
            VerificationRequest.FULL.withDepth(VerificationRequest.Depth.STRUCTURE),
            RetentionSimulation.SORT_RESOURCES)
        .verifyBackup(backup);
    long verifyRequests = store.writeRequests.sum() + store.readRequests.sum();
    progress.accept("Planning a restore");
    long plannedBytes = VirtualFileScanner.measureRestore(backup, findWorstTs(backup));
    long ticksPerMonth = Duration.ofDays(30).dividedBy(TickClock.TICK);
    List<Long> monthly =
        counts.stream().map(count -> count / storedBytes.getCount() * ticksPerMonth).toList();
    return new RetentionSimulation.Result(
        /* simulated= */ true,
        storedBytes.getMax(),
        Math.round(storedBytes.getAverage()),
        objectCounts.getMax(),
        snapshotCounts.getMax(),
        latestReadRatios.getMax(),
        readRatios.getMax(),
        (double) plannedBytes / (double) simulation.getSnapshotBytes(),
        (double) windowMillis.getMin() / (double) Duration.ofDays(1).toMillis(),
        monthly.get(0),
        monthly.get(1),
        monthly.get(2),
        monthly.get(3),
        Math.round(storedBytes.getAverage() * DOLLARS_PER_BYTE_MONTH),
        Math.round(monthly.get(2) * DOLLARS_PER_WRITE + monthly.get(3) * DOLLARS_PER_READ),
        verifyRequests);
  }

  private Backup openBackup() {
    return Backup.open(store, writer.getLayout(), Encryption.NONE);
  }
}
