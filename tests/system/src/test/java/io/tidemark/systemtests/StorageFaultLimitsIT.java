package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.metadata.election.Election;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.history.LedgerKeys;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Storage faults whose effect outlasts them, or reaches another task. */
class StorageFaultLimitsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;

  private StorageRule rule;

  @BeforeAll
  static void startCluster() {
    fixture = new TaskFaultFixture(directory, new ClusterOptions().setNodeCount(1));
  }

  @AfterEach
  void removeFault() {
    fixture.faults.storage().removeRule(rule);
  }

  /** Expected to fail: one term covers all tasks, so each must rebuild its coverage. */
  @Test
  void knownIssueStorageFaultOfOneTaskEndsTheTermOfAnother() {
    BackupLayout healthy = startTask("healthy");
    BackupLayout faulty = startTask("faulty");
    Election.Leader owner = fixture.waitForElection();

    rule = fixture.rejectWrites(owner.name(), faulty.getRootDirectory());
    fixture.waitForAdvance(faulty);
    fixture.waitForAdvance(healthy);

    long epoch = fixture.readCheckpoint(healthy).owner().orElseThrow().epoch();
    assertThatThrownBy(() -> assertThat(epoch).as("healthy task's epoch").isEqualTo(owner.epoch()))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("healthy task's epoch");
  }

  @Test
  void closeKeepsTheTaskOfAClusterThatIsCutOffFromStorage() {
    BackupLayout layout = startTask("cut-off");
    rule = StorageRule.of(_ -> true, StorageFault.Reject.SLOW_DOWN);
    fixture.faults.storage().addRule(rule);

    closeBackup(layout).assertFailure(ExitCode.USAGE_ERROR, "--lost-cluster");
    closeBackup(layout, "--cluster=" + fixture.cluster.getConfigFile())
        .assertFailure(ExitCode.FAILURE, "as a live task");

    fixture.writeKey(LedgerKeys.getBalanceKey(1));
    assertThat(fixture.readCheckpoint(layout).getState()).isEqualTo(CheckpointState.RUNNING);
  }

  private static BackupLayout startTask(String name) {
    BackupLayout layout = fixture.startTask(new TaskName(name), Duration.ofMillis(200));
    fixture.waitForAdvance(layout);
    return layout;
  }

  /** The command reaches storage past the proxy. */
  private static CliResult closeBackup(BackupLayout layout, String... options) {
    String storage = "--storage=" + fixture.cluster.getStorageUrl();
    String[] command = {"backup", "close", storage, "--task=" + layout.task(), "--yes"};
    return Cli.create()
        .withEnvironment(fixture.cluster.getEnvironment())
        .run(ObjectArrays.concat(command, options, String.class));
  }
}
