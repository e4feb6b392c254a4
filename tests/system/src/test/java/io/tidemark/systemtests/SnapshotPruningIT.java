package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.testkit.bench.BackupHarness;
import io.tidemark.testkit.bench.RunningLoad;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LoadProfile;
import io.tidemark.testkit.workload.StressOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A compactor thins the snapshots of a running task, whose times must still match the history. */
class SnapshotPruningIT {
  private static final long SEED = 1;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void timeOfADeletedSnapshotMatchesTheHistory() throws Exception {
    var options =
        new ClusterOptions()
            .setLightweight(true)
            .setNodeCount(3)
            .setRegionCount(12)
            .setProcessCount(ProcessRole.METADATA, 1)
            .setProcessCount(ProcessRole.PLACEMENT, 1)
            .setProcessCount(ProcessRole.COORDINATOR, 1)
            .addConfigOverrides(
                Map.of("maintenance.compaction_interval", "20s", "maintenance.grace_period", "1s"));
    try (var harness = new BackupHarness(directory, options, null)) {
      harness.getSource().startCluster();
      harness.fillRegions(16 << 20);
      harness.startTask(Duration.ofMillis(500));
      var profile = new LoadProfile(200, Duration.ofSeconds(1), Duration.ofMinutes(20), 1);
      List<Long> snapshotTimes = new ArrayList<>();
      try (var _ =
          new RunningLoad(
              harness,
              new LedgerOptions(profile, SEED, 1, StressOptions.NONE),
              new ChurnOptions(60, profile.getTotalDuration(), SEED))) {
        snapshotTimes.add(addSnapshot(harness));
        snapshotTimes.add(addSnapshot(harness));
      }
      long thinnedTs = snapshotTimes.getFirst();
      String thinnedDirectory = harness.getLayout().getSnapshotDirectory(thinnedTs);

      await()
          .atMost(TIMEOUT)
          .until(() -> harness.getStorage().listObjects(thinnedDirectory).findAny().isEmpty());

      Backup backup = openBackup(harness);
      assertThat(backup.window().getSnapshotsList())
          .map(SnapshotEntry::getSnapshotTs)
          .containsExactly(backup.checkpoint().task().startTs(), snapshotTimes.getLast());
      for (ExpectedState expected :
          harness.computeExpectedStates(
              List.of(thinnedTs, snapshotTimes.getLast() - 1, snapshotTimes.getLast()))) {
        assertThat(harness.readBackupChecksum(expected.timestamp()))
            .as("state at %d", expected.timestamp())
            .matches(expected::matchesChecksum);
      }
    }
  }

  /** Builds a snapshot as an operator would, and returns its time. */
  private static long addSnapshot(BackupHarness harness) {
    harness.waitForCheckpoint();
    Cli.forCluster(harness.getSource())
        .run(
            "backup",
            "compact",
            "--snapshot",
            "--storage=" + harness.getSource().getStorageUrl(),
            "--task=" + BackupHarness.TASK_NAME)
        .assertSuccess();
    return openBackup(harness).window().getSnapshotsList().getLast().getSnapshotTs();
  }

  private static Backup openBackup(BackupHarness harness) {
    return Backup.open(harness.getStorage(), harness.getLayout(), Encryption.NONE);
  }
}
