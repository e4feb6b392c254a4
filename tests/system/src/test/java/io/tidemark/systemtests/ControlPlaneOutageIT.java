package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.process.Programs;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks recover unaided and exactly after processes lose ZooKeeper or the timestamp service. */
class ControlPlaneOutageIT {
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(200);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture = new TaskFaultFixture(directory, new ClusterOptions().setRegionCount(12));
  }

  @Test
  void nodesThatMissedPauseRemovalAndRegistrationServeTheNewTask() {
    var name = new TaskName("replaced");
    BackupLayout removed = startTask(name);
    fixture.waitForAdvance(removed);

    BiPredicate<String, String> partition =
        (sender, receiver) -> sender.startsWith("metadata") && receiver.startsWith("node");
    fixture.faults.network().addPartition(partition);
    BackupLayout successor;
    try {
      fixture.tasks.pauseTask(name, TIMEOUT);
      fixture.tasks.removeTask(name, TIMEOUT);
      successor = startTask(name);
      fixture.client.getAdmin().splitRegion(Key.ofUtf8("split"));
    } finally {
      fixture.faults.network().removePartition(partition);
    }
    Checkpoint finalCheckpoint = fixture.readCheckpoint(removed);

    assertAdvancesExactly(successor);
    assertThat(fixture.readCheckpoint(removed)).isEqualTo(finalCheckpoint);
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata-1", "placement-1"})
  void taskResumesAfterOutageOfManyFlushIntervals(String process) {
    var name = new TaskName(process);
    BackupLayout layout = startTask(name);
    fixture.waitForAdvance(layout);

    fixture.cluster.killProcess(process);
    try {
      assertThatThrownBy(
              () ->
                  fixture.tasks.waitForCheckpoint(
                      name, OptionalLong.empty(), FLUSH_INTERVAL.multipliedBy(25)))
          .isInstanceOf(UnavailableException.class);
    } finally {
      fixture.cluster.startProcess(process);
    }

    assertAdvancesExactly(layout);
  }

  /** Expected to fail: ZooKeeper halts when it cannot write, so it needs a restart. */
  @Test
  void knownIssueMetadataServerOutlastsADiskThatRefusesWrites() {
    BackupLayout layout = startTask(new TaskName("full-disk"));
    fixture.waitForAdvance(layout);
    ProcessHandle server = fixture.cluster.findHandle("metadata-1").orElseThrow();

    Programs.runProgram("prlimit", "--pid=" + server.pid(), "--fsize=0").getOutputOrThrow();
    boolean isAlive;
    try {
      isAlive = !RetryPolicy.forPolling(TIMEOUT).waitUntil(() -> !server.isAlive());
    } finally {
      fixture.cluster.killProcess("metadata-1");
      fixture.cluster.startProcess("metadata-1");
    }

    assertAdvancesExactly(layout);
    assertThatThrownBy(() -> assertThat(isAlive).as("the metadata server runs").isTrue())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the metadata server runs");
  }

  private static BackupLayout startTask(TaskName name) {
    return fixture.startTask(name, FLUSH_INTERVAL);
  }

  private static void assertAdvancesExactly(BackupLayout layout) {
    fixture.tasks.waitForCheckpoint(layout.task(), OptionalLong.empty(), TIMEOUT);
    fixture.waitForAdvance(layout);
    Backup backup = Backup.open(fixture.storage, layout, Encryption.NONE);
    long checkpointTs = backup.getCheckpointTs();
    assertThat(
            new BackupReader(backup, SortResources.forProcess())
                .computeChecksum(checkpointTs, KeyRanges.ALL))
        .isEqualTo(fixture.client.openSnapshot(checkpointTs).computeChecksum(KeyRanges.ALL));
  }
}
