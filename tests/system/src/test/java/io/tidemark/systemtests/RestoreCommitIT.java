package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.backupadapter.ClusterRestoreTarget;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreListener;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.text.Json;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.restore.LedgerBackupGenerator;
import io.tidemark.testkit.workload.LoadProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The end of a restore. Each test restores its own range of its own backup. */
class RestoreCommitIT {
  private static final TaskName TASK = new TaskName("ledger");
  private static final JsonNode NO_STATES = Json.MAPPER.readTree("{\"restores\": {}}");

  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  @TempDir private Path directory;
  private ObjectStore storage;
  private BackupLocation location;
  private TidemarkClient client;
  private RestoreDriver driver;
  private MetadataClient metadata;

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
    metadata = MetadataClient.connect(fixture.getCluster().loadConfig());
    driver = new RestoreDriver(fixture.getCluster().loadConfig());
  }

  @AfterEach
  void closeClients() {
    driver.close();
    metadata.close();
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
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/4", "a/6"));
    StateChecksum expected = computeExpectedChecksum(ranges);
    crashBeforeCommit(ranges, () -> {});
    Files.move(directory.resolve("bucket"), directory.resolve("moved"));
    runCommand("a/4..a/6", "--abort")
        .assertFailure(ExitCode.FAILURE, "--incarnation " + location.layout().incarnation());

    JsonNode output = runCommand("a/4..a/6", "--to=latest").readJson();

    assertThat(output.get("checksum").stringValue()).isEqualTo(expected.toString());
    assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(expected);
  }

  @Test
  void failsAfterACommitIfAGroupMayHaveLostLoadedData() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/6", "a/7"));
    crashBeforeCommit(ranges, () -> {});
    WriteLosses.of(metadata).recordLoss();

    runCommand("a/6..a/7", "--to=latest")
        .assertFailure(
            ExitCode.FAILURE, "may have lost", computeExpectedChecksum(ranges).toString());

    assertThat(client.openSnapshot().computeChecksum(ranges))
        .isEqualTo(computeExpectedChecksum(ranges));
  }

  @Test
  void loadsAgainWhatAGroupMayHaveLost() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/7", "a/8"));
    RestoreListener crashingListener =
        (stage, _) -> {
          if (stage == Stage.BALANCING) {
            throw new SimulatedCrash();
          }
        };
    assertThatThrownBy(() -> runRestore(ranges, crashingListener))
        .isInstanceOf(SimulatedCrash.class);
    // The metadata now says that every range is loaded, and the groups have no file.
    String restoreId = TaskRegistry.of(metadata).readState().restores().getLast().id();
    openStates()
        .updateValue(
            stored -> {
              JsonNode states = stored.deepCopy();
              ((ObjectNode) states.get("restores").get(restoreId))
                  .put("phase", "loading")
                  .putObject("loaded_ranges")
                  .putArray("ranges")
                  .add(Key.ofUtf8("a/7").toHex() + ".." + Key.ofUtf8("a/8").toHex());
              return states;
            });
    WriteLosses.of(metadata).recordLoss();

    runRestore(ranges, RestoreListener.NONE);

    assertThat(client.openSnapshot().computeChecksum(ranges))
        .isEqualTo(computeExpectedChecksum(ranges));
  }

  @Test
  void abortErasesARestoreThatTheMetadataHasLost() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/8", "a/9"));
    crashBeforeCommit(ranges, () -> {});
    deleteRestoreMetadata();
    assertThat(abortRestores("b..c")).isZero();

    assertThat(abortRestores("a/8..a/9")).isEqualTo(1);

    assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(StateChecksum.EMPTY);
    runRestore(ranges, RestoreListener.NONE);
    assertThat(client.openSnapshot().computeChecksum(ranges))
        .isEqualTo(computeExpectedChecksum(ranges));
  }

  @Test
  void restoreIgnoresAnotherThatEndsBetweenItsTwoReadsOfTheMetadata() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/j", "a/k"));
    TaskRegistry tasks = TaskRegistry.of(metadata);
    tasks.reserveRestore(
        new RestoreReservation(
            "ending", KeyRanges.of(KeyRange.ofUtf8("y", "z")), location.layout().incarnation(), 1));
    try {
      assertThatCode(() -> runRestore(ranges, RestoreListener.NONE)).doesNotThrowAnyException();
    } finally {
      tasks.finishRestore("ending", client.fetchTimestamp());
    }
  }

  @Test
  void abortErasesNothingUnderATaskThatMayContinueTheLostRestore() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/9", "a/a"));
    crashBeforeCommit(ranges, () -> {});
    deleteRestoreMetadata();
    String storageOption = "--storage=" + fixture.getCluster().getStorageUrl();
    fixture
        .getCli()
        .run("task", "start", "child", "--range=a/9..a/a", storageOption)
        .assertSuccess();

    runCommand("a/9..a/a", "--abort").assertFailure(ExitCode.FAILURE, "task 'child'");

    fixture.getCli().run("task", "remove", "child").assertSuccess();
    assertThat(abortRestores("a/9..a/a")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"a/a, a/d, true", "a/d, a/f, false"})
  void abortFinishesARestoreThatOneGroupServes(
      String startKey, String endKey, boolean isReservationLost) {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8(startKey, endKey));
    var loadingStates = new AtomicReference<JsonNode>();
    crashBeforeCommit(ranges, () -> loadingStates.set(openStates().readValue()));
    endRestoreInGroup(startKey, /* isCommit= */ true);
    openStates().updateValue(_ -> loadingStates.get());
    if (isReservationLost) {
      deleteRestoreMetadata();
    }

    int abortedCount = abortRestores(startKey + ".." + endKey);

    assertThat(client.openSnapshot().computeChecksum(ranges))
        .isEqualTo(computeExpectedChecksum(ranges));
    assertThat(abortedCount).isZero();
    assertThat(TaskRegistry.of(metadata).readState().restores())
        .noneMatch(RestoreReservation::isActive);
  }

  @Test
  void resumeCommitsNoRestoreThatAGroupHasErased() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/f", "a/g"));
    crashBeforeCommit(ranges, () -> {});
    openStates()
        .updateValue(
            states -> Json.MAPPER.readTree(states.toString().replace("committing", "loading")));
    endRestoreInGroup("a/f", /* isCommit= */ false);

    assertThatThrownBy(() -> runRestore(ranges, RestoreListener.NONE))
        .hasMessageContaining("has ended");

    assertThat(abortRestores("a/f..a/g")).isEqualTo(1);
    assertThat(client.openSnapshot().computeChecksum(ranges)).isEqualTo(StateChecksum.EMPTY);
  }

  @Test
  void survivingRestoreFailsAfterAnAbortThatMissedItsDecision() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/g", "a/h"));
    RestoreListener listener =
        (stage, _) -> {
          if (stage == Stage.COMMITTING) {
            openStates()
                .updateValue(
                    states ->
                        Json.MAPPER.readTree(states.toString().replace("committing", "loading")));
            assertThat(abortRestores("a/g..a/h")).isEqualTo(1);
          }
        };

    assertThatThrownBy(() -> runRestore(ranges, listener))
        .hasMessageContaining("another command has aborted restore");
  }

  @Test
  void continuedRestoreResumesOnlyFromTheStorageOfItsChild() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/h", "a/i"));
    var latest = new RecoveryTarget.Latest();
    RestoreListener crash =
        (_, _) -> {
          throw new SimulatedCrash();
        };
    assertThatThrownBy(
            () ->
                driver.runRestore(
                    storage,
                    new RestoreRequest(location, latest, ranges, /* continuesBackup= */ true),
                    crash))
        .isInstanceOf(SimulatedCrash.class);
    var copy = new BackupLocation("file://" + directory.resolve("copy"), location.layout(), null);

    assertThatThrownBy(
            () -> driver.runRestore(storage, new RestoreRequest(copy, latest, ranges), crash))
        .hasMessageContaining("continues its backup with --storage " + location.storageUrl());

    assertThat(abortRestores("a/h..a/i")).isEqualTo(1);
  }

  @Test
  void continuedRestoreChecksAndHoldsTheNameOfItsChild() {
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a/k", "a/l"));
    var request =
        new RestoreRequest(
            location, new RecoveryTarget.Latest(), ranges, /* continuesBackup= */ true);
    String[] startArguments = {
      "task",
      "start",
      TASK.value(),
      "--range=y..z",
      "--storage=" + fixture.getCluster().getStorageUrl()
    };
    assertThatThrownBy(
            () ->
                driver.runRestore(
                    storage,
                    request,
                    (_, _) -> {
                      throw new SimulatedCrash();
                    }))
        .isInstanceOf(SimulatedCrash.class);

    fixture
        .getCli()
        .run(startArguments)
        .assertFailure(ExitCode.FAILURE, "will continue its backup");

    assertThat(abortRestores("a/k..a/l")).isEqualTo(1);
    fixture.getCli().run(startArguments).assertSuccess();
    try {
      // A dry run stores no reservation, so only the check of the child can refuse it.
      assertThatThrownBy(() -> driver.runDryRun(storage, request, RestoreListener.NONE))
          .hasMessageContaining("task 'ledger' already exists");
    } finally {
      fixture.getCli().run("task", "remove", TASK.value()).assertSuccess();
    }
  }

  /** Runs {@code beforeDecision} at each progress report that precedes the decision to commit. */
  private void crashBeforeCommit(KeyRanges ranges, Runnable beforeDecision) {
    RestoreListener listener =
        (stage, _) -> {
          if (stage == Stage.COMMITTING) {
            throw new SimulatedCrash();
          }
          beforeDecision.run();
        };
    assertThatThrownBy(() -> runRestore(ranges, listener)).isInstanceOf(SimulatedCrash.class);
  }

  /** Ends the last restore in the group that holds {@code key}. */
  private void endRestoreInGroup(String key, boolean isCommit) {
    GroupId group = client.getAdmin().findRegion(Key.ofUtf8(key)).group();
    ClusterConfig config = fixture.getCluster().loadConfig();
    String restoreId = TaskRegistry.of(metadata).readState().restores().getLast().id();
    try (var channels = new ChannelPool(config);
        var target =
            new ClusterRestoreTarget(TidemarkClient.connect(config), config, metadata, channels)) {
      if (isCommit) {
        target.commitRestore(restoreId, group, target.fetchTimestamp());
      } else {
        target.abortRestore(restoreId, group);
      }
    }
  }

  private static ZooKeeperSession openSession() {
    ClusterConfig config = fixture.getCluster().loadConfig();
    return new ZooKeeperSession(
        config.metadataAddresses(), config.tls(), MetadataClient.DEFAULT_SESSION_TIMEOUT);
  }

  private void deleteRestoreMetadata() {
    try (ZooKeeperSession session = openSession()) {
      new Document<>(session, "/registry", RegistryState.class, RegistryState.EMPTY)
          .updateValue(
              state ->
                  new RegistryState(
                      state.version() + 1,
                      state.retentionTs(),
                      state.gcTs(),
                      state.tasks(),
                      List.of()));
    }
    openStates().updateValue(_ -> NO_STATES);
  }

  private Document<JsonNode> openStates() {
    return metadata.openDocument("restores", JsonNode.class, NO_STATES);
  }

  private int abortRestores(String range) {
    return runCommand(range, "--abort").readJson().get("aborted_count").asInt();
  }

  private void runRestore(KeyRanges ranges, RestoreListener listener) {
    driver.runRestore(
        storage, new RestoreRequest(location, new RecoveryTarget.Latest(), ranges), listener);
  }

  private CliResult runCommand(String range, String option) {
    return fixture
        .getCli()
        .run(
            "restore",
            option,
            "--json",
            "--range=" + range,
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
