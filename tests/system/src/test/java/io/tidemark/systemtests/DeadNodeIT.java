package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One backup task runs through every restart and override that cannot lose a write. */
class DeadNodeIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  private final LocalCluster cluster = fixture.getCluster();
  private final Cli cli = fixture.getCli();

  @Test
  void taskOutlivesRestartsBesideADeadNodeAndSafeOverrides() {
    cli.run("kv", "put", "key", "value").assertSuccess();
    cli.run("task", "start", "orders", "--storage=" + cluster.getStorageUrl()).assertSuccess();
    cli.run("node", "wait").assertSuccess();
    cli.run("node", "check-stop", "node-2").assertSuccess();

    cluster.killProcess("node-1");
    cluster.stopProcess("node-2");
    cluster.startProcess("node-2");
    assertBackupAdvances();

    waitForThreeGroups("learners: [node-1]");
    cli.run("node", "check-stop", "node-2").assertFailure(ExitCode.FAILURE, "not safe to stop");
    cluster.killProcess("node-3");
    cluster.startProcess("node-3");
    assertBackupAdvances();

    // The remaining voter has rejoined, so it holds every commit of the two voters.
    waitForThreeGroups("waiting for [node-1];");
    cluster.killProcess("node-3");
    cluster.startProcess("node-1");
    waitForThreeGroups("waits for [node-3]");
    removeNode("node-3", "--force");
    assertBackupAdvances();

    cluster.startProcess("node-3");
    cluster.waitUntilHealthy("node-3");
    cli.run("node", "wait").assertSuccess();
    List.of("node-1", "node-2").forEach(cluster::pauseProcess);
    List.of("node-1", "node-2").forEach(cluster::killProcess);
    cluster.startProcess("node-2");
    waitForThreeGroups("node-2 has restarted and waits for [node-1]");
    removeNode("node-1", "--force", "--survivor-disks-intact");
    assertBackupAdvances();
  }

  private void waitForThreeGroups(String text) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cli.run("node", "list").stdout().lines())
                    .filteredOn(line -> line.contains(text))
                    .hasSize(3));
  }

  /** Repeats the command until the killed node's session has expired. */
  private void removeNode(String node, String... options) {
    String[] arguments =
        ObjectArrays.concat(new String[] {"node", "remove", node}, options, String.class);
    await().atMost(TIMEOUT).untilAsserted(() -> cli.run(arguments).assertSuccess());
  }

  private void assertBackupAdvances() {
    cli.run("task", "wait", "orders", "--until=now", "--timeout=2m").assertSuccess();
    assertThat(cli.run("kv", "get", "key").assertSuccess().stdout()).contains("value");
  }
}
