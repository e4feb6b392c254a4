package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.RegionLocation;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreListener;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.driver.RestoreResult;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.restore.LedgerBackupGenerator;
import io.tidemark.testkit.workload.LoadProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Interrupts restores at chosen points. Each test restores its own range of one backup. */
class RestoreFaultsIT {
  private static final TaskName TASK = new TaskName("ledger");

  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setNodeCount(4).setRegionCount(1));

  private static ObjectStore storage;
  private static BackupLocation location;
  private static RestoreDriver driver;
  private static TidemarkClient client;

  /** Simulates a crash of the command: the driver does no cleanup for it. */
  private static final class SimulatedCrash extends RuntimeException {}

  @BeforeAll
  static void generateBackup() {
    LocalCluster cluster = fixture.getCluster();
    storage = cluster.openStorage();
    var load = new LoadProfile(100_000, Duration.ZERO, Duration.ofSeconds(24), 1);
    location =
        new BackupLocation(
            cluster.getStorageUrl(),
            new LedgerBackupGenerator(20, 1000, load, 1).generateBackup(storage, TASK).layout(),
            null);
    client = TidemarkClient.connect(cluster.loadConfig());
    driver = new RestoreDriver(cluster.loadConfig());
  }

  @AfterAll
  static void closeClients() {
    driver.close();
    client.close();
    storage.close();
  }

  @Test
  void balancesAndResumesAfterCommandCrashWithPinnedTime() throws IOException {
    KeyRanges ranges = createRanges("a/0", "a/4");
    long timestamp = openBackup().getCheckpointTs() - Timestamps.fromMillis(1500);
    // An abort in another test has made RocksDB delete its links to that test's files.
    List<Path> earlierAttachments = listAttachments();
    crashWhileLoading(ranges, new RecoveryTarget.At(timestamp));
    assertThatThrownBy(() -> client.openSnapshot().computeChecksum(ranges))
        .hasMessageContaining("restore");
    assertThatThrownBy(
            () -> runRestore(ranges, new RecoveryTarget.At(timestamp + 1), RestoreListener.NONE))
        .hasMessageContaining("in progress");
    fixture
        .getCli()
        .run("task", "start", "other", "--storage", location.storageUrl())
        .assertFailure(ExitCode.FAILURE, "in progress");

    assertThatThrownBy(() -> runRestore(ranges, new RecoveryTarget.Latest(), RestoreListener.NONE))
        .hasMessageContainingAll("in progress", "--to " + timestamp, "--abort");

    RestoreResult result =
        runRestore(ranges, new RecoveryTarget.At(timestamp), RestoreListener.NONE);

    assertThat(result.restoredTs()).isEqualTo(timestamp);
    assertExact(result, ranges);
    assertThat(client.getAdmin().listRegions(ranges).stream().map(RegionLocation::group).distinct())
        .hasSize(4);
    // RocksDB may already have compacted any one file. If it copied them, none would have a link.
    assertThat(listAttachments())
        .filteredOn(file -> !earlierAttachments.contains(file))
        .as("files with a link from both the Raft log and RocksDB")
        .anySatisfy(
            file -> assertThat((int) Files.getAttribute(file, "unix:nlink")).isGreaterThan(1));
  }

  private static List<Path> listAttachments() throws IOException {
    try (var files = Files.walk(fixture.getCluster().getDataDirectory("node-1").resolve("raft"))) {
      return files.filter(file -> file.toString().endsWith(".attachment")).sorted().toList();
    }
  }

  @Test
  void abortErasesPartialRestore() {
    KeyRanges ranges = createRanges("a/4", "a/8");
    crashWhileLoading(ranges, new RecoveryTarget.Latest());

    JsonNode output =
        fixture
            .getCli()
            .run(
                "restore",
                "--abort",
                "--json",
                "--storage=" + location.storageUrl(),
                "--task=" + TASK,
                "--cluster=" + fixture.getCluster().getConfigFile())
            .readJson();

    assertThat(output.get("aborted_count").asInt()).isOne();
    assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(StateChecksum.EMPTY);
    long earlierTs = openBackup().getEarliestTs() + Timestamps.fromMillis(3000);
    assertExact(runRestore(ranges, new RecoveryTarget.At(earlierTs), RestoreListener.NONE), ranges);
  }

  @Test
  void survivesNodeKillWhileLoading() {
    KeyRanges ranges = createRanges("a/8", "a/c");

    RestoreResult result =
        runRestore(
            ranges,
            new RecoveryTarget.Latest(),
            injectFault(Stage.LOADING, () -> fixture.getCluster().killProcess("node-2")));

    assertExact(result, ranges);
    fixture.getCluster().startProcess("node-2");
    fixture.getCluster().waitUntilHealthy("node-2");
  }

  @Test
  void survivesClusterRestartThatLosesTheSortedRecords() {
    KeyRanges ranges = createRanges("a/c", "a/g");
    Runnable restartCluster =
        () -> {
          fixture
              .getCluster()
              .listProcesses(ProcessRole.NODE)
              .forEach(node -> fixture.getCluster().killProcess(node.name()));
          fixture.getCluster().startCluster();
        };

    RestoreResult result =
        runRestore(
            ranges, new RecoveryTarget.Latest(), injectFault(Stage.READING_LOG, restartCluster));
    restartCluster.run();

    assertExact(result, ranges);
  }

  private static void crashWhileLoading(KeyRanges ranges, RecoveryTarget target) {
    RestoreListener listener =
        injectFault(
            Stage.LOADING,
            () -> {
              throw new SimulatedCrash();
            });
    assertThatThrownBy(() -> runRestore(ranges, target, listener))
        .isInstanceOf(SimulatedCrash.class);
  }

  /** Returns a listener that runs {@code fault} once, when part of {@code faultStage} is done. */
  private static RestoreListener injectFault(Stage faultStage, Runnable fault) {
    var isInjected = new AtomicBoolean();
    return (stage, fraction) -> {
      if (stage == faultStage && fraction > 0 && !isInjected.getAndSet(true)) {
        fault.run();
      }
    };
  }

  private static RestoreResult runRestore(
      KeyRanges ranges, RecoveryTarget target, RestoreListener listener) {
    return driver.runRestore(storage, new RestoreRequest(location, target, ranges), listener);
  }

  private static void assertExact(RestoreResult result, KeyRanges ranges) {
    StateChecksum expected =
        new BackupReader(openBackup(), SortResources.forProcess())
            .computeChecksum(result.restoredTs(), ranges);
    assertThat(expected.keyCount()).isPositive();
    assertThat(result.checksum()).isEqualTo(expected);
    assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(expected);
  }

  private static Backup openBackup() {
    return Backup.open(storage, location.layout(), Encryption.NONE);
  }

  private static KeyRanges createRanges(String startKey, String endKey) {
    return KeyRanges.of(KeyRange.ofUtf8(startKey, endKey));
  }
}
