package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The storage URL of one process leads to another location, in which its requests succeed. */
class WrongLocationIT {
  private static final String NODE = "node-2";
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(200);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;

  private StorageRule rule;

  @BeforeAll
  static void startCluster() {
    var options =
        new ClusterOptions()
            .addConfigOverrides(TaskFaultFixture.DIRECT_UPLOADS)
            .addConfigOverrides(Map.of("store.leader_return_delay", "1s"));
    fixture = new TaskFaultFixture(directory, options.setRegionCount(3));
  }

  @AfterEach
  void removeFault() {
    Optional.ofNullable(rule).ifPresent(fixture.faults.storage()::removeRule);
  }

  @Test
  void anotherNodeUploadsTheGroupsOfANodeInAnEmptyLocation() {
    BackupLayout layout = fixture.startTask(new TaskName("empty"), FLUSH_INTERVAL);
    fixture.waitForAdvance(layout);
    waitUntil("a group led by " + NODE, WrongLocationIT::leadsGroup);

    moveToWrongLocation(NODE);

    waitForUploadFailure(layout, "has no " + layout.getCheckpointName());
    assertAdvancesAndRestores(layout);
    assertThat(leadsGroup()).isFalse();
    removeFault();
    waitUntil("the return of a group to " + NODE, WrongLocationIT::leadsGroup);
    assertAdvancesAndRestores(layout);
  }

  @Test
  void baseSnapshotCompletesBesideANodeInACopy() {
    waitUntil("a group led by " + NODE, WrongLocationIT::leadsGroup);
    moveToWrongLocation(NODE);

    BackupLayout layout = fixture.startTask(new TaskName("snapshot"), FLUSH_INTERVAL);
    copyCheckpoint(layout);

    waitForUploadFailure(layout, "outdated copy");
    assertAdvancesAndRestores(layout);
  }

  @Test
  void ownerInACopyResigns() {
    BackupLayout layout = fixture.startTask(new TaskName("owner"), FLUSH_INTERVAL);
    fixture.waitForAdvance(layout);
    String owner = fixture.waitForElection().name();
    String standby = owner.equals("coordinator-1") ? "coordinator-2" : "coordinator-1";
    // With every checkpoint in the copy, the standby can claim each task there.
    for (TaskRecord task : TaskRegistry.of(fixture.metadata).readState().tasks()) {
      copyCheckpoint(new BackupLayout(task.getName(), task.getIncarnation()));
    }
    moveToWrongLocation(standby);

    fixture.revokeElection(owner);

    waitUntil(
        "the resignation of " + standby,
        () -> Files.readString(fixture.cluster.getLogFile(standby)).contains("location lacks"));
    assertAdvancesAndRestores(layout);
    assertThat(fixture.readCheckpoint(layout).owner().orElseThrow().name()).isEqualTo(owner);
  }

  @Test
  void removalThatAnOwnerWritesToACopyIsAcknowledgedOnlyOnceTheOriginalHasIt() {
    // An owner resigns if it misses uploads, so no task may upload.
    for (TaskRecord task : TaskRegistry.of(fixture.metadata).readState().tasks()) {
      fixture.tasks.removeTask(task.getName(), TaskFaultFixture.TIMEOUT);
    }
    BackupLayout layout = fixture.startTask(new TaskName("removed"), FLUSH_INTERVAL);
    fixture.waitForAdvance(layout);
    fixture.tasks.pauseTask(layout.task(), TaskFaultFixture.TIMEOUT);
    String owner = fixture.waitForElection().name();
    String standby = owner.equals("coordinator-1") ? "coordinator-2" : "coordinator-1";
    moveToWrongLocation(standby);
    fixture
        .storage
        .listObjects(layout.getRootDirectory())
        .forEach(object -> copyObject(object.name()));
    fixture.revokeElection(owner);
    waitUntil("the election of " + standby, () -> fixture.waitForElection().name().equals(standby));

    Cli.forCluster(fixture.cluster)
        .run("task", "remove", layout.task().value(), "--timeout=2m")
        .assertSuccess();

    assertThat(fixture.readCheckpoint(layout).getState()).isEqualTo(CheckpointState.REMOVED);
  }

  @Test
  void taskResumesAfterItsDirectoryIsReplacedUnderAllProcesses(@TempDir Path parent)
      throws IOException {
    Path root = Files.createDirectory(parent.resolve("backup"));
    var name = new TaskName("remounted");
    fixture.startTask(TaskOptions.of(name, "file://" + root).withFlushInterval(FLUSH_INTERVAL));
    fixture.tasks.waitForCheckpoint(name, OptionalLong.empty(), TaskFaultFixture.TIMEOUT);

    Path original = Files.move(root, parent.resolve("original"));
    Path replacement = Files.createDirectory(parent.resolve("replacement"));
    Files.move(original.resolve(name.value()), replacement.resolve(name.value()));
    Files.move(replacement, root);

    fixture.tasks.waitForCheckpoint(name, OptionalLong.empty(), TaskFaultFixture.TIMEOUT);
    fixture.tasks.removeTask(name, TaskFaultFixture.TIMEOUT);
    verifyBackup("file://" + root, name);
  }

  private void moveToWrongLocation(String process) {
    rule =
        StorageRule.of(
            request -> request.source().equals(process), new StorageFault.WrongLocation());
    fixture.faults.storage().addRule(rule);
  }

  private static void copyCheckpoint(BackupLayout layout) {
    copyObject(layout.getCheckpointName());
  }

  private static void copyObject(String name) {
    String url =
        fixture
            .cluster
            .getStorageUrl()
            .replaceFirst("^s3://[^/]+/", "$0" + StorageFault.WrongLocation.DIRECTORY);
    try (ObjectStore copy =
        ObjectStores.open(url, S3Settings.fromEnvironment(fixture.cluster.getEnvironment()))) {
      var _ = copy.createObject(name, fixture.storage.getObject(name).orElseThrow().content());
    }
  }

  private static void waitForUploadFailure(BackupLayout layout, String expectedText) {
    waitUntil(
        "a status that names " + NODE,
        () ->
            fixture
                .tasks
                .getTaskStatus(layout.task())
                .getProgress()
                .getUploadFailuresList()
                .stream()
                .anyMatch(
                    failure ->
                        failure.getNode().equals(NODE)
                            && failure.getDetail().contains(expectedText)));
  }

  private static void assertAdvancesAndRestores(BackupLayout layout) {
    fixture.waitForAdvance(layout);
    verifyBackup(fixture.cluster.getStorageUrl(), layout.task());
  }

  private static void verifyBackup(String storageUrl, TaskName task) {
    Cli.forCluster(fixture.cluster)
        .run("backup", "verify", "--storage=" + storageUrl, "--task=" + task)
        .assertSuccess();
  }

  private static boolean leadsGroup() {
    return fixture.client.getAdmin().listGroups().stream()
        .anyMatch(route -> route.getLeader().getName().equals(NODE));
  }
}
