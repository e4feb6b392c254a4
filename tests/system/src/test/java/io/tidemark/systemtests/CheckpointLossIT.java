package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** MinIO loses {@code checkpoint.json}, and lets any write create it again. */
class CheckpointLossIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options ->
              options
                  .setNodeCount(1)
                  .setProcessCount(ProcessRole.COORDINATOR, 1)
                  .setProcessCount(ProcessRole.COMPACTOR, 0));

  private final Cli cli = fixture.getCli();
  private final String storage = "--storage=" + fixture.getCluster().getStorageUrl();
  @AutoClose private final ObjectStore store = fixture.getCluster().openStorage();

  @Test
  void commandsReadNoEarlierCheckpointThatIsCreatedAgain() {
    String name = startTask("late").getCheckpointName();
    byte[] earlierContent = store.getObject(name).orElseThrow().content();
    cli.run("task", "wait", "late", "--until=now").assertSuccess();
    cli.run("task", "pause", "late").assertSuccess();
    String expectedTs = readCheckpointTs("late");

    store.deleteObjects(List.of(name));
    store.putImmutable(name, earlierContent);

    assertThat(readCheckpointTs("late")).isEqualTo(expectedTs);
  }

  @Test
  void nextOwnerRestoresALostCheckpoint() {
    String name = startTask("lost").getCheckpointName();
    fixture.getCluster().killProcess("coordinator-1");
    store.deleteObjects(List.of(name));

    fixture.getCluster().startProcess("coordinator-1");

    cli.run("task", "wait", "lost", "--until=now").assertSuccess();
    cli.run("backup", "verify", storage, "--task=lost").assertSuccess();
  }

  @Test
  void repairRestoresTheCopyOfAPausedOrRemovedTask() {
    String name = startTask("repaired").getCheckpointName();
    for (String command : List.of("pause", "remove")) {
      cli.run("task", command, "repaired").assertSuccess();
      byte[] expected = store.getObject(name).orElseThrow().content();
      store.deleteObjects(List.of(name));

      cli.run("backup", "repair", storage, "--task=repaired", "--yes").assertSuccess();

      assertThat(new String(store.getObject(name).orElseThrow().content(), UTF_8))
          .isEqualTo(new String(expected, UTF_8));
    }
  }

  @Test
  void repairKeepsARemovalWhoseFinalCopyIsDamaged() {
    BackupLayout layout = startTask("damaged");
    cli.run("task", "remove", "damaged").assertSuccess();
    String expectedTs = readCheckpointTs("damaged");
    store.deleteObjects(List.of(layout.getCheckpointName(), layout.getFinalCheckpointName()));
    store.putImmutable(layout.getFinalCheckpointName(), new byte[10]);

    cli.run("backup", "repair", storage, "--task=damaged", "--yes").assertSuccess();

    assertThat(readCheckpointTs("damaged")).isEqualTo(expectedTs);
    assertThat(cli.run("backup", "list", storage, "--task=damaged").stdout()).contains("removed");

    store.deleteObjects(List.of(layout.getCheckpointName(), layout.getMirrorCheckpointName()));

    cli.run("backup", "repair", storage, "--task=damaged", "--yes").assertSuccess();

    assertThat(cli.run("backup", "list", storage, "--task=damaged").stdout()).contains("removed");
    cli.run("backup", "verify", storage, "--task=damaged").assertSuccess();
  }

  @Test
  void repairKeepsARemovalWhoseFinalCopyIsLostAndWhoseMirrorPrecedesIt() {
    BackupLayout layout = startTask("revived");
    byte[] runningMirror =
        store.getObject(layout.getMirrorCheckpointName()).orElseThrow().content();
    cli.run("task", "wait", "revived", "--until=now").assertSuccess();
    cli.run("task", "remove", "revived").assertSuccess();
    long removedTs = Long.parseLong(readCheckpointTs("revived"));
    store.deleteObjects(
        List.of(
            layout.getCheckpointName(),
            layout.getFinalCheckpointName(),
            layout.getMirrorCheckpointName()));
    store.putImmutable(layout.getMirrorCheckpointName(), runningMirror);

    cli.run("backup", "repair", storage, "--task=revived", "--yes").assertSuccess();

    assertThat(Long.parseLong(readCheckpointTs("revived"))).isGreaterThanOrEqualTo(removedTs);
    assertThat(cli.run("backup", "list", storage, "--task=revived").stdout()).contains("removed");
    cli.run("backup", "verify", storage, "--task=revived").assertSuccess();
  }

  @Test
  void repairedTaskContinuesIfItsClusterStillRunsIt() {
    BackupLayout layout = startTask("kept");
    fixture.getCluster().killProcess("coordinator-1");
    long publishedTs = Long.parseLong(readCheckpointTs("kept"));
    store.deleteObjects(List.of(layout.getCheckpointName()));
    store.putImmutable(layout.getCheckpointName(), new byte[10]);
    cli.run("kv", "put", "kept", "without an owner").assertSuccess();

    CliResult repair = cli.run("backup", "repair", storage, "--task=kept", "--yes");
    long repairedTs = Long.parseLong(readCheckpointTs("kept"));
    fixture.getCluster().startProcess("coordinator-1");

    assertThat(repair.assertSuccess().stdout()).contains("stays running");
    assertThat(repairedTs).isGreaterThanOrEqualTo(publishedTs);
    cli.run("task", "wait", "kept", "--until=now").assertSuccess();
    cli.run("backup", "verify", storage, "--task=kept").assertSuccess();
    assertThat(cli.run("export", storage, "--task=kept", "--to=latest").stdout())
        .contains("without an owner");
  }

  @Test
  void deletionOfTheWholeBackupStallsTheTask() {
    String directory = startTask("deleted").getRootDirectory();

    store.deleteObjects(store.listObjects(directory).map(ObjectSummary::name).toList());

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> assertThat(cli.run("task", "status", "deleted").stdout()).contains("is missing"));
    cli.run("task", "wait", "deleted", "--until=now", "--timeout=3s")
        .assertFailure(ExitCode.FAILURE, "timed out");
  }

  private BackupLayout startTask(String task) {
    String incarnation =
        cli.run("task", "start", task, storage, "--flush-interval=100ms", "--json")
            .readJson()
            .get("incarnation")
            .asString();
    cli.run("task", "wait", task, "--until=now").assertSuccess();
    return new BackupLayout(new TaskName(task), new IncarnationId(incarnation));
  }

  private String readCheckpointTs(String task) {
    return cli.run("backup", "describe", storage, "--task=" + task, "--json")
        .readJson()
        .get("checkpoint_ts")
        .asString();
  }
}
