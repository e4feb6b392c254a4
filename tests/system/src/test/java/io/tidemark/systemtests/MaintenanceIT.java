package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.tidemark.archive.audit.AuditEntry;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.catalog.Backup;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.testkit.bench.BackupHarness;
import io.tidemark.testkit.bench.RunningLoad;
import io.tidemark.testkit.fault.FaultCluster;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LoadProfile;
import io.tidemark.testkit.workload.StressOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compacts and truncates an encrypted backup under load and faults, then compares it with the
 * history.
 */
class MaintenanceIT {
  private static final long SEED = 1;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private BackupHarness harness;
  private FaultCluster proxies;

  @BeforeEach
  void startCluster() {
    Keysets.createKeyset(getKeysetFile());
    harness =
        new BackupHarness(
            directory,
            new ClusterOptions()
                .setLightweight(true)
                .setNodeCount(3)
                .setRegionCount(60)
                .setProcessCount(ProcessRole.COMPACTOR, 2)
                .setProcessCount(ProcessRole.METADATA, 1)
                .setProcessCount(ProcessRole.PLACEMENT, 1)
                .setProcessCount(ProcessRole.COORDINATOR, 1)
                .addConfigOverrides(
                    Map.of(
                        "maintenance.compaction_interval",
                        "2s",
                        "maintenance.snapshot_interval",
                        "6s",
                        "maintenance.grace_period",
                        "1s")),
            getKeysetFile());
    proxies = FaultCluster.attachProxies(harness.getSource());
    harness.getSource().startCluster();
    harness.startTask(Duration.ofMillis(500));
  }

  @AfterEach
  void stopCluster() throws IOException {
    harness.close();
    proxies.close();
  }

  @Test
  void everyTimeInTheWindowStaysExact() throws Exception {
    LocalCluster cluster = harness.getSource();
    String compactor = "compactor-1";
    injectStorageFaults();
    var profile = new LoadProfile(400, Duration.ofSeconds(2), Duration.ofMinutes(20), 1);
    try (var _ =
        new RunningLoad(
            harness,
            new LedgerOptions(profile, SEED, 1, StressOptions.NONE),
            new ChurnOptions(300, profile.getTotalDuration(), SEED))) {
      awaitNewSnapshot();
      long firstSnapshotTs = openBackup().window().getSnapshots(1).getSnapshotTs();
      cluster.killProcess("node-1");
      cluster.startProcess("node-1");

      cluster.pauseProcess(compactor);
      runBackupCommand("compact", "--snapshot", "--grace-period=0s").assertSuccess();
      cluster.resumeProcess(compactor);
      awaitNewSnapshot();

      cluster.killProcess(compactor);
      cluster.startProcess(compactor);
      killTruncationAtItsCommit(firstSnapshotTs);
      awaitNewSnapshot();
    }
    harness.waitForCheckpoint();
    cluster.killProcess(compactor);
    cluster.killProcess("compactor-2");
    assertWindowMatchesHistory();

    long earliestTs = openBackup().getEarliestTs();
    long beforeTs = (earliestTs + openBackup().getCheckpointTs()) / 2;
    assertThat(
            runBackupCommand("truncate", "--before=" + beforeTs)
                .readJson()
                .get("dry_run")
                .asBoolean())
        .isTrue();
    assertThat(openBackup().getEarliestTs()).isEqualTo(earliestTs);
    runBackupCommand("truncate", "--before=" + beforeTs, "--yes", "--grace-period=0s")
        .assertSuccess();
    assertThat(openBackup().getEarliestTs()).isEqualTo(beforeTs);
    assertThat(
            harness.getStorage().listObjects(harness.getLayout().getSnapshotDirectory(earliestTs)))
        .isEmpty();

    // A new owner must not need the base snapshot, which is gone.
    cluster.killProcess("coordinator-1");
    cluster.startProcess("coordinator-1");
    long checkpointTs = harness.waitForCheckpoint();
    harness.destroySource();
    assertWindowMatchesHistory();
    ExpectedState expected =
        harness.computeExpectedStates(List.of((beforeTs + checkpointTs) / 2)).getFirst();
    assertThat(
            harness.restoreIntoNewCluster(
                new ClusterOptions().setLightweight(true).setNodeCount(3), expected.timestamp()))
        .matches(expected::matchesChecksum);
  }

  @Test
  void compactorDeletesTheRetiredObjectsOfARemovedTask() {
    ClusterConfig config = harness.getSource().loadConfig();
    try (var tasks = TaskAdminClient.connect(config);
        var metadata = MetadataClient.connect(config)) {
      await()
          .atMost(TIMEOUT)
          .until(() -> !TaskRegistry.of(metadata).getMaintainedTasks().readValues().isEmpty());
      harness.getSource().stopProcess("compactor-1");
      harness.getSource().stopProcess("compactor-2");
      harness.waitForCheckpoint();
      tasks.removeTask(BackupHarness.TASK_NAME, TIMEOUT);
      runBackupCommand("compact").assertSuccess();
      assertThat(openBackup().window().getRetirementsList()).isNotEmpty();
      long segmentCount = countSegments();

      harness.getSource().startProcess("compactor-1");

      await()
          .atMost(TIMEOUT)
          .until(() -> TaskRegistry.of(metadata).getMaintainedTasks().readValues().isEmpty());
      assertThat(openBackup().window().getRetirementsList()).isEmpty();
      assertThat(countSegments()).isLessThan(segmentCount);
      runBackupCommand("verify").assertSuccess();
    }
  }

  private long countSegments() {
    return harness.getStorage().listObjects(harness.getLayout().getLogDirectory()).count();
  }

  /** Its window update reaches storage only after a second truncation has finished. */
  private void killTruncationAtItsCommit(long beforeTs) {
    var isCommitting = new AtomicBoolean();
    var release = new CountDownLatch(1);
    proxies
        .storage()
        .addRule(
            request -> {
              if (request.source().equals("truncate")
                  && request.headers().containsKey("If-Match")) {
                isCommitting.set(true);
                return Optional.of(new StorageFault.Hold(release));
              }
              return Optional.empty();
            });
    Process killed =
        Cli.forCluster(harness.getSource())
            .withEnvironment(Map.of("AWS_ENDPOINT_URL", proxies.storage().openEndpoint("truncate")))
            .start(listArguments("truncate", "--before=" + beforeTs, "--yes"));
    try {
      await().atMost(TIMEOUT).untilTrue(isCommitting);
    } finally {
      killed.destroyForcibly();
    }
    assertThat(new AuditLog(harness.getStorage(), harness.getLayout()).listEntries())
        .extracting(AuditEntry::command)
        .contains("backup truncate");
    runBackupCommand("truncate", "--before=" + (beforeTs + 1), "--yes", "--grace-period=0s")
        .assertSuccess();
    release.countDown();
  }

  private void injectStorageFaults() {
    var random = new Random(SEED);
    List<StorageFault> faults =
        List.of(
            StorageFault.Reject.SLOW_DOWN,
            new StorageFault.LoseReply(),
            new StorageFault.ApplyLate(Duration.ofSeconds(5)));
    proxies
        .storage()
        .addRule(
            request ->
                request.source().startsWith("compactor")
                        && request.isWrite()
                        && random.nextInt(5) == 0
                    ? Optional.of(faults.get(random.nextInt(faults.size())))
                    : Optional.empty());
    proxies
        .storage()
        .addRule(
            request ->
                request.isList() ? Optional.of(new StorageFault.ShortPage(7)) : Optional.empty());
  }

  private void awaitNewSnapshot() {
    long checkpointTs = harness.waitForCheckpoint();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                openBackup().window().getSnapshotsList().getLast().getSnapshotTs() > checkpointTs);
  }

  private void assertWindowMatchesHistory() throws IOException {
    runBackupCommand("verify").assertSuccess();
    Backup backup = openBackup();
    List<Long> timestamps = Lists.newArrayList(backup.getEarliestTs(), backup.getCheckpointTs());
    new Random(SEED)
        .longs(10, backup.getEarliestTs(), backup.getCheckpointTs())
        .forEach(timestamps::add);
    for (ExpectedState expected : harness.computeExpectedStates(timestamps)) {
      assertThat(harness.readBackupChecksum(expected.timestamp()))
          .as("state at %d", expected.timestamp())
          .matches(expected::matchesChecksum);
    }
  }

  private CliResult runBackupCommand(String subcommand, String... options) {
    return Cli.forCluster(harness.getSource()).run(listArguments(subcommand, options));
  }

  private String[] listArguments(String subcommand, String... options) {
    List<String> arguments =
        Lists.newArrayList(
            "backup",
            subcommand,
            "--json",
            "--storage=" + harness.getSource().getStorageUrl(),
            "--task=" + BackupHarness.TASK_NAME,
            "--encryption-keyset=" + getKeysetFile());
    Collections.addAll(arguments, options);
    return arguments.toArray(String[]::new);
  }

  private Backup openBackup() {
    return Backup.open(harness.getStorage(), harness.getLayout(), Encryption.load(getKeysetFile()));
  }

  private Path getKeysetFile() {
    return directory.resolve("keyset.json");
  }
}
