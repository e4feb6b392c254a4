package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.operation.OperationRunner;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.rollback.PendingRollback;
import io.tidemark.restore.rollback.RollbackDriver;
import io.tidemark.restore.rollback.RollbackDriver.Event;
import io.tidemark.restore.rollback.RollbackScope;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.text.Json;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Which commands resume an interrupted rollback. Each test has its own task and tenant. */
class RollbackResumptionIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setNodeCount(1).setObjectStore(false));

  @TempDir private static Path directory;

  @AutoClose
  private final TidemarkClient client = TidemarkClient.connect(fixture.getCluster().loadConfig());

  private final TaskName task = new TaskName(IncarnationId.generate().value());
  private final Key key = Key.ofUtf8(task + "/key");
  private final String storageUrl = "file://" + directory;
  private final RollbackScope scope =
      RollbackScope.of(task, KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8(task + "/"))), Key.MINIMUM);
  private IncarnationId source;
  private RecoveryTarget.At oldTime;

  /** Keeps the nodes from ending a crashed rollback, however long a test takes. */
  @AutoClose private final Closer runningIds = Closer.create();

  /** Simulates a crash of the command: the driver does no cleanup for it. */
  private static final class SimulatedCrash extends RuntimeException {}

  @BeforeEach
  void backUpTwoValues() {
    source = startTask();
    writeValue("old");
    oldTime = new RecoveryTarget.At(client.fetchTimestamp());
    writeValue("new");
    runTaskCommand("wait", "--until=now").assertSuccess();
  }

  @AfterEach
  void removeTask() {
    var _ = runTaskCommand("remove");
  }

  @Test
  void latestDoesNotResumeARollbackToAnExactTime() {
    crashRollback(oldTime, Event.FENCED);

    assertThatThrownBy(() -> runRollback(new RecoveryTarget.Latest(), storageUrl, () -> {}))
        .hasMessageContaining("--to " + oldTime.timestamp());

    assertThat(readValue()).isEqualTo("new");
    var _ = runRollback(oldTime, storageUrl, () -> {});
    assertThat(readValue()).isEqualTo("old");
  }

  @Test
  void latestKeepsItsFirstTimeOnlyInTheSameStorage() {
    var latest = new RecoveryTarget.Latest();
    crashRollback(latest, Event.FENCED);
    long laterTs = client.fetchTimestamp();
    runTaskCommand("wait", "--until=now").assertSuccess();

    assertThatThrownBy(() -> runRollback(latest, "file:///copy", () -> {}))
        .hasMessageContaining("an unfinished rollback");

    assertThat(runRollback(latest, storageUrl, () -> {}).restoredTs()).isLessThan(laterTs);
  }

  @Test
  void resumptionFailsIfAnotherCommandFinishesTheRollbackFirst() {
    crashRollback(oldTime, Event.FENCED);
    Runnable finishAndWrite =
        () -> {
          var _ = runRollback(oldTime, storageUrl, () -> {});
          writeValue("later");
        };

    assertThatThrownBy(() -> runRollback(oldTime, storageUrl, finishAndWrite))
        .hasMessageContaining("another command has finished rollback");

    assertThat(readValue()).isEqualTo("later");
  }

  @Test
  void resumptionAbortsARollbackThatCouldNoLongerBeUndone() {
    crashRollback(oldTime, Event.FENCED);
    runTaskCommand("remove").assertSuccess();

    assertThatThrownBy(() -> runRollback(oldTime, storageUrl, () -> {}))
        .hasMessageContaining("could not be undone");

    assertThat(readValue()).isEqualTo("new");
    writeValue("later");
  }

  @Test
  void commitsOnlyOnceTheReplacedStateIsInTheBackup() {
    runTaskCommand("update", "--flush-interval=5m").assertSuccess();
    RollbackDriver.Listener listener =
        (event, _) -> {
          if (event == Event.COMMITTING) {
            runTaskCommand("remove").assertSuccess();
          }
        };

    PendingRollback rollback =
        runRollback(oldTime, storageUrl, () -> writeValue("newest"), listener);

    assertThat(readValue()).isEqualTo("old");
    long undoTs = rollback.requireStaged().undoTs();
    assertThat(runOnBackup("export", "--to=" + undoTs).assertSuccess().stdout()).contains("newest");
  }

  @Test
  void failsIfAGroupMayHaveLostItsWrites() {
    crashRollback(oldTime, Event.COMMITTING);
    try (var metadata = MetadataClient.connect(fixture.getCluster().loadConfig())) {
      WriteLosses.of(metadata).recordLoss();
    }

    runRollbackCommand("--yes")
        .assertFailure(ExitCode.FAILURE, "may have lost a part of its writes");

    runRollbackCommand("--yes").assertSuccess();
    assertThat(readValue()).isEqualTo("old");
  }

  @Test
  void killedCommandKeepsTheFenceAndTheRefusalNamesTheWayOut() {
    crashRollback(oldTime, Event.FENCED);

    assertThatThrownBy(
            () -> client.runTransaction(transaction -> transaction.delete(key)).checkCommitted())
        .hasMessageContaining("run it again or with --abort");

    runRollbackCommand("--abort").assertSuccess();
    writeValue("later");
  }

  @Test
  void nodesFinishAKilledRollbackAndItsRepetitionKeepsLaterWrites() throws IOException {
    crashRollback(oldTime, Event.COMMITTING);

    runningIds.close();

    await().atMost(Duration.ofMinutes(3)).until(this::isWritable);
    assertThat(readValue()).isEqualTo("old");
    writeValue("later");
    runRollbackCommand("--yes").assertFailure(ExitCode.FAILURE, "had already committed");
    assertThat(readValue()).isEqualTo("later");
    assertThat(runOnBackup("backup", "audit").assertSuccess().stdout())
        .contains("undo_ts=", "commit_ts=");
    runRollbackCommand("--abort").assertSuccess();
    runRollbackCommand("--yes").assertSuccess();
    assertThat(readValue()).isEqualTo("old");
  }

  @Test
  void everyRepetitionKeepsTheWritesSinceAnUnreportedCommit() {
    crashRollback(oldTime, Event.FINISHED);
    writeValue("later");
    // A relative time has a later value in each run.
    var laterTime = new RecoveryTarget.At(oldTime.timestamp() + 1);

    for (RecoveryTarget time : List.of(laterTime, oldTime, oldTime, laterTime)) {
      assertThatThrownBy(() -> runRollback(time, storageUrl, () -> {}))
          .hasMessageContainingAll("had already committed", "undo_ts=", "--abort");
    }

    assertThat(runRollbackCommand("--abort").readJson().get("aborted_count").asInt()).isZero();
    assertThat(readValue()).isEqualTo("later");
    var _ = runRollback(laterTime, storageUrl, () -> {});
    assertThat(readValue()).isEqualTo("old");
  }

  @Test
  void nodesAbortAKilledRollbackAndTheNextCommandBeginsAnew() throws IOException {
    crashRollback(new RecoveryTarget.Latest(), Event.FENCED);

    runningIds.close();

    await().atMost(Duration.ofMinutes(3)).until(this::isWritable);
    assertThat(readValue()).isEqualTo("new");
    runRollbackCommand("--yes").assertSuccess();
    assertThat(readValue()).isEqualTo("old");
    assertThat(runOnBackup("backup", "audit").assertSuccess().stdout())
        .contains("aborted, with nothing written");
  }

  @Test
  void abortThatFinishesTheRollbackFailsIfAGroupMayHaveLostItsWrites() {
    crashRollback(oldTime, Event.COMMITTING);
    try (var metadata = MetadataClient.connect(fixture.getCluster().loadConfig())) {
      JsonNode noRollbacks = Json.MAPPER.readTree("{\"rollbacks\": []}");
      metadata.openDocument("rollbacks", JsonNode.class, noRollbacks).updateValue(_ -> noRollbacks);
      WriteLosses.of(metadata).recordLoss();
    }

    runRollbackCommand("--abort")
        .assertFailure(ExitCode.FAILURE, "may have lost a part of its writes");

    writeValue("later");
  }

  @Test
  void refusesWhileTheTaskIsPaused() {
    runTaskCommand("pause").assertSuccess();
    writeValue("in no backup");

    runRollbackCommand("--yes").assertFailure(ExitCode.FAILURE, "no running task backs up");

    assertThat(readValue()).isEqualTo("in no backup");
    runTaskCommand("resume").assertSuccess();
    runRollbackCommand("--yes").assertSuccess();
    assertThat(readValue()).isEqualTo("old");
  }

  @Test
  void leadersApplyTheWritesOnceTheCommandHasAnnouncedTheCommit() {
    crashRollback(oldTime, Event.COMMITTING);

    await().atMost(Duration.ofSeconds(60)).until(() -> readValue().equals("old"));
  }

  @Test
  void rollbackToAnEarlierIncarnationHasNoCountAndIsAuditedInTheLiveOne() {
    runTaskCommand("remove").assertSuccess();
    IncarnationId live = startTask();
    runTaskCommand("wait", "--until=now").assertSuccess();

    assertThat(runRollbackCommand().readJson().get("crossing_transaction_count").isNull()).isTrue();
    String undoTs = runRollbackCommand("--yes").readJson().get("undo_ts").stringValue();

    assertThat(runOnBackup("backup", "audit", "--incarnation=" + live).assertSuccess().stdout())
        .contains("undo_ts=" + undoTs);
  }

  private void crashRollback(RecoveryTarget target, Event crashEvent) {
    RollbackDriver.Listener listener =
        (event, rollback) -> {
          if (event == crashEvent) {
            var metadata = MetadataClient.connect(fixture.getCluster().loadConfig());
            runningIds.register(metadata::close);
            runningIds.register(
                OperationRunner.openRunningIds(metadata).addName(rollback.id())::close);
            throw new SimulatedCrash();
          }
        };
    assertThatThrownBy(() -> runRollback(target, storageUrl, () -> {}, listener))
        .isInstanceOf(SimulatedCrash.class);
  }

  private PendingRollback runRollback(
      RecoveryTarget target, String requestedUrl, Runnable beforeReading) {
    return runRollback(target, requestedUrl, beforeReading, (_, _) -> {});
  }

  /** Reads the task's storage, which stands for an up-to-date copy under {@code requestedUrl}. */
  private PendingRollback runRollback(
      RecoveryTarget target,
      String requestedUrl,
      Runnable beforeReading,
      RollbackDriver.Listener listener) {
    var location = new BackupLocation(storageUrl, new BackupLayout(task, source), null);
    try (ObjectStore store = ObjectStores.open(storageUrl);
        var admin = TaskAdminClient.connect(fixture.getCluster().loadConfig());
        var driver =
            new RollbackDriver(
                fixture.getCluster().loadConfig(),
                SortResources.forProcess(),
                (name, timestamp) ->
                    admin.waitForCheckpoint(
                        name, OptionalLong.of(timestamp), Duration.ofSeconds(60)),
                listener)) {
      return driver.runRollback(
          OperationRequest.of(task, scope.ranges(), Optional.empty(), target, requestedUrl),
          target,
          (pinnedTarget, read) -> {
            beforeReading.run();
            return RecoveryPoint.readTarget(store, location, pinnedTarget, scope.ranges(), read);
          });
    }
  }

  private CliResult runRollbackCommand(String... options) {
    return runOnBackup(
        appendArguments(
            Stream.of(
                "rollback",
                "--cluster=" + fixture.getCluster().getConfigFile(),
                "--prefix=" + task + "/",
                "--to=" + oldTime.timestamp()),
            options));
  }

  private CliResult runOnBackup(String... arguments) {
    return fixture
        .getCli()
        .run(
            appendArguments(
                Stream.of(arguments), "--storage=" + storageUrl, "--task=" + task, "--json"));
  }

  private IncarnationId startTask() {
    return new IncarnationId(
        runTaskCommand("start", "--storage=" + storageUrl, "--prefix=" + task + "/", "--json")
            .readJson()
            .get("incarnation")
            .stringValue());
  }

  private CliResult runTaskCommand(String command, String... options) {
    return fixture.getCli().run(appendArguments(Stream.of("task", command, task.value()), options));
  }

  private static String[] appendArguments(Stream<String> arguments, String... options) {
    return Stream.concat(arguments, Stream.of(options)).toArray(String[]::new);
  }

  private void writeValue(String value) {
    assertThat(
            client.runTransaction(
                transaction -> transaction.put(key, ByteString.copyFromUtf8(value))))
        .isInstanceOf(CommitResult.Committed.class);
  }

  private boolean isWritable() {
    return client.runTransaction(transaction -> transaction.delete(Key.ofUtf8(task + "/absent")))
        instanceof CommitResult.Committed;
  }

  private String readValue() {
    return client.openSnapshot().get(key).orElseThrow().toStringUtf8();
  }
}
