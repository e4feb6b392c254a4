package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskBlocker.Reason;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.client.admin.RegionLocation;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.metadata.election.Election;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.storage.WriteResult;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Causes each reason code of {@code task status} on a real cluster. */
class StallDiagnosisIT {
  private static final TaskName NAME = new TaskName("payments");
  private static final Key KEY = Key.ofUtf8("a/50");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;

  private final List<Runnable> repairs = new ArrayList<>();
  private BackupLayout layout;
  private RegionLocation region;

  @BeforeAll
  static void startCluster() {
    fixture =
        new TaskFaultFixture(
            directory,
            new ClusterOptions()
                .addConfigOverrides(TaskFaultFixture.DIRECT_UPLOADS)
                .setRegionCount(12)
                .addConfigOverrides(Map.of("client.relayed_calls", "false"))
                .addConfigOverrides(
                    Map.of(
                        // No flush asks about a younger lock, as if its primary were unreachable.
                        "store.lock_push_age",
                        "10s",
                        "store.history_window",
                        "5s",
                        "store.max_backlog_bytes",
                        Long.toString(Long.MAX_VALUE))));
  }

  @BeforeEach
  void startHealthyTask() {
    startTask();
    waitUntilHealthy();
    region = fixture.client.getAdmin().findRegion(KEY);
  }

  @AfterEach
  void removeTask() {
    repairFaults();
    fixture.tasks.removeTask(NAME, TIMEOUT);
  }

  @Test
  void reportsNoOwnerFromStorageAloneWhenAllCoordinatorsAreDown() {
    for (ProcessSpec coordinator : fixture.cluster.listProcesses(ProcessRole.COORDINATOR)) {
      fixture.cluster.stopProcess(coordinator.name());
      repairs.add(() -> fixture.cluster.startProcess(coordinator.name()));
    }

    JsonNode status =
        Cli.forCluster(fixture.cluster).run("task", "status", NAME.value(), "--json").readJson();

    assertThat(status.at("/blockers/0/reason").asString()).isEqualTo("no_owner");
    assertThat(status.get("owner").isNull()).isTrue();
    assertThat(status.get("checkpoint_ts").asLong())
        .isEqualTo(fixture.readCheckpoint(layout).getBaselineTs());
    assertRecovery();
  }

  @Test
  void reportsSnapshotAndResumesItUnderNewOwner() {
    fixture.tasks.removeTask(NAME, TIMEOUT);
    rejectWrites(region.leader(), "/snapshot/");
    startTask();

    assertThat(waitForBlocker(Reason.SNAPSHOT, this::namesLeader).getState())
        .isEqualTo(TaskStatus.State.SNAPSHOTTING);
    fixture.revokeElection(fixture.waitForElection().name());
    assertThat(waitForBlocker(Reason.SNAPSHOT, this::namesLeader).hasCheckpointTs()).isFalse();
    assertRecovery();
  }

  @Test
  void reportsNoReportWhenCoordinatorsCannotHearOneNode() {
    BiPredicate<String, String> partition =
        (from, to) -> from.equals(region.leader()) && to.startsWith("coordinator");
    fixture.faults.network().addPartition(partition);
    repairs.add(() -> fixture.faults.network().removePartition(partition));

    waitForBlocker(
        Reason.NO_REPORT,
        blocker ->
            namesLeader(blocker)
                && namesKey(blocker)
                && blocker.getDetail().contains("cannot reach"));
    assertRecovery();
  }

  @Test
  void reportsUploadFailingWithTimeUntilBacklogLimit() {
    rejectWrites(region.leader(), "/log/");

    waitForBlocker(
        Reason.UPLOAD_FAILING,
        blocker ->
            namesLeader(blocker) && namesKey(blocker) && blocker.getDetail().contains("503"));
    waitUntil(
        "an estimate",
        () -> fixture.tasks.getTaskStatus(NAME).getProgress().getBacklog().hasSecondsUntilLimit());
    assertThat(fixture.tasks.getTaskStatus(NAME).getProgress().getBacklog().getLimitBytes())
        .isLessThan(directory.toFile().getTotalSpace());
    assertThat(
            Cli.forCluster(fixture.cluster)
                .run("task", "status", NAME.value())
                .assertSuccess()
                .stdout())
        .contains("running (STALLED)", "upload_failing on " + region.leader(), "the task fails in");
    assertRecovery();
  }

  @Test
  void reportsPredecessorWhenRegionLeavesNodeThatCannotUpload() {
    rejectWrites(region.leader(), "/log/");
    fixture.writeKey(KEY);
    ClusterAdmin admin = fixture.client.getAdmin();
    GroupRoute target =
        admin.listGroups().stream()
            .filter(route -> !route.getLeader().getName().equals(region.leader()))
            .findFirst()
            .orElseThrow();
    admin.moveRegion(KEY, new GroupId(target.getGroup()));

    waitForBlocker(Reason.PREDECESSOR, blocker -> namesLeader(blocker) && namesKey(blocker));
    assertRecovery();
  }

  @Test
  void reportsLockUntilItHasAFloor() throws Exception {
    fixture.abandonLock(KEY, Duration.ofSeconds(10));

    waitForBlocker(Reason.LOCK, blocker -> namesLeader(blocker) && namesKey(blocker));
    assertRecovery();
  }

  @Test
  void reportsPublishFailingAndDoesNotAcknowledgePause() {
    rejectWrites("coordinator", "/checkpoint.json");

    waitForBlocker(Reason.PUBLISH_FAILING, blocker -> blocker.getDetail().contains("503"));
    assertThatThrownBy(() -> fixture.tasks.pauseTask(NAME, Duration.ofSeconds(2)))
        .isInstanceOf(UnavailableException.class);
    repairFaults();
    waitUntil(
        "the owner to finish the pause",
        () -> fixture.readCheckpoint(layout).getState() == CheckpointState.PAUSED);
  }

  @Test
  void reportsPausedAndHoldsCheckpointAcrossOwnerChange() {
    long pausedTs = fixture.tasks.pauseTask(NAME, TIMEOUT).getCheckpointTs();
    Election.Leader owner = fixture.waitForElection();
    fixture.revokeElection(owner.name());
    waitUntil(
        "a new owner", () -> fixture.tasks.getTaskStatus(NAME).getOwnerEpoch() > owner.epoch());

    assertThat(waitForBlocker(Reason.PAUSED, _ -> true).getCheckpointTs()).isEqualTo(pausedTs);
    fixture.tasks.resumeTask(NAME, TIMEOUT);
    assertRecovery();
  }

  @Test
  void reportsFailedAndRefusesToResume() {
    TaskRegistry.of(fixture.metadata).failTask(layout.incarnation(), "backlog limit");

    assertThat(
            waitForBlocker(Reason.FAILED, blocker -> blocker.getDetail().equals("backlog limit"))
                .getState())
        .isEqualTo(TaskStatus.State.FAILED);
    waitUntil(
        "the failure in storage",
        () -> fixture.readCheckpoint(layout).getState() == CheckpointState.FAILED);
    assertThatThrownBy(() -> fixture.tasks.resumeTask(NAME, TIMEOUT))
        .hasMessageContaining("can only be removed");
    assertThatThrownBy(() -> fixture.tasks.waitForCheckpoint(NAME, OptionalLong.empty(), TIMEOUT))
        .hasMessageContaining("will not reach");
  }

  @Test
  void reportsHistoryUnavailableWhenStorageRevertsTheCheckpoint() {
    String name = layout.getCheckpointName();
    byte[] oldContent = fixture.storage.getObject(name).orElseThrow().content();
    long oldTs = CheckpointCodec.decodeCheckpoint(name, oldContent).getBaselineTs();
    waitForRetention(oldTs);
    fixture.waitForAdvance(layout);
    List<ProcessSpec> coordinators = fixture.cluster.listProcesses(ProcessRole.COORDINATOR);
    coordinators.forEach(coordinator -> fixture.cluster.stopProcess(coordinator.name()));
    waitUntil(
        "the revert",
        () ->
            fixture.storage.replaceObject(
                    name, oldContent, fixture.storage.getObject(name).orElseThrow().etag())
                instanceof WriteResult.Accepted);
    fixture.storage.deleteObjects(List.of(layout.getMirrorCheckpointName()));
    coordinators.forEach(coordinator -> fixture.cluster.startProcess(coordinator.name()));

    assertThat(waitForBlocker(Reason.HISTORY_UNAVAILABLE, _ -> true).getCheckpointTs())
        .isEqualTo(oldTs);
  }

  @Test
  void reportsNoLossOfHistoryWhileTheNewOwnerCannotReadTheCheckpoint() {
    waitForRetention(fixture.readCheckpoint(layout).getBaselineTs());
    StorageRule rule =
        StorageRule.of(
            request -> request.source().startsWith("coordinator"),
            new StorageFault.Reject(403, "AccessDenied"));
    fixture.faults.storage().addRule(rule);
    repairs.add(() -> fixture.faults.storage().removeRule(rule));
    List<ProcessSpec> coordinators = fixture.cluster.listProcesses(ProcessRole.COORDINATOR);
    coordinators.forEach(coordinator -> fixture.cluster.stopProcess(coordinator.name()));
    coordinators.forEach(coordinator -> fixture.cluster.startProcess(coordinator.name()));
    waitUntil("an owner", () -> fixture.tasks.getTaskStatus(NAME).hasProgress());

    await()
        .during(Duration.ofSeconds(3))
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(fixture.tasks.getTaskStatus(NAME).getBlockersList())
                    .extracting(TaskBlocker::getReason)
                    .contains(Reason.PUBLISH_FAILING)
                    .doesNotContain(Reason.HISTORY_UNAVAILABLE));
    assertRecovery();
  }

  private void waitForRetention(long timestamp) {
    waitUntil(
        "retention to pass " + timestamp,
        () -> fixture.client.getAdmin().describeGroup(region.group()).getRetentionTs() > timestamp);
  }

  private void startTask() {
    layout = fixture.startTask(NAME, Duration.ofMillis(200));
  }

  private void rejectWrites(String sourcePrefix, String namePart) {
    StorageRule rule = fixture.rejectWrites(sourcePrefix, namePart);
    repairs.add(() -> fixture.faults.storage().removeRule(rule));
  }

  private void repairFaults() {
    repairs.forEach(Runnable::run);
    repairs.clear();
  }

  private void assertRecovery() {
    repairFaults();
    fixture.waitForAdvance(layout);
    waitUntilHealthy();
  }

  private static void waitUntilHealthy() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(fixture.tasks.getTaskStatus(NAME).getBlockersList()).isEmpty());
  }

  @CanIgnoreReturnValue
  private static TaskStatus waitForBlocker(Reason reason, Predicate<TaskBlocker> condition) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> fixture.tasks.getTaskStatus(NAME),
            status ->
                status.getBlockersList().stream()
                    .anyMatch(condition.and(blocker -> blocker.getReason() == reason)));
  }

  private boolean namesLeader(TaskBlocker blocker) {
    return blocker.getNode().equals(region.leader());
  }

  private static boolean namesKey(TaskBlocker blocker) {
    return KeyRange.fromMessage(blocker.getRange()).contains(KEY);
  }
}
