package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.BackupLocation;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreListener;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.restore.LedgerBackupGenerator;
import io.tidemark.testkit.workload.LoadProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The end of a restore. Each test restores its own range of its own backup. */
class RestoreCommitIT {
  private static final TaskName TASK = new TaskName("ledger");

  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  @TempDir private Path directory;
  private ObjectStore storage;
  private BackupLocation location;
  private TidemarkClient client;
  private RestoreDriver driver;

  /** Simulates a crash of the command: the driver does no cleanup for it. */
  private static final class SimulatedCrash extends RuntimeException {}

  @BeforeEach
  void generateBackup() throws IOException {
    String storageUrl = "file://" + Files.createDirectory(directory.resolve("bucket"));
    storage = ObjectStores.open(storageUrl);
    var load = new LoadProfile(1000, Duration.ZERO, Duration.ofSeconds(4), 1);
    location =
        new BackupLocation(
            storageUrl,
            new LedgerBackupGenerator(2, 10, load, 1).generateBackup(storage, TASK).layout(),
            null);
    client = TidemarkClient.connect(fixture.getCluster().loadConfig());
    driver = new RestoreDriver(fixture.getCluster().loadConfig());
  }

  @AfterEach
  void closeClients() {
    driver.close();
    client.close();
    storage.close();
  }

  @Test
  void refusesTransactionsAndReadsThatSpanTheRestore() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/0", "a/4"));
    Key key = Key.ofUtf8("a/1");
    Transaction transaction = client.beginTransaction();
    assertThat(transaction.get(key)).isEmpty();
    StateChecksum expected = computeExpectedChecksum(ranges);

    runRestore(ranges, RestoreListener.NONE);

    assertThatThrownBy(() -> transaction.getSnapshot().computeChecksum(ranges))
        .hasMessageContaining("has been restored");
    transaction.put(key, ByteString.copyFromUtf8("1"));
    assertThat(transaction.commit()).isInstanceOf(CommitResult.Aborted.class);
    assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(expected);
  }

  @Test
  void finishesCommitAfterTheStorageIsGone() throws IOException {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/4", "a/8"));
    StateChecksum expected = computeExpectedChecksum(ranges);
    RestoreListener crashWhileCommitting =
        (stage, _) -> {
          if (stage == Stage.COMMITTING) {
            throw new SimulatedCrash();
          }
        };
    assertThatThrownBy(() -> runRestore(ranges, crashWhileCommitting))
        .isInstanceOf(SimulatedCrash.class);
    Files.move(directory.resolve("bucket"), directory.resolve("moved"));
    runCommand("--abort")
        .assertFailure(ExitCode.FAILURE, "--incarnation " + location.layout().incarnation());

    JsonNode output = runCommand("--to=latest").readJson();

    assertThat(output.get("checksum").stringValue()).isEqualTo(expected.toString());
    assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(expected);
  }

  private void runRestore(KeyRanges ranges, RestoreListener listener) {
    driver.runRestore(
        storage, new RestoreRequest(location, new RecoveryTarget.Latest(), ranges), listener);
  }

  private CliResult runCommand(String option) {
    return fixture
        .getCli()
        .run(
            "restore",
            option,
            "--json",
            "--range=a/4..a/8",
            "--storage=" + location.storageUrl(),
            "--task=" + TASK,
            "--cluster=" + fixture.getCluster().getConfigFile());
  }

  private StateChecksum computeExpectedChecksum(KeyRanges ranges) {
    Backup backup = Backup.open(storage, location.layout(), Encryption.NONE);
    StateChecksum expected =
        new BackupReader(backup, SortResources.forProcess())
            .computeChecksum(backup.getCheckpointTs(), ranges);
    assertThat(expected.keyCount()).isPositive();
    return expected;
  }
}
