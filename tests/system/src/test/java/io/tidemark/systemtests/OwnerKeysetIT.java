package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One coordinator has another keyset than all other servers. */
class OwnerKeysetIT {
  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  /** Relative to each process's working directory. */
  private static final Path KEYSET_FILE = Path.of("target/clusters/OwnerKeysetIT/keyset.json");

  private final LocalCluster cluster = fixture.getCluster();
  private final Cli cli = fixture.getCli();

  @Test
  void standbyCompletesTheBaseSnapshotOfAnOwnerWithTheWrongKeyset(@TempDir Path directory)
      throws IOException {
    Keysets.createKeyset(KEYSET_FILE);
    Files.createDirectories(directory.resolve(KEYSET_FILE).getParent());
    Keysets.createKeyset(directory.resolve(KEYSET_FILE));
    ProcessBuilder misconfigured = copyCommand("coordinator-2").directory(directory.toFile());
    cluster.stopProcess("coordinator-2");
    var nodes = cluster.listProcesses(ProcessRole.NODE);
    nodes.forEach(node -> cluster.pauseProcess(node.name()));
    cli.run(
            "task",
            "start",
            "main",
            "--storage=" + cluster.getStorageUrl(),
            "--encryption-keyset=/proc/self/cwd/" + KEYSET_FILE)
        .assertSuccess();
    cluster.stopProcess("coordinator-1");
    nodes.forEach(node -> cluster.resumeProcess(node.name()));

    Process owner = misconfigured.start();
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () ->
                  assertThat(cli.run("task", "status", "main").stdout())
                      .contains("on coordinator-2, the primary key", "install the task's keyset")
                      .containsPattern("Cannot upload: +coordinator-2: the primary key"));
      cli.run(
              "task",
              "start",
              "refused",
              "--storage=" + cluster.getStorageUrl(),
              "--encryption-keyset=/proc/self/cwd/" + KEYSET_FILE)
          .assertFailure(ExitCode.FAILURE, "on coordinator-2, but another on [node-");

      cluster.startProcess("coordinator-1");

      cli.run("task", "wait", "main", "--until=now", "--timeout=2m").assertSuccess();
      assertThat(cli.run("task", "status", "main", "--json").readJson().get("owner").asString())
          .isEqualTo("coordinator-1");
      assertThat(owner.isAlive()).isTrue();
      cli.run(
              "backup",
              "verify",
              "--storage=" + cluster.getStorageUrl(),
              "--task=main",
              "--encryption-keyset=" + KEYSET_FILE.toAbsolutePath())
          .assertSuccess();
    } finally {
      var _ = owner.destroyForcibly().onExit().join();
    }
  }

  private ProcessBuilder copyCommand(String processName) throws IOException {
    long processId = cluster.findHandle(processName).orElseThrow().pid();
    String commandLine = Files.readString(Path.of("/proc/%d/cmdline".formatted(processId)));
    var builder = new ProcessBuilder(Splitter.on('\0').omitEmptyStrings().splitToList(commandLine));
    builder.environment().putAll(cluster.getEnvironment());
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(cluster.getLogFile(processName).toFile()));
  }
}
