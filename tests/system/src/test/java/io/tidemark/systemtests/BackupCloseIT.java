package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.EndCause;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.storage.ObjectStore;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code backup close} takes the word of the cluster or of the operator, and guesses nothing. */
class BackupCloseIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options -> options.setNodeCount(1).setProcessCount(ProcessRole.COORDINATOR, 1));

  private final Cli cli = fixture.getCli();
  private final LocalCluster cluster = fixture.getCluster();
  private final String storage = "--storage=" + cluster.getStorageUrl();
  private final String clusterId = cluster.loadConfig().clusterId();
  private final String askCluster = "--cluster=" + cluster.getConfigFile();
  private final String stateLoss = "--lost-cluster=" + clusterId;

  @Test
  void closeNeedsTheClustersAnswerOrTheStatementThatItIsLost() {
    String incarnation =
        cli.run("task", "start", "payments", storage, "--json")
            .readJson()
            .get("incarnation")
            .asString();
    cli.run("task", "wait", "payments", "--until=now").assertSuccess();
    closeBackup(storage, stateLoss).assertFailure(ExitCode.FAILURE, "still writing its checkpoint");
    cli.run("task", "start", "running", storage).assertSuccess();
    cli.run("task", "wait", "running", "--until=now").assertSuccess();
    cli.run("task", "pause", "payments").assertSuccess();
    String copyUrl = cluster.getStorageUrl() + "-copy";
    cli.run("backup", "copy", storage, "--task=payments", "--destination=" + copyUrl)
        .assertSuccess();
    cluster.killProcess("coordinator-1");

    // The variable TIDEMARK_CLUSTER is set, and does not count.
    closeBackup(storage).assertFailure(ExitCode.USAGE_ERROR, "--lost-cluster " + clusterId);
    closeBackup(storage, "--lost-cluster=other").assertFailure(ExitCode.FAILURE, clusterId);
    closeBackup(storage, askCluster)
        .assertFailure(ExitCode.FAILURE, "as a live task, which is paused");
    closeBackup(storage, askCluster, stateLoss)
        .assertFailure(ExitCode.FAILURE, "'tidemark task remove' on that cluster");
    cli.run("backup", "close", storage, "--task=running", "--yes", askCluster, stateLoss)
        .assertFailure(ExitCode.FAILURE, "as a live task");
    closeBackup("--storage=" + copyUrl, askCluster).assertSuccess();

    cluster.killProcess("node-1");
    closeBackup(storage, askCluster)
        .assertFailure(ExitCode.FAILURE, "add --lost-cluster " + clusterId);
    cluster.killProcess("metadata-1");
    closeBackup(storage, askCluster)
        .assertFailure(ExitCode.FAILURE, "add --lost-cluster " + clusterId);
    assertThat(readLifecycle(incarnation).state()).isEqualTo(CheckpointState.PAUSED);

    assertThat(closeBackup(storage, askCluster, stateLoss).assertSuccess().stdout())
        .contains("Closed incarnation");
    assertThat(readLifecycle(incarnation).endCause()).hasValue(EndCause.LOST_CLUSTER);
  }

  private Lifecycle readLifecycle(String incarnation) {
    var layout = new BackupLayout(new TaskName("payments"), new IncarnationId(incarnation));
    try (ObjectStore store = cluster.openStorage()) {
      return new CheckpointStore(store, layout).readCheckpoint().lifecycle();
    }
  }

  private CliResult closeBackup(String... options) {
    return cli.run(
        ObjectArrays.concat(
            new String[] {"backup", "close", "--task=payments", "--yes"}, options, String.class));
  }
}
