package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The operator's override, for groups that cannot continue because members are gone. */
class LostReplicasIT {
  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  private final LocalCluster cluster = fixture.getCluster();
  private final Cli cli = fixture.getCli();

  @Test
  void forcedRemovalFailsTheTasksAndRecoversFromTheSurvivors() {
    cli.run("kv", "put", "key", "value").assertSuccess();
    cli.run("task", "start", "orders", "--storage=" + cluster.getStorageUrl()).assertSuccess();
    cli.run("node", "wait").assertSuccess();

    // The notices precede the request, so a refused command prints them too.
    for (CliResult refused :
        List.of(
            cli.run("group", "override", "1"), cli.run("node", "remove", "node-1", "--force"))) {
      refused.assertFailure(ExitCode.FAILURE, "the cluster becomes read-only");
    }

    // A member that crashes before a dead one is demoted cannot tell whether its disk is current.
    List.of("node-1", "node-2").forEach(cluster::pauseProcess);
    List.of("node-1", "node-2").forEach(cluster::killProcess);
    cluster.startProcess("node-2");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> cli.run("node", "list").stdout().contains("no leader"));
    waitUntilSessionExpires("node-1");
    cli.run("node", "remove", "node-1").assertFailure(ExitCode.FAILURE, "holds 3 replicas");
    cli.run("node", "remove", "node-1", "--force").assertSuccess();
    assertClusterServes();
    assertThat(cli.run("task", "status", "orders").stdout()).contains("failed", "[node-1]");
    try (var metadata = MetadataClient.connect(cluster.loadConfig())) {
      assertThat(WriteLosses.of(metadata).mayAffect("an unfinished restore")).isTrue();
    }

    // The last member alone is no majority of two.
    cluster.stopProcess("node-2");
    cli.run("node", "remove", "node-2", "--force").assertSuccess();
    assertClusterServes();

    // The removed nodes return with their stale disks, and join as new nodes.
    List.of("node-1", "node-2").forEach(cluster::startProcess);
    List.of("node-1", "node-2").forEach(cluster::waitUntilHealthy);
    assertClusterServes();
    assertThat(cli.run("node", "list", "--json").readJson().findValuesAsString("replica_count"))
        .containsExactly("3", "3", "3");
  }

  private void waitUntilSessionExpires(String node) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !cli.run("node", "remove", node).stderr().contains("is running"));
  }

  private void assertClusterServes() {
    cli.run("node", "wait", "--timeout=2m").assertSuccess();
    assertThat(cli.run("kv", "get", "key").assertSuccess().stdout()).contains("value");
  }
}
