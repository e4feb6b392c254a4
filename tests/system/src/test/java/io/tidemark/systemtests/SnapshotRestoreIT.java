package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.restore.driver.RestoreDriver;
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
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores from rolling snapshots, whose blocks are read only while the target loads. */
class SnapshotRestoreIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setRegionCount(1));

  private ObjectStore storage;
  private TidemarkClient client;
  private RestoreDriver driver;

  @BeforeEach
  void openClients() {
    LocalCluster cluster = fixture.getCluster();
    storage = cluster.openStorage();
    client = TidemarkClient.connect(cluster.loadConfig());
    driver = new RestoreDriver(cluster.loadConfig());
  }

  @AfterEach
  void closeClients() {
    driver.close();
    client.close();
    storage.close();
  }

  @Test
  void damagedBlockLeavesTheTargetEmptyAndRepairedBackupRestores() {
    var load = new LoadProfile(100_000, Duration.ZERO, Duration.ofSeconds(16), 1);
    var location =
        new BackupLocation(
            fixture.getCluster().getStorageUrl(),
            new LedgerBackupGenerator(20, 1000, load, 1)
                .generateBackup(storage, new TaskName("ledger"))
                .layout(),
            null);
    long timestamp = openBackup(location).getCheckpointTs();
    StateChecksum expected =
        new BackupReader(openBackup(location), SortResources.forProcess())
            .computeChecksum(timestamp, KeyRanges.ALL);
    buildSnapshot(location, timestamp - Timestamps.fromMillis(4000));
    var request = new RestoreRequest(location, new RecoveryTarget.Latest(), KeyRanges.ALL);

    String fileName = findLastSnapshotFile(openBackup(location));
    flipBit(fileName);
    var hasBegunLoading = new AtomicBoolean();
    assertThatThrownBy(
            () ->
                driver.runRestore(
                    storage, request, (stage, _) -> hasBegunLoading.set(stage == Stage.LOADING)))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContainingAll("cannot prove range", fileName, "checksum mismatch");
    assertThat(hasBegunLoading).isTrue();
    assertThat(client.openSnapshot().computeChecksum(KeyRanges.ALL)).isEqualTo(StateChecksum.EMPTY);

    // This time, maintenance replaces the snapshot after the restore has checked its footers.
    flipBit(fileName);
    var isReplaced = new AtomicBoolean();
    RestoreResult result =
        driver.runRestore(
            storage,
            request,
            (stage, _) -> {
              if (stage == Stage.LOADING && !isReplaced.getAndSet(true)) {
                buildSnapshot(location, timestamp - Timestamps.fromMillis(2000));
              }
            });
    assertThat(storage.getObject(fileName)).isEmpty();
    assertThat(result.checksum()).isEqualTo(expected);
    assertThat(client.openSnapshot().computeChecksum(KeyRanges.ALL)).isEqualTo(expected);
  }

  private static void buildSnapshot(BackupLocation location, long snapshotTs) {
    var _ =
        fixture
            .getCli()
            .run(
                "backup",
                "truncate",
                "--storage=" + location.storageUrl(),
                "--task=" + location.layout().task(),
                "--before=" + snapshotTs,
                "--grace-period=0s",
                "--yes",
                "--json")
            .readJson();
  }

  private static String findLastSnapshotFile(Backup backup) {
    return backup
        .readSnapshotManifest(backup.window().getSnapshots(0))
        .streamFiles()
        .filter(file -> file.getSizeBytes() > 1 << 20)
        .max(Comparator.comparing(file -> Key.of(file.getRecords().getLastKey())))
        .orElseThrow()
        .getName();
  }

  private void flipBit(String objectName) {
    byte[] content = storage.getObject(objectName).orElseThrow().content();
    content[content.length / 10 * 9] ^= 1;
    storage.deleteObjects(List.of(objectName));
    storage.putImmutable(objectName, content);
  }

  private Backup openBackup(BackupLocation location) {
    return Backup.open(storage, location.layout(), Encryption.NONE);
  }
}
