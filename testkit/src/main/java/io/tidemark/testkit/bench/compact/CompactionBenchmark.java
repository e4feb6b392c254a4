package io.tidemark.testkit.bench.compact;

import com.google.common.base.Stopwatch;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectSummary;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.maintenance.BackupMaintainer;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Maintains a {@link SyntheticBackup} in this process, and checks its state after each step. */
public record CompactionBenchmark(
    SyntheticBackup input, SortResources resources, Consumer<String> progress) {
  /** The wall time and this process's CPU time of one step. */
  public record Timing(double elapsedSeconds, double cpuSeconds) {}

  /**
   * The outcome. The object counts cover the whole incarnation, around compaction and collection.
   */
  public record Result(
      long recordCount,
      long compactedRecordsPerSecond,
      long initialObjectCount,
      long finalObjectCount,
      Timing compaction,
      Timing garbageCollection,
      Timing snapshot,
      boolean restoreExact) {}

  /** Runs the benchmark on a new incarnation in {@code store}, and deletes that afterward. */
  public Result runBenchmark(ObjectStore store) {
    var layout = new BackupLayout(new TaskName("bench-compact"), IncarnationId.generate());
    try {
      progress.accept("Writing the log");
      StateChecksum expected = input.writeBackup(store, layout);
      return maintainBackup(() -> Backup.open(store, layout, Encryption.NONE), expected);
    } finally {
      store.deleteObjects(
          store.listObjects(layout.getRootDirectory()).map(ObjectSummary::name).toList());
    }
  }

  private Result maintainBackup(Supplier<Backup> backup, StateChecksum expected) {
    var maintainer =
        new BackupMaintainer(
            MaintenanceConfig.loadDefaults().withGracePeriod(Duration.ZERO), resources);
    long initialObjectCount = countObjects(backup.get());
    Timing compaction = measureStep("Compacting", () -> maintainer.compactLog(backup.get()));
    Timing collection =
        measureStep("Deleting segments", () -> maintainer.collectGarbage(backup.get()));
    long finalObjectCount = countObjects(backup.get());
    StateChecksum compactedState = computeChecksum(backup.get());
    Timing snapshot =
        measureStep("Building a snapshot", () -> maintainer.addSnapshot(backup.get()));
    return new Result(
        expected.keyCount(),
        Math.round(expected.keyCount() / compaction.elapsedSeconds()),
        initialObjectCount,
        finalObjectCount,
        compaction,
        collection,
        snapshot,
        compactedState.equals(expected) && computeChecksum(backup.get()).equals(expected));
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

  private static long countObjects(Backup backup) {
    return backup.store().listObjects(backup.layout().getRootDirectory()).count();
  }

  private static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
