package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Faults that stop neither commits nor the checkpoint, but reduce the cluster's redundancy. */
class StandbyFaultIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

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

  @Test
  void nodeListNamesEachPlacementServerWhileItsDiskFails() throws IOException {
    for (ProcessSpec server : cluster.listProcesses(ProcessRole.PLACEMENT)) {
      String name = server.name();
      Path file = cluster.getDataDirectory(name).resolve("timestamp-bound");
      // The server can create the file again between both calls.
      await()
          .atMost(TIMEOUT)
          .ignoreException(FileAlreadyExistsException.class)
          .untilAsserted(
              () -> {
                Files.deleteIfExists(file);
                Files.createDirectory(file);
              });

      waitForFault("Server %s: its disk fails: cannot write ".formatted(name));

      Files.delete(file);
      waitForNoFault();
    }
  }

  @Test
  void nodeListNamesACoordinatorWhileItsAddressIsReused() throws IOException {
    ProcessSpec coordinator = cluster.listProcesses(ProcessRole.COORDINATOR).getLast();
    // It hands over any term, and its successor publishes.
    cluster.stopProcess(coordinator.name());

    try (var _ =
        new ServerSocket(coordinator.port(), 1, InetAddress.getByName(coordinator.host()))) {
      waitForFault("Server %s: does not answer at ".formatted(coordinator.name()));
      assertThat(cli.run("node", "list", "--json").readJson().findValuesAsString("server"))
          .contains(coordinator.name());
    }

    cluster.startProcess(coordinator.name());
    waitForNoFault();
  }

  private void waitForFault(String expectedText) {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(listNodes()).contains(expectedText));
    cli.run("task", "wait", "payments", "--until=now").assertSuccess();
  }

  private void waitForNoFault() {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(listNodes()).doesNotContain("Server "));
  }

  private String listNodes() {
    return cli.run("node", "list").assertSuccess().stdout();
  }
}
