package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.UnavailableException;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ClusterCommandsIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setProcessCount(ProcessRole.METADATA, 3));

  private final LocalCluster cluster = fixture.getCluster();
  private final Path directory = cluster.getConfigFile().getParent();

  @AfterEach
  void startStoppedProcesses() {
    cluster.startCluster();
  }

  @Test
  void downStopsPausedProcessesAndUpKeepsData() {
    fixture.getCli().run("kv", "put", "größe", "@value").assertSuccess();
    cluster.pauseProcess("node-2");

    assertThat(runClusterCommand("down").readJson().get("processes"))
        .isNotEmpty()
        .allMatch(process -> process.get("pid").isNull());
    runClusterCommand("up", "--nodes", "4")
        .assertFailure(ExitCode.FAILURE, "--nodes is 4", "has 3");
    runClusterCommand("up", "--tls-directory", "tls")
        .assertFailure(ExitCode.FAILURE, "the existing cluster has no TLS");
    runClusterCommand("up").assertSuccess();

    JsonNode status = runClusterCommand("status").readJson();
    assertThat(status.propertyNames()).contains("config_path", "storage_url", "environment");
    assertThat(status.get("processes").get(0).get("role").asString()).isEqualTo("object-store");
    assertThat(status.get("processes"))
        .allMatch(process -> ProcessHandle.of(process.get("pid").longValue()).isPresent());
    assertThat(fixture.getCli().run("kv", "get", "größe").assertSuccess().stdout())
        .contains("@value");
  }

  @Test
  void startProcessStartsOnlyStoppedProcess() {
    runClusterCommand("start-process", "node-9")
        .assertFailure(ExitCode.FAILURE, "unknown process 'node-9'");
    runClusterCommand("start-process", "node-3").assertFailure(ExitCode.FAILURE, "already running");
    cluster.killProcess("node-3");
    long pid = runClusterCommand("start-process", "node-3").readJson().get("pid").longValue();
    assertThat(cluster.findHandle("node-3")).map(ProcessHandle::pid).contains(pid);
  }

  @Test
  void reusedPidIsNotSignaled() throws IOException {
    cluster.killProcess("coordinator-2");
    Process unrelated = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(directory.resolve("run/coordinator-2/pid"), Long.toString(unrelated.pid()));
      runClusterCommand("stop-process", "coordinator-2").assertSuccess();
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  @Test
  void portInUseCreatesNothing(@TempDir Path parent) {
    String port = Integer.toString(cluster.getProcess("node-1").port());
    fixture
        .getCli()
        .run("cluster", "up", "--directory", parent.resolve("new").toString(), "--base-port", port)
        .assertFailure(ExitCode.FAILURE, "cannot listen on 127.0.0.1:" + port);
    assertThat(parent).isEmptyDirectory();
  }

  /**
   * Servers 1 and 2 acknowledge a write. Server 3 and an erased server 2 must not form a quorum.
   */
  @Test
  void metadataServerWithEmptyDiskDoesNotVote() throws IOException {
    cluster.killProcess("metadata-3");
    try (MetadataClient metadata = connectMetadata()) {
      metadata.openDocument("probe", String.class, "absent").updateValue(_ -> "acknowledged");
    }
    cluster.killProcess("metadata-1");
    cluster.killProcess("metadata-2");
    FileUtils.deleteDirectory(cluster.getDataDirectory("metadata-2").toFile());
    cluster.startProcess("metadata-2");
    cluster.startProcess("metadata-3");
    assertThatThrownBy(() -> MetadataClient.connect(cluster.loadConfig()).close())
        .isInstanceOf(UnavailableException.class);

    cluster.startProcess("metadata-1");
    cluster.waitUntilHealthy("metadata-2");
    try (MetadataClient metadata = connectMetadata()) {
      assertThat(metadata.openDocument("probe", String.class, "absent").readValue())
          .isEqualTo("acknowledged");
    }
  }

  private MetadataClient connectMetadata() {
    return MetadataClient.connectServer(
        cluster.loadConfig(), MetadataClient.DEFAULT_SESSION_TIMEOUT);
  }

  private CliResult runClusterCommand(String subcommand, String... arguments) {
    Stream<String> prefix =
        Stream.of("cluster", subcommand, "--json", "--directory", directory.toString());
    return fixture.getCli().run(Stream.concat(prefix, Stream.of(arguments)).toArray(String[]::new));
  }
}
