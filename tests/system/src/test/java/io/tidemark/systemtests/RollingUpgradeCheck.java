package io.tidemark.systemtests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.testkit.history.ExpectedState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a cluster of the previous release one process at a time, under churn and under payments
 * from clients of both releases. {@code tests/system/check-upgrade} builds that release and runs
 * this class.
 */
class RollingUpgradeCheck {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String TASK_NAME = "ledger";

  private final String previousClassPath =
      requireNonNull(
          System.getProperty("tidemark.previous.class.path"), "run tests/system/check-upgrade");
  private final List<Process> workloads = new ArrayList<>();
  private final List<Path> historyFiles = new ArrayList<>();
  private final List<Long> checkedTimestamps = new ArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AfterEach
  void killWorkloads() {
    workloads.forEach(Process::destroyForcibly);
  }

  @Test
  void upgradeUnderLoadKeepsEveryReplicaAndCheckpointExact()
      throws IOException, InterruptedException {
    // The delay keeps placement from undoing the leader transfers at the end.
    startPreviousRelease("--lightweight", "--regions=48", "--set=store.leader_return_delay=1h");
    try (LocalCluster cluster = LocalCluster.open(getClusterDirectory());
        var client = TidemarkClient.connect(cluster.loadConfig())) {
      Cli cli = Cli.forCluster(cluster);
      Cli previousCli = selectPreviousRelease(cli);
      previousCli
          .run("task", "start", TASK_NAME, "--storage=" + cluster.getStorageUrl())
          .assertSuccess();
      int previousVersion = readProtocolVersion(previousCli);
      startLedger(previousCli);
      startLedger(cli);
      workloads.add(previousCli.start("workload", "churn", "--per-minute=200", "--duration=20m"));

      restartProcess(cluster, "node-1", () -> cluster.startProcess("node-1"));
      assertThat(readProtocolVersion(cli)).isEqualTo(previousVersion);
      restartProcess(cluster, "node-1", this::startPreviousRelease);
      for (ProcessSpec process : cluster.listProcesses()) {
        if (process.role() != ProcessRole.OBJECT_STORE) {
          restartProcess(cluster, process.name(), () -> cluster.startProcess(process.name()));
          recordCheckpoint(cli, client);
        }
      }
      assertThat(cli.run("cluster", "version", "--json").readJson().get("outdated_processes"))
          .isEmpty();
      assertThat(readProtocolVersion(cli)).isGreaterThan(previousVersion);
      restartProcess(cluster, "node-1", () -> cluster.startProcess("node-1"));

      stopWorkloads();
      recordCheckpoint(cli, client);
      List<ExpectedState> states = ExpectedState.computeStates(historyFiles, checkedTimestamps);
      assertThat(states.getLast().checksum().keyCount())
          .isGreaterThan(states.getFirst().checksum().keyCount());
      assertEveryReplicaHolds(cluster, client, states.getLast());
      for (ExpectedState state : states) {
        assertThat(readBackupChecksum(cluster, state.timestamp())).matches(state::matchesChecksum);
      }
    }
  }

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  private Cli selectPreviousRelease(Cli cli) {
    return cli.withJvmOptions(
        "-XX:TieredStopAtLevel=1", "-XX:AOTMode=off", "--class-path=" + previousClassPath);
  }

  /** Starts each stopped process with the previous release, and first creates the cluster. */
  private void startPreviousRelease(String... options) {
    List<String> arguments = List.of("cluster", "up", "--directory=" + getClusterDirectory());
    selectPreviousRelease(Cli.create())
        .run(Iterables.toArray(Iterables.concat(arguments, List.of(options)), String.class))
        .assertSuccess();
  }

  private static int readProtocolVersion(Cli cli) {
    return cli.run("cluster", "version", "--json").readJson().get("protocol_version").intValue();
  }

  private void startLedger(Cli cli) {
    historyFiles.add(directory.resolve("ledger-%d.history".formatted(historyFiles.size())));
    workloads.add(
        cli.start(
            "workload",
            "ledger",
            "--rate=200",
            "--duration=20m",
            "--shared-keys=2",
            "--shared-key-rate=2",
            "--long-transaction=2s",
            "--orphan-interval=5s",
            "--seed=" + historyFiles.size(),
            "--history=" + historyFiles.getLast()));
  }

  private void stopWorkloads() throws InterruptedException {
    assertThat(workloads).allMatch(Process::isAlive);
    for (Process workload : workloads) {
      workload.toHandle().destroy();
      assertThat(workload.waitFor(TIMEOUT)).isTrue();
    }
  }

  private static void restartProcess(LocalCluster cluster, String name, Runnable starter) {
    if (cluster.getProcess(name).role() == ProcessRole.NODE) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> Cli.forCluster(cluster).run("node", "check-stop", name).assertSuccess());
    }
    cluster.stopProcess(name);
    starter.run();
    cluster.waitUntilHealthy(name);
  }

  private void recordCheckpoint(Cli cli, TidemarkClient client) {
    checkedTimestamps.add(client.fetchTimestamp());
    cli.run("task", "wait", TASK_NAME, "--until=" + checkedTimestamps.getLast(), "--timeout=3m")
        .assertSuccess();
  }

  /** Reads every group through each of its three replicas in turn. */
  private static void assertEveryReplicaHolds(
      LocalCluster cluster, TidemarkClient client, ExpectedState state) {
    for (ProcessSpec node : cluster.listProcesses(ProcessRole.NODE)) {
      for (GroupRoute route : client.getAdmin().listGroups()) {
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .until(
                () ->
                    client
                        .getAdmin()
                        .transferLeader(new GroupId(route.getGroup()), Optional.of(node.name())),
                node.name()::equals);
      }
      assertThat(client.openSnapshot(state.timestamp()).computeChecksum(KeyRanges.ALL))
          .as(node.name())
          .matches(state::matchesChecksum);
    }
  }

  private static StateChecksum readBackupChecksum(LocalCluster cluster, long timestamp) {
    return StateChecksum.parse(
        Cli.forCluster(cluster)
            .run(
                "backup",
                "verify",
                "--storage=" + cluster.getStorageUrl(),
                "--task=" + TASK_NAME,
                "--from=" + timestamp,
                "--to=" + timestamp,
                "--json")
            .readJson()
            .get("checksum")
            .stringValue());
  }
}
