package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code backup close} on a task that publishes nothing. */
class BackupCloseIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options -> options.setNodeCount(1).setProcessCount(ProcessRole.COORDINATOR, 1));

  private final Cli cli = fixture.getCli();
  private final String storage = "--storage=" + fixture.getCluster().getStorageUrl();

  @Test
  void pausedOrStalledTaskIsClosedOnlyOnceItsCoordinatorIsGone() {
    cli.run("task", "start", "payments", storage).assertSuccess();
    cli.run("task", "wait", "payments", "--until=now").assertSuccess();
    cli.run("task", "pause", "payments").assertSuccess();
    closeBackup("1m").assertFailure(ExitCode.FAILURE, "as a live task, which is paused");

    cli.run("task", "resume", "payments").assertSuccess();
    cli.run("task", "wait", "payments", "--until=now").assertSuccess();
    fixture.getCluster().killProcess("node-1");
    closeBackup("1m").assertFailure(ExitCode.FAILURE, "'tidemark task remove' on that cluster");

    fixture.getCluster().killProcess("coordinator-1");
    assertThat(closeBackup("1s").assertSuccess().stdout()).contains("Closed incarnation");
  }

  private CliResult closeBackup(String waitTime) {
    return cli.run("backup", "close", storage, "--task=payments", "--yes", "--wait=" + waitTime);
  }
}
