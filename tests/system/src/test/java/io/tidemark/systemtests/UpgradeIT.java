package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.process.PortReservation;
import io.tidemark.launcher.process.Programs;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.systemtests.fixture.Cli;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Continues a cluster that release 0.1.0 wrote before it was killed. Never regenerate the fixture.
 *
 * <p>It holds a cluster plan, ZooKeeper's data, a ledger history, replica snapshots, and Raft logs
 * that end with a restore of {@code restored/}. Half of the payments are not yet in the backup of
 * the task {@code running}, and none is in that of {@code paused}.
 */
class UpgradeIT {
  private static final String FIXTURE = "src/test/resources/fixtures/v1/cluster.tar.gz";
  private static final String LEDGER_CHECKSUM = "000000000000023e00507e079028e826";
  private static final Pattern FIXTURE_PORT = Pattern.compile("\\b110(\\d\\d)\\b");
  private static final int PORT_COUNT = 100;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private final PortReservation ports = new PortReservation();

  @Test
  void releasedClusterKeepsItsDataAndCompletesItsBackups() {
    extractFixture();
    try (LocalCluster cluster = LocalCluster.open(directory)) {
      cluster.startCluster();
      Cli cli = Cli.forCluster(cluster);
      assertCoordinatorSavedTheRegistryVersion(cluster);

      assertThat(cli.run("kv", "checksum", "--prefix=a/").assertSuccess().stdout())
          .contains(LEDGER_CHECKSUM);
      assertThat(cli.run("kv", "get", "restored/key").assertSuccess().stdout()).contains("value");
      cli.run(
              "workload",
              "checksum",
              "--at=-1s",
              "--history=" + directory.resolve("ledger.history"),
              "--compare=" + LEDGER_CHECKSUM)
          .assertSuccess();

      cli.run("task", "resume", "paused").assertSuccess();
      String expectedState = cli.run("kv", "scan", "--prefix=a/").assertSuccess().stdout();
      for (String task : List.of("running", "paused")) {
        cli.run("task", "wait", task, "--until=now").assertSuccess();
        assertThat(
                cli.run(
                        "export",
                        "--storage=" + cluster.getStorageUrl(),
                        "--task=" + task,
                        "--to=latest")
                    .assertSuccess()
                    .stdout())
            .isEqualTo(expectedState);
      }
    }
  }

  /** The earlier release left no record of a removal, so nodes need the version of its last one. */
  private static void assertCoordinatorSavedTheRegistryVersion(LocalCluster cluster) {
    try (MetadataClient metadata = MetadataClient.connect(cluster.loadConfig())) {
      assertThat(
              new Document<>(metadata.getSession(), "/unrecorded-ends-version", Long.class, 0L)
                  .readValue())
          .isPositive();
    }
  }

  private void extractFixture() {
    Programs.runProgram("tar", "--extract", "--file=" + FIXTURE, "--directory=" + directory)
        .getOutputOrThrow();
    int basePort = ports.reservePorts(PORT_COUNT);
    for (String name : List.of("plan.json", "cluster.toml")) {
      Path file = directory.resolve(name);
      TextFiles.writeText(
          file,
          FIXTURE_PORT
              .matcher(TextFiles.readText(file))
              .replaceAll(port -> Integer.toString(basePort + Integer.parseInt(port.group(1)))));
    }
  }
}
