package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Losses of state that replication cannot repair. */
class LostDisksIT {
  private static final TaskName NAME = new TaskName("orders");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  @AutoClose private TaskFaultFixture fixture;
  private BackupLayout layout;

  @BeforeEach
  void startTask() throws IOException {
    fixture =
        new TaskFaultFixture(
            Files.createTempDirectory(directory, "cluster"),
            new ClusterOptions().setRegionCount(12));
    layout = fixture.startTask(fixture.createOptions(NAME, Duration.ofMillis(200)));
    fixture.waitForAdvance(layout);
  }

  @Test
  void removalReachesStorageAfterTheRegistryHasReverted() throws IOException {
    Path metadataDirectory = fixture.cluster.getDataDirectory("metadata-1");
    Path oldCopy = directory.resolve("old-metadata");
    PathUtils.copyDirectory(metadataDirectory, oldCopy);
    for (int cycle = 0; cycle < 10; cycle++) {
      fixture.tasks.pauseTask(NAME, TIMEOUT);
      fixture.tasks.resumeTask(NAME, TIMEOUT);
    }
    fixture.cluster.killCluster();
    PathUtils.deleteDirectory(metadataDirectory);
    Files.move(oldCopy, metadataDirectory);
    fixture.cluster.startCluster();

    fixture.tasks.removeTask(NAME, TIMEOUT);

    assertThat(fixture.readCheckpoint(layout).getState()).isEqualTo(CheckpointState.REMOVED);
  }

  @Test
  void checkpointStallsWhenGroupsRestartWithoutAnyDisk() throws IOException {
    fixture.cluster.killCluster();
    long lossTs = Timestamps.fromInstant(Instant.now());
    for (ProcessSpec node : fixture.cluster.listProcesses(ProcessRole.NODE)) {
      PathUtils.cleanDirectory(fixture.cluster.getDataDirectory(node.name()));
    }
    fixture.cluster.startCluster();

    waitUntil(
        "a blocker although the empty groups report",
        () -> {
          TaskStatus status = fixture.tasks.getTaskStatus(NAME);
          return status.getProgress().getSlowestNodesCount() > 0
              && status.getProgress().getBlockersCount() > 0;
        });

    assertThat(fixture.readCheckpoint(layout).getFloorTs()).isLessThan(lossTs);
  }
}
