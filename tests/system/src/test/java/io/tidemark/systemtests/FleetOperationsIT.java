package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.proto.FleetStatus;
import io.tidemark.api.proto.NodeStatus;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.testkit.bench.BackupHarness;
import io.tidemark.testkit.bench.RunningLoad;
import io.tidemark.testkit.bench.lag.LagSample;
import io.tidemark.testkit.bench.lag.LagSampler;
import io.tidemark.testkit.bench.lag.LagSummary;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.LedgerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Follows the procedures of docs/operations.md in order, on one cluster under payments and churn.
 * It prints the lag of each, and finally compares the backup with the clients' history.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FleetOperationsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int WRITES_PER_SECOND = Integer.getInteger("tidemark.rate", 400);

  private static final List<Long> checkedTimestamps = new ArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static BackupHarness harness;
  @AutoClose static FleetAdmin fleet;
  @AutoClose static RunningLoad load;
  private static LocalCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster() throws IOException {
    ClusterOptions options =
        new ClusterOptions()
            .setLightweight(WRITES_PER_SECOND < 1000)
            .setRegionCount(WRITES_PER_SECOND / 4)
            .setProcessCount(ProcessRole.PLACEMENT, 2)
            .setProcessCount(ProcessRole.COORDINATOR, 2)
            // Short logs make new members start from a snapshot.
            .addConfigOverrides(
                Map.of("store.snapshot_log_bytes", Long.toString(5000L * WRITES_PER_SECOND)))
            .addConfigOverrides(
                Map.of("store.replacement_delay", "5s", "store.leader_return_delay", "2s"));
    harness = new BackupHarness(directory, options, null);
    cluster = harness.getSource();
    cluster.startCluster();
    cli = Cli.forCluster(cluster);
    fleet = new FleetAdmin(cluster.loadConfig());
    harness.startTask(Duration.ofSeconds(2));
    Duration duration = Duration.ofMinutes(30);
    load =
        new RunningLoad(
            harness,
            LedgerOptions.of(WRITES_PER_SECOND, duration, 1),
            new ChurnOptions(300, duration, 1));
  }

  @AfterAll
  static void compareBackupWithHistory() throws IOException {
    load.requestStop();
    load.awaitChurn();
    System.out.println(load.awaitLedger().formatSummary());
    checkedTimestamps.add(harness.waitForCheckpoint());
    try (var client = TidemarkClient.connect(cluster.loadConfig())) {
      long lastTs = checkedTimestamps.getLast();
      assertThat(client.openSnapshot(lastTs).computeChecksum(KeyRanges.ALL))
          .isEqualTo(harness.readBackupChecksum(lastTs));
    }
    harness.destroySource();
    for (ExpectedState state : harness.computeExpectedStates(checkedTimestamps)) {
      assertThat(harness.readBackupChecksum(state.timestamp())).matches(state::matchesChecksum);
    }
  }

  @Test
  @Order(1)
  void refusesUnsafeRequests() {
    cli.run("node", "drain", "node-1").assertFailure(ExitCode.FAILURE, "add a node first");
    cli.run("node", "drain", "placement-1").assertFailure(ExitCode.FAILURE, "no node named");
    cli.run("node", "remove", "node-1", "--force").assertFailure(ExitCode.FAILURE, "is running");
  }

  @ParameterizedTest
  @Order(2)
  @EnumSource(names = "OBJECT_STORE", mode = EnumSource.Mode.EXCLUDE)
  void restartsEveryProcessOfARole(ProcessRole role) throws InterruptedException {
    measureLag(
        "rolling restart of " + role,
        () -> {
          for (ProcessSpec process : cluster.listProcesses(role)) {
            if (role == ProcessRole.NODE) {
              await()
                  .atMost(TIMEOUT)
                  .untilAsserted(
                      () -> cli.run("node", "check-stop", process.name()).assertSuccess());
            }
            cluster.stopProcess(process.name());
            cluster.startProcess(process.name());
            cluster.waitUntilHealthy(process.name());
            fleet.waitUntilSettled(TIMEOUT);
            harness.waitForCheckpoint();
          }
        });
  }

  /** Runs the steps of the runbook's upgrade that follow the rolling restart. */
  @Test
  @Order(3)
  void upgradeEndsWithNoOutdatedProcessAndAnExactDrill() throws IOException, InterruptedException {
    assertThat(cli.run("cluster", "version", "--json").readJson().get("outdated_processes"))
        .isEmpty();
    cli.run("task", "wait", "ledger", "--until=now").assertSuccess();
    long drillTs = harness.waitForCheckpoint();
    checkedTimestamps.add(drillTs);

    String expected =
        cli.run(
                "backup",
                "verify",
                "--storage=" + cluster.getStorageUrl(),
                "--task=ledger",
                "--from=" + drillTs,
                "--to=" + drillTs,
                "--json")
            .readJson()
            .get("checksum")
            .stringValue();

    assertThat(
            harness.restoreIntoNewCluster(
                new ClusterOptions().minimizeFootprint().setNodeCount(1), drillTs))
        .isEqualTo(StateChecksum.parse(expected));
  }

  @Test
  @Order(4)
  void newNodeGetsAGroupWithRegions() throws InterruptedException {
    measureLag(
        "add",
        () -> {
          addNode("node-4");
          cli.run("node", "wait").assertSuccess();
          waitUntilFleet(
              status ->
                  assertThat(status.getNodesList())
                      .hasSize(4)
                      .allMatch(node -> node.getReplicaCount() == 3)
                      .allMatch(node -> node.getLedRegionCount() > 0));
        });
  }

  @Test
  @Order(5)
  void drainsAndRemovesANode() throws InterruptedException {
    measureLag(
        "drain and remove",
        () -> {
          assertThat(
                  cli.run("node", "drain", "node-1", "--json").readJson().get("state").asString())
              .isEqualTo("drained");
          cluster.stopProcess("node-1");
          cli.run("node", "remove", "node-1").assertSuccess();
        });

    assertThat(cli.run("node", "list", "--json").readJson().findValuesAsString("name"))
        .containsExactly("node-2", "node-3", "node-4");
  }

  @Test
  @Order(6)
  void rebuildsTheReplicasOfAKilledNode() throws InterruptedException {
    measureLag(
        "replace",
        () -> {
          fleet.waitUntilSettled(TIMEOUT);
          cluster.killProcess("node-2");
          assertThat(waitUntilNotUp("node-2"))
              .isIn(NodeStatus.State.UNREACHABLE, NodeStatus.State.DOWN);
          addNode("node-5");
          await()
              .atMost(TIMEOUT)
              .ignoreExceptions()
              .untilAsserted(() -> fleet.removeNode("node-2", /* isForced= */ false));
        });

    assertThat(fleet.waitUntilSettled(TIMEOUT).getNodesList())
        .extracting(NodeStatus::getReplicaCount)
        .containsExactly(4, 4, 4);
  }

  @Test
  @Order(7)
  void movesToNewStorageByOverlappingTwoTasks() throws IOException, InterruptedException {
    // The task writes until the cluster stops, so its directory must outlive this test.
    Path newDirectory = Files.createDirectory(directory.resolve("new-storage"));
    String newStorage = "--storage=" + newDirectory.toUri();
    measureLag(
        "second task",
        () -> {
          cli.run("task", "start", "moved", newStorage).assertSuccess();
          cli.run("task", "wait", "moved", "--until=now").assertSuccess();
        });
    long overlapTs = checkedTimestamps.getLast();
    cli.run("task", "wait", "moved", "--until=" + overlapTs).assertSuccess();

    String oldStorage = "--storage=" + cluster.getStorageUrl();
    assertThat(cli.run("export", newStorage, "--task=moved", "--to=" + overlapTs).readJsonLines())
        .isNotEmpty()
        .isEqualTo(
            cli.run("export", oldStorage, "--task=ledger", "--to=" + overlapTs).readJsonLines());
  }

  @Test
  @Order(8)
  void replacesTheDiskOfEveryNodeInTurn() throws InterruptedException {
    measureLag(
        "new disks",
        () -> {
          for (NodeStatus node : fleet.describeFleet().getNodesList()) {
            cluster.killProcess(node.getName());
            assertThat(FileUtils.deleteQuietly(cluster.getDataDirectory(node.getName()).toFile()))
                .isTrue();
            cluster.changePort(node.getName());
            waitUntilFleet(
                status ->
                    assertThat(status.getUnsettledGroupsCount()).isEqualTo(node.getReplicaCount()));
            cluster.startProcess(node.getName());
            fleet.waitUntilSettled(TIMEOUT);
          }
        });
  }

  private static void addNode(String name) {
    cluster.addNode(name, "node-3");
    cluster.startProcess(name);
    waitUntilFleet(
        status -> assertThat(status.getNodesList()).extracting(NodeStatus::getName).contains(name));
  }

  /** Returns the first state of {@code node} other than {@code UP}. */
  private static NodeStatus.State waitUntilNotUp(String node) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Iterables.find(
                        fleet.describeFleet().getNodesList(),
                        status -> status.getName().equals(node))
                    .getState(),
            state -> state != NodeStatus.State.UP);
  }

  private static void waitUntilFleet(Consumer<FleetStatus> assertion) {
    await().atMost(TIMEOUT).untilAsserted(() -> assertion.accept(fleet.describeFleet()));
  }

  /** Samples the lag until the checkpoint has passed the end of {@code procedure}. */
  private static void measureLag(String name, Runnable procedure) throws InterruptedException {
    try (var sampler = LagSampler.open(harness.getStorage(), harness.getLayout())) {
      CompletableFuture<Long> checkpointTs =
          CompletableFuture.runAsync(procedure, Thread.ofPlatform()::start)
              .thenApplyAsync(_ -> harness.waitForCheckpoint(), Thread.ofPlatform()::start);
      List<LagSample> samples = new ArrayList<>();
      do {
        samples.addAll(sampler.collectSamples(Duration.ofMillis(500)));
      } while (!checkpointTs.isDone());
      System.out.println(name + ": " + LagSummary.fromSamples(samples).formatSummary());
      checkedTimestamps.add(checkpointTs.join());
    }
  }
}
