package io.tidemark.testkit.bench.compact;

import com.google.common.base.Stopwatch;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.testkit.restore.LedgerBackupGenerator;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Maintains a generated backup in this process, and checks its state after each step. */
public record CompactionBenchmark(
    LedgerBackupGenerator generator,
    Duration compactionInterval,
    SortResources resources,
    Consumer<String> progress) {
  /** A rolling snapshot of the target deployment merges 40 TB of snapshot with 7 TB of log. */
  private static final double LOG_FRACTION = 7.0 / 47;

  /** The wall time and this process's CPU time of one step. */
  public record Timing(double elapsedSeconds, double cpuSeconds) {}

  /**
   * The outcome. The object counts cover the whole incarnation, around compaction and collection.
   *
   * @param sustainedRecordsPerSecond the rate of compaction and garbage collection in sequence
   * @param snapshotBytesPerSecond the keys and values of the rolling snapshot, over its build time
   */
  public record Result(
      long recordCount,
      long compactedRecordsPerSecond,
      long sustainedRecordsPerSecond,
      long snapshotBytesPerSecond,
      long initialObjectCount,
      long finalObjectCount,
      Timing compaction,
      Timing garbageCollection,
      Timing snapshot,
      boolean restoreExact) {}

  /** Runs the benchmark on a new task in {@code store}, and deletes that afterward. */
  public Result runBenchmark(ObjectStore store) {
    var task = new TaskName("bench-compact-" + UUID.randomUUID());
    try {
      progress.accept("Writing the log");
      return maintainBackup(store, generator.generateBackup(store, task));
    } finally {
      store.deleteObjects(store.listObjects(task + "/").map(ObjectSummary::name).toList());
    }
  }

  private Result maintainBackup(ObjectStore store, LedgerBackupGenerator.Result input) {
    Supplier<Backup> backup = () -> Backup.open(store, input.layout(), Encryption.NONE);
    var maintainer =
        new BackupMaintainer(
            new MaintenanceConfig(
                compactionInterval,
                MaintenanceConfig.loadDefaults().snapshotInterval(),
                /* gracePeriod= */ Duration.ZERO),
            resources);
    long initialObjectCount = countObjects(backup.get());
    Timing compaction = measureStep("Compacting", () -> maintainer.compactLog(backup.get()));
    Timing collection =
        measureStep("Deleting segments", () -> maintainer.collectGarbage(backup.get()));
    long finalObjectCount = countObjects(backup.get());
    StateChecksum compactedState = computeChecksum(backup.get());

    progress.accept("Truncating");
    long logLength = input.checkpointTs() - backup.get().getEarliestTs();
    maintainer.collectGarbage(
        maintainer.truncateWindow(
            backup.get(), input.checkpointTs() - Math.round(LOG_FRACTION * (double) logLength)));
    Timing snapshot =
        measureStep("Building a snapshot", () -> maintainer.addSnapshot(backup.get()));
    return new Result(
        input.recordCount(),
        computeRate(input.recordCount(), compaction.elapsedSeconds()),
        computeRate(input.recordCount(), compaction.elapsedSeconds() + collection.elapsedSeconds()),
        computeRate(sumSnapshotBytes(backup.get()), snapshot.elapsedSeconds()),
        initialObjectCount,
        finalObjectCount,
        compaction,
        collection,
        snapshot,
        compactedState.equals(input.checksum())
            && computeChecksum(backup.get()).equals(input.checksum()));
  }

  private Timing measureStep(String description, Runnable step) {
    progress.accept(description);
    Duration initialCpuTime = readCpuTime();
    var stopwatch = Stopwatch.createStarted();
    step.run();
    return new Timing(
        stopwatch.elapsed().toMillis() / 1000.0,
        readCpuTime().minus(initialCpuTime).toMillis() / 1000.0);
  }

  private StateChecksum computeChecksum(Backup backup) {
    return new BackupReader(backup, resources)
        .computeChecksum(backup.getCheckpointTs(), KeyRanges.ALL);
  }

  private static long computeRate(long count, double seconds) {
    return Math.round((double) count / seconds);
  }

  private static long sumSnapshotBytes(Backup backup) {
    return backup
        .readSnapshotManifest(backup.findSnapshot(backup.getCheckpointTs()))
        .sumLogicalBytes(KeyRanges.ALL);
  }

  private static long countObjects(Backup backup) {
    return backup.store().listObjects(backup.layout().getRootDirectory()).count();
  }

  private static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
