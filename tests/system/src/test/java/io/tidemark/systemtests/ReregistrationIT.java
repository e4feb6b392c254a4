package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * One name is registered and removed 200 times, with earlier and later start times, delayed uploads
 * and publishes, and owner changes, beside a second task that must keep advancing.
 */
class ReregistrationIT {
  private static final int CYCLE_COUNT = 200;
  private static final int CYCLES_PER_OWNER_CHANGE = 15;
  private static final TaskName NAME = new TaskName("cycled");
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(50);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TaskFaultFixture fixture;

  private final Random random = new Random(1);

  /** Each incarnation's checkpoint at the moment its removal was acknowledged. */
  private final Map<BackupLayout, Checkpoint> finalCheckpoints = new LinkedHashMap<>();

  @Test
  void isolatesIncarnationsAndLeaksNothing() {
    fixture =
        new TaskFaultFixture(
            directory,
            new ClusterOptions()
                .setRegionCount(12)
                .addConfigOverrides(Map.of("store.history_window", "10s")));
    BackupLayout steadyTask =
        fixture.startTask(new TaskName("steady"), FLUSH_INTERVAL.multipliedBy(2));
    fixture.waitForAdvance(steadyTask);
    fixture.faults.storage().addRule(this::chooseDelay);

    for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      runCycle(cycle, steadyTask);
    }

    long endTs = fixture.client.fetchTimestamp();
    waitUntil(
        "retention to pass every removed task",
        () -> {
          RegistryState registry = TaskRegistry.of(fixture.metadata).readState();
          return registry.tasks().size() == 1
              && Math.min(registry.retentionTs(), registry.gcTs()) > endTs;
        });
    waitUntil(
        "only the steady task's cursors",
        () -> listCursorIncarnations().equals(Set.of(steadyTask.incarnation().value())));
    finalCheckpoints.forEach(
        (layout, acknowledged) ->
            assertThat(fixture.readCheckpoint(layout)).isEqualTo(acknowledged));
    verifyPublishedIncarnations();
  }

  private void runCycle(int cycle, BackupLayout steadyTask) {
    // Every other start time lies below what the previous incarnation's reports have covered.
    long startTs =
        Timestamps.minus(fixture.client.fetchTimestamp(), Duration.ofSeconds(cycle % 2 * 3L));
    var uploadsBlocked =
        StorageRule.of(
            request -> isCycledWrite(request) && request.getObjectName().contains("/log/"),
            StorageFault.Reject.SLOW_DOWN);
    if (cycle % 4 == 1) {
      fixture.faults.storage().addRule(uploadsBlocked);
    }
    BackupLayout layout =
        fixture.startTask(fixture.createOptions(NAME, FLUSH_INTERVAL).withStartTs(startTs));
    switch (cycle % 4) {
      case 0, 3 ->
          waitUntil(
              "the first publish", () -> fixture.readCheckpoint(layout).publication().isPresent());
      case 1 -> fixture.waitForAdvance(steadyTask);
      default -> {} // The removal races with the claim and the base snapshot.
    }
    if (cycle % CYCLES_PER_OWNER_CHANGE == 0) {
      fixture.revokeElection(fixture.waitForElection().name());
    }
    fixture.tasks.removeTask(NAME, TIMEOUT);

    Checkpoint checkpoint = fixture.readCheckpoint(layout);
    finalCheckpoints.put(layout, checkpoint);
    assertThat(checkpoint.getState()).isEqualTo(CheckpointState.REMOVED);
    assertThat(checkpoint.task().startTs()).isEqualTo(startTs);
    if (cycle % 4 == 1) {
      assertThat(checkpoint.publication())
          .as("a publication that only stale reports could support")
          .isEmpty();
      fixture.faults.storage().removeRule(uploadsBlocked);
    }
  }

  /** Makes some writes time out and arrive during a later cycle. */
  private Optional<StorageFault> chooseDelay(StorageRequest request) {
    boolean isEligible = isCycledWrite(request) && !request.getObjectName().contains("/probe-");
    return isEligible && random.nextInt(20) == 0
        ? Optional.of(new StorageFault.ApplyLate(Duration.ofMillis(random.nextInt(1000))))
        : Optional.empty();
  }

  /** Each incarnation's own objects must prove its last checkpoint. */
  private void verifyPublishedIncarnations() {
    List<BackupLayout> published =
        finalCheckpoints.keySet().stream()
            .filter(layout -> finalCheckpoints.get(layout).publication().isPresent())
            .toList();
    assertThat(published).hasSizeGreaterThanOrEqualTo(CYCLE_COUNT / 2);
    for (BackupLayout layout : published) {
      Backup backup = Backup.open(fixture.storage, layout, Encryption.NONE);
      ScanTotals totals =
          new BackupVerifier(VerificationRequest.FULL, SortResources.forProcess())
              .verifyBackup(backup)
              .totals();
      assertThat(totals.objectCount()).isPositive();
    }
  }

  private Set<String> listCursorIncarnations() {
    ClusterAdmin admin = fixture.client.getAdmin();
    return admin.listGroups().stream()
        .flatMap(
            route ->
                admin
                    .describeGroup(new GroupId(route.getGroup()))
                    .getStreamCursorsMap()
                    .keySet()
                    .stream())
        .collect(toSet());
  }

  private static boolean isCycledWrite(StorageRequest request) {
    return request.isPut() && request.getObjectName().contains("/" + NAME + "/");
  }
}
