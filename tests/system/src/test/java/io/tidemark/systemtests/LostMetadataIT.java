package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.metadata.server.MetadataServer;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook's procedure for the loss of every metadata server's disk. */
class LostMetadataIT {
  private static final TaskName NAME = new TaskName("orders");

  @Test
  void initializeRefusesAndRebuildRecoversTheDataAndTheTask(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (var fixture = new TaskFaultFixture(directory, new ClusterOptions().setRegionCount(12))) {
      LocalCluster cluster = fixture.cluster;
      Cli cli = Cli.forCluster(cluster);
      BackupLayout layout = fixture.startTask(NAME, Duration.ofMillis(200));
      cli.run("kv", "put", "before", "1").assertSuccess();
      fixture.waitForAdvance(layout);
      waitUntil(
          "a copy of the task",
          () -> Files.exists(cluster.getDataDirectory("node-1").resolve("tasks")));
      Checkpoint beforeLoss = fixture.readCheckpoint(layout);

      restartWithoutMetadata(cluster, "node-3");

      cli.run("cluster", "initialize", "--nodes=3")
          .assertFailure(1, "[node-1, node-2] have replicas", "metadata rebuild");

      cli.run("metadata", "rebuild", "--nodes=3").assertSuccess();

      assertThat(cli.run("kv", "get", "before").assertSuccess().stdout()).contains("1");
      cli.run("kv", "put", "after", "2").assertSuccess();
      waitUntil("the task", () -> cli.run("task", "status", NAME.value()).exitCode() == 0);
      cli.run("task", "wait", NAME.value(), "--until=now").assertSuccess();
      assertThat(fixture.readCheckpoint(layout).owner().orElseThrow().epoch())
          .isGreaterThan(beforeLoss.owner().orElseThrow().epoch());
      assertThat(
              cli.run(
                      "export",
                      "--storage=" + cluster.getStorageUrl(),
                      "--task=" + NAME,
                      "--to=latest")
                  .assertSuccess()
                  .stdout())
          .contains("\"before\"", "\"after\"");
    }
  }

  @Test
  void groupThatTheTableHasLostKeepsItsIdAndRebuildRecoversIt(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    try (var fixture = new TaskFaultFixture(directory, new ClusterOptions().setRegionCount(12))) {
      Document<GroupTable> groupTable = StoreMetadata.of(fixture.metadata).getGroupTable();
      List<GroupAssignment> groups = groupTable.readValue().groups();
      GroupAssignment lost = groups.getLast();

      groupTable.updateValue(
          _ -> new GroupTable(lost.group().value(), groups.subList(0, groups.size() - 1)));

      waitUntil("a new group", () -> groupTable.readValue().groups().size() == groups.size());
      assertThat(groupTable.readValue().findGroup(lost.group())).isEmpty();

      Cli.forCluster(fixture.cluster).run("metadata", "rebuild", "--nodes=3").assertSuccess();

      assertThat(groupTable.readValue().findGroup(lost.group()).orElseThrow().replicas())
          .containsExactlyInAnyOrderElementsOf(lost.replicas());
      fixture.waitForAdvance(fixture.startTask(NAME, Duration.ofMillis(200)));
    }
  }

  /** The disk of {@code emptiedNode} is lost as well. */
  private static void restartWithoutMetadata(LocalCluster cluster, String emptiedNode)
      throws IOException {
    cluster.killCluster();
    PathUtils.deleteDirectory(cluster.getDataDirectory(emptiedNode));
    for (ProcessSpec server : cluster.listProcesses(ProcessRole.METADATA)) {
      PathUtils.deleteDirectory(cluster.getDataDirectory(server.name()));
      MetadataServer.bootstrapDirectory(cluster.getDataDirectory(server.name()));
    }
    cluster.listProcesses().forEach(process -> cluster.startProcess(process.name()));
  }
}
