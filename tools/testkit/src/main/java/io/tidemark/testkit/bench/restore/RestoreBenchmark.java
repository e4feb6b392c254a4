package io.tidemark.testkit.bench.restore;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testkit.bench.BackupHarness;
import io.tidemark.testkit.bench.RunningLoad;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.LedgerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Measures a restore, of a backup that it makes first or of an existing one.
 *
 * @param targetOptions describe the new local target
 * @param targetDirectory instead, the directory of a running cluster, which may span machines
 */
public record RestoreBenchmark(
    ClusterOptions targetOptions, @Nullable Path targetDirectory, Consumer<String> progress) {

  /** Backs up the ledger workload of a new cluster, destroys that, and restores the checkpoint. */
  public RestoreFigures runWithNewBackup(
      Path directory,
      ClusterOptions source,
      LedgerOptions ledger,
      @Nullable ChurnOptions churn,
      @Nullable Path keysetFile)
      throws IOException, InterruptedException {
    try (var harness = new BackupHarness(directory, source, keysetFile)) {
      progress.accept("Starting the source cluster in " + directory);
      harness.getSource().startCluster();
      harness.startTask(Duration.ofSeconds(2));
      progress.accept("Running payments");
      try (var load = new RunningLoad(harness, ledger, churn)) {
        progress.accept(load.awaitLedger().formatSummary());
      }
      long checkpointTs = harness.waitForCheckpoint();
      harness.destroySource();
      ExpectedState expected = harness.computeExpectedStates(List.of(checkpointTs)).getFirst();
      var location =
          new BackupLocation(harness.getSource().getStorageUrl(), harness.getLayout(), keysetFile);
      targetOptions.addEnvironment(harness.getSource().getEnvironment());
      return runWithBackup(
          directory,
          harness.getStorage(),
          new RestoreRequest(location, new RecoveryTarget.At(checkpointTs), KeyRanges.ALL),
          expected::matchesChecksum);
    }
  }

  /** Restores an existing backup, and checks the target's checksum with {@code isExpected}. */
  public RestoreFigures runWithBackup(
      Path directory,
      ObjectStore store,
      RestoreRequest request,
      Predicate<StateChecksum> isExpected)
      throws InterruptedException {
    if (targetDirectory != null) {
      // Not closed, which would kill the operator's processes.
      return new RestoreMeasurement(LocalCluster.open(targetDirectory))
          .measureRestore(store, request, isExpected);
    }
    try (var target =
        LocalCluster.create(directory.resolve("target"), targetOptions.setObjectStore(false))) {
      progress.accept("Starting the target cluster");
      target.startCluster();
      progress.accept("Restoring");
      return new RestoreMeasurement(target).measureRestore(store, request, isExpected);
    }
  }
}
