package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.archive.encryption.Keysets;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.storage.ObjectStore;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The {@code task} commands as an operator runs them. */
class TaskCommandsIT {
  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  private final Cli cli = fixture.getCli();
  private final String storage = "--storage=" + fixture.getCluster().getStorageUrl();

  @Test
  void runsAndAuditsTheWholeLifecycle() {
    JsonNode started =
        cli.run("task", "start", "payments", storage, "--range=a..c", "--prefix=x", "--json")
            .readJson();
    cli.run("task", "start", "payments", storage)
        .assertFailure(ExitCode.FAILURE, "task 'payments' already exists");
    long reachedTs =
        cli.run("task", "wait", "payments", "--until=now", "--json")
            .readJson()
            .get("checkpoint_ts")
            .asLong();

    JsonNode status = cli.run("task", "status", "payments", "--json").readJson();
    assertThat(status.get("incarnation")).isEqualTo(started.get("incarnation"));
    assertThat(status.get("start_ts").stringValue())
        .isEqualTo(started.get("start_ts").stringValue());
    assertThat(status.get("state").asString()).isEqualTo("running");
    assertThat(status.get("checkpoint_ts").asLong()).isGreaterThanOrEqualTo(reachedTs);
    assertThat(status.get("owner").asString()).startsWith("coordinator-");
    assertThat(status.get("ranges").findValuesAsString("start_key")).containsExactly("61", "78");

    cli.run("task", "pause", "payments").assertSuccess();
    assertThat(cli.run("task", "list").assertSuccess().stdout())
        .containsPattern("payments +paused");
    cli.run("task", "wait", "payments", "--until=now", "--timeout=3s")
        .assertFailure(ExitCode.FAILURE, "timed out", "blocked by paused: ");
    cli.run("task", "resume", "payments").assertSuccess();
    cli.run("task", "remove", "payments").assertSuccess();

    cli.run("task", "status", "payments")
        .assertFailure(ExitCode.FAILURE, "task 'payments' does not exist");
    cli.run("backup", "verify", storage, "--task=payments").assertSuccess();
    assertThat(
            cli.run("backup", "audit", storage, "--task=payments", "--json")
                .readJson()
                .findValuesAsString("command"))
        .containsExactly("task start", "task pause", "task resume", "task remove");
  }

  @Test
  void refusesBadInputAndWritesNothing() {
    cli.run("task", "start", "../refused", storage)
        .assertFailure(ExitCode.USAGE_ERROR, "task name must be");
    cli.run("task", "start", "refused", storage, "--range=z..a")
        .assertFailure(ExitCode.USAGE_ERROR, "must be less than");
    cli.run("task", "start", "refused", storage, "--start-ts=2999-01-01T00:00:00Z")
        .assertFailure(ExitCode.FAILURE, "is in the future");
    cli.run("task", "start", "refused", storage, "--flush-interval=0s")
        .assertFailure(ExitCode.FAILURE, "flush interval");
    cli.run("task", "start", "refused", storage, "--encryption-keyset=missing.json")
        .assertFailure(ExitCode.FAILURE, "missing.json");
    cli.run("task", "start", "refused", "--storage=s3://missing-bucket/x")
        .assertFailure(ExitCode.FAILURE, "cannot use storage");
    cli.run("task", "start", "refused", storage, "--start-ts=-1d")
        .assertFailure(ExitCode.FAILURE, "below the retained history");
    cli.run("task", "pause", "refused")
        .assertFailure(ExitCode.FAILURE, "task 'refused' does not exist");

    try (ObjectStore store = fixture.getCluster().openStorage()) {
      assertThat(store.listObjects("refused/")).isEmpty();
    }
  }

  @Test
  void defaultTaskSlowsDownWhileIdleAndSpeedsUpAtTheNextWrite() {
    cli.run("task", "start", "idle", storage).assertSuccess();
    cli.run("task", "wait", "idle", "--until=now").assertSuccess();

    try (ObjectStore store = fixture.getCluster().openStorage()) {
      // One flush every 2 s on each of three nodes would make six objects, and every 250 ms 16.
      waitUntil("an idle period", () -> countNewSegments(store, Duration.ofSeconds(4)) <= 6);
      waitUntil(
          "a busy period",
          () -> {
            cli.run("kv", "put", "key", "value").assertSuccess();
            return countNewSegments(store, Duration.ofSeconds(2)) > 4;
          });
    }
    cli.run("task", "remove", "idle").assertSuccess();
  }

  private static long countNewSegments(ObjectStore store, Duration period)
      throws InterruptedException {
    LongSupplier counter =
        () -> store.listObjects("idle/").filter(object -> object.name().contains("/log/")).count();
    long initialCount = counter.getAsLong();
    Thread.sleep(period);
    return counter.getAsLong() - initialCount;
  }

  @Test
  void ownerRestoresADeletedKeyRecordWithOnlyTheKeyInUse(@TempDir Path directory)
      throws IOException {
    Path keyset = directory.resolve("keyset.json");
    Keysets.createKeyset(keyset);
    JsonNode started =
        cli.run("task", "start", "keys", storage, "--encryption-keyset=" + keyset, "--json")
            .readJson();
    cli.run("task", "wait", "keys", "--until=now").assertSuccess();
    String[] listKeys = {"keyset", "list", storage, "--task=keys", "--json"};
    List<String> keyIds = cli.run(listKeys).readJson().findValuesAsString("key_id");

    try (ObjectStore store = fixture.getCluster().openStorage()) {
      String name = "keys/%s/keys".formatted(started.get("incarnation").asString());
      store.deleteObjects(List.of(name));
      Keysets.rotateKeyset(keyset);
      await().atMost(Duration.ofMinutes(2)).until(() -> store.containsObject(name));
    }

    JsonNode keys = cli.run(listKeys).readJson();
    assertThat(keys.findValuesAsString("key_id")).isEqualTo(keyIds);
    assertThat(keys.findValuesAsString("state")).containsExactly("permitted");
    cli.run("task", "remove", "keys").assertSuccess();
  }

  @Test
  void refusesToRestartAnEncryptedTaskWithoutAKeyset(@TempDir Path directory) {
    Path keyset = directory.resolve("keyset.json");
    Keysets.createKeyset(keyset);
    cli.run("task", "start", "secret", storage, "--encryption-keyset=" + keyset).assertSuccess();
    cli.run("task", "remove", "secret").assertSuccess();

    cli.run("task", "start", "secret", storage)
        .assertFailure(ExitCode.FAILURE, "has an encrypted backup", "--encryption-keyset");

    try (ObjectStore store = fixture.getCluster().openStorage()) {
      assertThat(store.listDirectories("secret/")).hasSize(1);
    }
    cli.run("task", "start", "secret", storage, "--encryption-keyset=" + keyset).assertSuccess();
    cli.run("task", "remove", "secret").assertSuccess();
  }

  @Test
  void removedTaskStaysRemovedIfAnEarlierCheckpointIsCreatedAgain() {
    JsonNode started = cli.run("task", "start", "late", storage, "--json").readJson();
    cli.run("task", "wait", "late", "--until=now").assertSuccess();
    String name = "late/%s/checkpoint.json".formatted(started.get("incarnation").asString());
    String[] describeBackup = {"backup", "describe", storage, "--task=late", "--json"};
    try (ObjectStore store = fixture.getCluster().openStorage()) {
      byte[] earlierContent = store.getObject(name).orElseThrow().content();
      cli.run("task", "wait", "late", "--until=now").assertSuccess();
      cli.run("task", "remove", "late").assertSuccess();
      JsonNode expected = cli.run(describeBackup).readJson();

      store.deleteObjects(List.of(name));
      store.putImmutable(name, earlierContent);

      JsonNode actual = cli.run(describeBackup).readJson();
      assertThat(actual.get("state").asString()).isEqualTo("removed");
      assertThat(actual.get("checkpoint_ts")).isNotNull().isEqualTo(expected.get("checkpoint_ts"));
    }
  }

  @Test
  void waitRetriesWhileTheCheckpointIsMissing(@TempDir Path directory) throws IOException {
    JsonNode started =
        cli.run("task", "start", "hidden", "--storage=file://" + directory, "--json").readJson();
    cli.run("task", "pause", "hidden").assertSuccess();
    Path checkpoint =
        directory.resolve("hidden", started.get("incarnation").asString(), "checkpoint.json");
    Path hiddenCheckpoint = Files.move(checkpoint, directory.resolve("moved.json"));

    cli.run("task", "wait", "hidden", "--until=now", "--timeout=3s")
        .assertFailure(ExitCode.FAILURE, "timed out");

    Files.move(hiddenCheckpoint, checkpoint);
    cli.run("task", "remove", "hidden").assertSuccess();
  }

  @Test
  void forcedRemovalSucceedsOnlyOnceStorageRecordsIt(@TempDir Path directory) throws IOException {
    JsonNode started =
        cli.run("task", "start", "forced", "--storage=file://" + directory, "--json").readJson();

    cli.run("task", "remove", "forced", "--force").assertSuccess();

    assertThat(
            directory.resolve("forced", started.get("incarnation").asString(), "checkpoint.json"))
        .content()
        .contains("\"state\":\"removed\"");
  }

  @Test
  void removesTaskWhoseStorageIsGoneOnlyByForce(@TempDir Path directory) throws IOException {
    JsonNode started =
        cli.run("task", "start", "orphan", "--storage=file://" + directory, "--json").readJson();
    cli.run("task", "pause", "orphan").assertSuccess();
    Files.delete(
        directory.resolve("orphan", started.get("incarnation").asString(), "checkpoint.json"));

    cli.run("task", "remove", "orphan", "--timeout=5s")
        .assertFailure(ExitCode.FAILURE, "timed out");
    cli.run("task", "remove", "orphan", "--force", "--timeout=2s")
        .assertFailure(ExitCode.FAILURE, "storage has not confirmed the removal");

    assertThat(cli.run("task", "list", "--json").readJson().findValuesAsString("name"))
        .doesNotContain("orphan");
  }

  @Test
  void removalAsksForTheIncarnationIfTheNameHasAnUnfinishedRemoval(@TempDir Path directory)
      throws IOException {
    String stuck =
        cli.run("task", "start", "twice", "--storage=file://" + directory, "--json")
            .readJson()
            .get("incarnation")
            .asString();
    cli.run("task", "pause", "twice").assertSuccess();
    Files.delete(directory.resolve("twice", stuck, "checkpoint.json"));
    cli.run("task", "remove", "twice", "--timeout=5s").assertFailure(ExitCode.FAILURE, "timed out");
    String current =
        cli.run("task", "start", "twice", storage, "--json")
            .readJson()
            .get("incarnation")
            .asString();

    cli.run("task", "remove", "twice", "--force")
        .assertFailure(ExitCode.FAILURE, "select one with --incarnation");
    cli.run("task", "remove", "twice")
        .assertFailure(ExitCode.FAILURE, "select one with --incarnation");
    cli.run("task", "remove", "twice", "--force", "--timeout=2s", "--incarnation", stuck)
        .assertFailure(ExitCode.FAILURE, "storage has not confirmed the removal");

    cli.run("task", "wait", "twice", "--until=now").assertSuccess();
    assertThat(
            cli.run("task", "remove", "twice", "--json").readJson().get("incarnation").asString())
        .isEqualTo(current);
    assertThat(cli.run("task", "list", "--json").readJson().findValuesAsString("name"))
        .doesNotContain("twice");
  }
}
