package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.metadata.election.Election;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.history.LedgerKeys;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Storage faults whose effect outlasts them, or reaches another task. */
class StorageFaultLimitsIT {
  /** A write that was in flight when the fault began makes one attempt refuse. */
  private static final int MAX_CLOSE_ATTEMPTS = 3;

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

  /** Expected to fail: nothing that the command can reach differs from a lost cluster. */
  @Test
  void knownIssueCloseEndsTheTaskOfAClusterThatIsCutOff() {
    BackupLayout layout = startTask("cut-off");
    rule = StorageRule.of(_ -> true, StorageFault.Reject.SLOW_DOWN);
    fixture.faults.storage().addRule(rule);

    var _ = IntStream.range(0, MAX_CLOSE_ATTEMPTS).anyMatch(_ -> closeBackup(layout));

    fixture.writeKey(LedgerKeys.getBalanceKey(1));
    CheckpointState state = fixture.readCheckpoint(layout).getState();
    assertThatThrownBy(() -> assertThat(state).isEqualTo(CheckpointState.RUNNING))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: " + CheckpointState.REMOVED);
  }

  private static BackupLayout startTask(String name) {
    BackupLayout layout = fixture.startTask(new TaskName(name), Duration.ofMillis(200));
    fixture.waitForAdvance(layout);
    return layout;
  }

  /** The command has no configuration of the cluster, and reaches storage past the proxy. */
  private static boolean closeBackup(BackupLayout layout) {
    String storage = "--storage=" + fixture.cluster.getStorageUrl();
    return Cli.create()
            .withEnvironment(fixture.cluster.getEnvironment())
            .run("backup", "close", storage, "--task=" + layout.task(), "--yes", "--wait=1s")
            .exitCode()
        == 0;
  }
}
