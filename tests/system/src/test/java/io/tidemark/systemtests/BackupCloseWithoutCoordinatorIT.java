package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code backup close} on a cluster that serves clients, but has no coordinator. */
class BackupCloseWithoutCoordinatorIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options -> options.setNodeCount(1).setProcessCount(ProcessRole.COORDINATOR, 1));

  private final Cli storageOnlyCli =
      Cli.create().withEnvironment(fixture.getCluster().getEnvironment());

  @BeforeAll
  static void startTasksAndKillCoordinator() {
    Cli cli = fixture.getCli();
    for (String task : new String[] {"running", "paused", "unreachable"}) {
      cli.run("task", "start", task, getStorageOption(), "--flush-interval=250ms").assertSuccess();
      cli.run("task", "wait", task, "--until=now").assertSuccess();
      if (!task.equals("running")) {
        cli.run("task", "pause", task).assertSuccess();
      }
    }
    fixture.getCluster().killProcess("coordinator-1");
  }

  @Test
  void refusesATaskWhoseNodesUpload() {
    closeBackup(storageOnlyCli, "running", "10s")
        .assertFailure(ExitCode.FAILURE, "has just been uploaded");
  }

  @Test
  void refusesAPausedTaskOfTheConfiguredCluster() {
    closeBackup(fixture.getCli(), "paused", "10s")
        .assertFailure(ExitCode.FAILURE, "its metadata servers and nodes answer");
  }

  /** Expected to fail: nothing that this command can reach differs from a lost cluster. */
  @Test
  void knownIssueClosesAPausedTaskOfAClusterThatItCannotReach() {
    CliResult result = closeBackup(storageOnlyCli, "unreachable", "1s");

    assertThatThrownBy(() -> assertThat(result.stdout()).doesNotContain("Closed"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Closed incarnation");
  }

  private static CliResult closeBackup(Cli cli, String task, String waitTime) {
    return cli.run(
        "backup", "close", getStorageOption(), "--task=" + task, "--yes", "--wait=" + waitTime);
  }

  private static String getStorageOption() {
    return "--storage=" + fixture.getCluster().getStorageUrl();
  }
}
