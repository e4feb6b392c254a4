package io.tidemark.etcd;

import static io.tidemark.etcd.Programs.runTidemark;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.etcd.Programs.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs a backup on chosen ports, as a user of etcd whose permissions change. */
class BackupStartIT {
  /** Above the ports of {@link EtcdCluster}, and below the ephemeral ones. */
  private static final int FIRST_BASE_PORT = 15_000;

  private static final int PORT_COUNT = 100;
  private static final Pattern PORT = Pattern.compile("127\\.0\\.0\\.1:(\\d+)");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private EtcdCluster source;

  @BeforeEach
  void startEtcd() throws IOException {
    source = new EtcdCluster(directory, 1);
  }

  @AfterEach
  void stopProcesses() {
    runTidemark("cluster down --directory=%s", directory.resolve("backup"));
    source.close();
  }

  @Test
  void usesTheBasePortAndStallsWhileItMayNotWriteTheMarker() throws Exception {
    String options =
        "--task=etcd --storage=file://" + Files.createDirectory(directory.resolve("storage"));
    int basePort = findFreeBasePort();
    runTidemark(
            "backup start --source=%s %s --directory=%s --base-port=%d",
            createUserUrl(), options, directory.resolve("backup"), basePort)
        .checkSuccess();
    String processes =
        runTidemark("cluster status --directory=%s --json", directory.resolve("backup")).output();
    assertThat(PORT.matcher(processes).results().map(port -> Integer.parseInt(port.group(1))))
        .contains(basePort)
        .allMatch(port -> port >= basePort && port < basePort + PORT_COUNT);

    source.revokeRole("marker");
    source.putAsRoot("during-stall");

    Result status =
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> runTask("status etcd"),
                it -> it.output().contains("grant-permission ROLE readwrite /tidemark/marker"));
    assertThat(status.getField("state")).isEqualTo("running");
    assertThat(status.output()).containsPattern("\"blockers?\":.*/tidemark/marker");
    assertThat(runTidemark("export %s --to=latest", options).checkSuccess().output()).isEmpty();

    source.grantPermission("marker-again", "readwrite", "/tidemark/marker");

    runTask("wait etcd --until=now --timeout=2m").checkSuccess();
    assertThat(runTidemark("export %s --to=latest", options).checkSuccess().output())
        .isEqualTo("{\"key\":\"during-stall\",\"value\":\"\"}\n");
  }

  private String createUserUrl() throws Exception {
    Path user = Certificates.createCertificate(directory, "unprivileged");
    source.enableAuthentication();
    source.grantPermission("reader", "read", "", "--prefix");
    source.grantPermission("marker", "readwrite", "/tidemark/marker");
    Path server =
        source.restartWithNewCertificate("--client-cert-auth", "--trusted-ca-file=" + user);
    return "%s?cacert=%s&cert=%s&key=%s"
        .formatted(source.getTlsUrl(), server, user, user.resolveSibling("key.pem"));
  }

  private Result runTask(String arguments) {
    return runTidemark(
        "task %s --json --cluster=%s", arguments, directory.resolve("backup/cluster.toml"));
  }

  private static int findFreeBasePort() {
    return IntStream.iterate(FIRST_BASE_PORT, port -> port + PORT_COUNT)
        .filter(port -> IntStream.range(port, port + PORT_COUNT).allMatch(EtcdCluster::isPortFree))
        .findFirst()
        .orElseThrow();
  }
}
