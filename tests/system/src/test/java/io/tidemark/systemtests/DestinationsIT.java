package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Destination;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs a task with several destinations, of which one hangs. */
class DestinationsIT {
  private static final TaskName TASK = new TaskName("payments");

  @AutoClose private TaskFaultFixture fixture;
  private Cli cli;

  @Test
  void destinationsAreIndependentAndCommandsWaitForEach(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    fixture = new TaskFaultFixture(directory, new ClusterOptions().setNodeCount(1));
    cli = Cli.forCluster(fixture.cluster);
    String first = fixture.cluster.getStorageUrl() + "/first";
    String second = fixture.cluster.getStorageUrl() + "/second";
    String third = "file://" + Files.createDirectory(directory.resolve("third"));
    cli.run("task", "start", "payments", "--storage", first, "--storage", second).assertSuccess();
    fixture.writeKey(Key.parseHex("01"));
    long commonTs = fixture.tasks.waitForCheckpoint(TASK, OptionalLong.empty(), TIMEOUT);
    assertThat(exportState(second, commonTs)).isNotEmpty().isEqualTo(exportState(first, commonTs));
    assertThat(listStoredUrls(0)).containsExactly(first, second);

    var release = new CountDownLatch(1);
    var _ = fixture.holdRequests(request -> request.getObjectName().contains("/second/"), release);
    try {
      // A publish that has passed the proxy can still land, with a checkpoint below this time.
      long outageTs = fixture.client.fetchTimestamp();
      assertThat(
              fixture
                  .tasks
                  .waitForAnyCheckpoint(TASK, OptionalLong.of(outageTs), TIMEOUT)
                  .storageUrl())
          .isEqualTo(first);
      waitForTimeout(
          second,
          timeout -> fixture.tasks.waitForCheckpoint(TASK, OptionalLong.of(outageTs), timeout));
      waitUntil(
          "the pause of the first destination",
          () -> {
            waitForTimeout(second, timeout -> fixture.tasks.pauseTask(TASK, timeout));
            return readCheckpoint(0).getState() == CheckpointState.PAUSED;
          });
    } finally {
      release.countDown();
    }
    fixture.tasks.resumeTask(TASK, TIMEOUT);

    cli.run(
            "task",
            "update",
            "payments",
            "--remove-storage",
            first,
            "--add-storage",
            third,
            "--retention=35d")
        .assertSuccess();
    assertThat(listStoredUrls(0)).containsExactly(second, third);
    assertThat(readCheckpoint(1).task().retention()).contains(Duration.ofDays(35));
    long laterTs = fixture.tasks.waitForCheckpoint(TASK, OptionalLong.empty(), TIMEOUT);
    assertThat(exportState(third, laterTs)).isEqualTo(exportState(second, laterTs));
    JsonNode status = cli.run("task", "status", "payments", "--json").readJson();
    assertThat(
            status
                .get("destinations")
                .valueStream()
                .map(destination -> destination.get("storage_url").asString()))
        .containsExactly(second, third);

    List<TaskStatus> destinations = fixture.tasks.getTaskStatus(TASK).getDestinationsList();
    cli.run("task", "remove", "payments").assertSuccess();
    assertThat(destinations)
        .allSatisfy(
            removed ->
                assertThat(readCheckpoint(removed).getState()).isEqualTo(CheckpointState.REMOVED));
    assertThat(fixture.tasks.listTasks()).isEmpty();
  }

  /**
   * Repeats {@code command} if it times out before it has resolved the task. It must never succeed.
   */
  private static void waitForTimeout(String storageUrl, Consumer<Duration> command) {
    waitUntil(
        "a timeout that names " + storageUrl,
        () ->
            assertThrows(UnavailableException.class, () -> command.accept(Duration.ofSeconds(2)))
                .getMessage()
                .contains("destination %s: timed out".formatted(storageUrl)));
  }

  private String exportState(String storageUrl, long timestamp) {
    return cli.run(
            "export",
            "--storage",
            storageUrl,
            "--task=payments",
            "--encoding=hex",
            "--to=" + timestamp)
        .assertSuccess()
        .stdout();
  }

  private List<String> listStoredUrls(int index) {
    return readCheckpoint(index).task().destinations().stream()
        .map(Destination::storageUrl)
        .toList();
  }

  private Checkpoint readCheckpoint(int index) {
    TaskSpec spec = TaskRegistry.of(fixture.metadata).readState().listLiveTasks().get(index).spec();
    return readCheckpoint(spec.storageUrl(), spec.incarnation());
  }

  private Checkpoint readCheckpoint(TaskStatus destination) {
    return readCheckpoint(
        destination.getStorageUrl(), new IncarnationId(destination.getIncarnation()));
  }

  private Checkpoint readCheckpoint(String storageUrl, IncarnationId incarnation) {
    try (ObjectStore store =
        ObjectStores.open(
            storageUrl, S3Settings.fromEnvironment(fixture.cluster.getEnvironment()))) {
      return new CheckpointStore(store, new BackupLayout(TASK, incarnation)).readCheckpoint();
    }
  }
}
