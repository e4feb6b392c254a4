package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Faults that stop neither commits nor the checkpoint, but reduce the cluster's redundancy. */
class StandbyFaultIT {
  @RegisterExtension
  static final ClusterExtension fixture = new ClusterExtension(options -> options.setNodeCount(1));

  private final LocalCluster cluster = fixture.getCluster();
  private final Cli cli = fixture.getCli();

  @BeforeAll
  static void startTask() {
    Cli cli = fixture.getCli();
    cli.run("task", "start", "payments", "--storage=" + fixture.getCluster().getStorageUrl())
        .assertSuccess();
    cli.run("task", "wait", "payments", "--until=now").assertSuccess();
  }

  /** Expected to fail: only the server's log shows that it cannot store its timestamp bound. */
  @Test
  void knownIssueStatusOmitsAPlacementServerWhoseDiskFails() throws IOException {
    String name = "placement-1";
    Path file = cluster.getDataDirectory(name).resolve("timestamp-bound");
    cluster.pauseProcess(name);
    Files.delete(file);
    Files.createDirectories(file.resolve("entry"));
    cluster.resumeProcess(name);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> TextFiles.readText(cluster.getLogFile(name)).contains("bound-copy failed"));

    assertStatusOmits(name);
  }

  /** Expected to fail: no command calls the standbys. */
  @Test
  void knownIssueStatusOmitsACoordinatorWhoseAddressIsReused() throws IOException {
    ProcessSpec coordinator = cluster.listProcesses(ProcessRole.COORDINATOR).getLast();
    // It hands over any term, and its successor publishes.
    cluster.stopProcess(coordinator.name());

    try (var _ =
        new ServerSocket(coordinator.port(), 1, InetAddress.getByName(coordinator.host()))) {
      assertStatusOmits(coordinator.name());
    }
  }

  private void assertStatusOmits(String name) {
    cli.run("task", "wait", "payments", "--until=now").assertSuccess();
    String status =
        cli.run("task", "status", "payments").assertSuccess().stdout()
            + cli.run("node", "list").assertSuccess().stdout();

    assertThatThrownBy(() -> assertThat(status).contains(name))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("to contain");
  }
}
