package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;

import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The checkpoint advances, and the backup verifies, whatever happens to one uploader. */
class CombinedUploadIT {
  private static final String FIRST_UPLOADER = "node-1";
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(200);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;

  private final List<Runnable> repairs = new ArrayList<>();
  private BackupLayout layout;

  @BeforeAll
  static void startCluster() {
    fixture = new TaskFaultFixture(directory, new ClusterOptions().setRegionCount(3));
  }

  @AfterEach
  void removeFaultsAndTask() {
    repairs.forEach(Runnable::run);
    fixture.tasks.removeTask(layout.task(), TaskFaultFixture.TIMEOUT);
  }

  @Test
  void nodeThatCannotReachStorageRelaysItsSegments() {
    startTask("refused");
    injectFault(new StorageFault.Reject(403, "AccessDenied"));
    assertAdvancesAndVerifies();
  }

  @Test
  void nodeWhoseProbePassesRelaysItsFailingSegments() {
    startTask("probe-passes");
    var rule =
        StorageRule.of(
            request ->
                request.source().equals(FIRST_UPLOADER)
                    && request.isPut()
                    && BackupLayout.isSegmentName(request.getObjectName()),
            StorageFault.Reject.SLOW_DOWN);
    fixture.faults.storage().addRule(rule);
    repairs.add(() -> fixture.faults.storage().removeRule(rule));

    assertAdvancesAndVerifies();
  }

  @Test
  void uploaderWhoseRequestsHangIsReplaced() {
    startTask("hung");
    var release = new CountDownLatch(1);
    repairs.add(release::countDown);
    injectFault(new StorageFault.Hold(release));
    assertAdvancesAndVerifies();
    // The held objects now land as late duplicates.
    release.countDown();
    assertAdvancesAndVerifies();
  }

  @Test
  void uploaderInAWrongLocationIsReplaced() {
    startTask("misplaced");
    injectFault(new StorageFault.WrongLocation());
    assertAdvancesAndVerifies();
  }

  @Test
  void baseSnapshotCompletesBesideANodeInAWrongLocation() {
    injectFault(new StorageFault.WrongLocation());
    layout = fixture.startTask(new TaskName("snapshot"), FLUSH_INTERVAL);
    assertAdvancesAndVerifies();
  }

  private void startTask(String name) {
    layout = fixture.startTask(new TaskName(name), FLUSH_INTERVAL);
    fixture.waitForAdvance(layout);
    waitForObjectOfUploader(FIRST_UPLOADER::equals);
  }

  private void injectFault(StorageFault fault) {
    var rule = StorageRule.of(request -> request.source().equals(FIRST_UPLOADER), fault);
    fixture.faults.storage().addRule(rule);
    repairs.add(() -> fixture.faults.storage().removeRule(rule));
  }

  private void assertAdvancesAndVerifies() {
    fixture.waitForAdvance(layout);
    waitForObjectOfUploader(uploader -> !uploader.equals(FIRST_UPLOADER));
    Cli.forCluster(fixture.cluster)
        .run(
            "backup",
            "verify",
            "--storage=" + fixture.cluster.getStorageUrl(),
            "--task=" + layout.task())
        .assertSuccess();
  }

  private void waitForObjectOfUploader(Predicate<String> isExpectedUploader) {
    waitUntil(
        "a combined object",
        () ->
            fixture
                .storage
                .listObjects(layout.getLogDirectory())
                .map(ObjectSummary::name)
                .filter(BackupLayout::isCombinedName)
                .flatMap(name -> BackupLayout.findSegmentNode(name).stream())
                .anyMatch(isExpectedUploader));
  }
}
