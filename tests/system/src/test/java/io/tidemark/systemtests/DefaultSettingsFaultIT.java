package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.systemtests.fixture.CheckpointWrites;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The owner and the current uploader fail while uploads are combined and calls are relayed. */
class DefaultSettingsFaultIT {
  private static final int OWNER_CHANGE_COUNT = 4;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;

  private static final CheckpointWrites checkpointWrites = new CheckpointWrites();
  private static BackupLayout layout;

  @BeforeAll
  static void startTask() {
    fixture = new TaskFaultFixture(directory, new ClusterOptions().setRegionCount(300));
    fixture.faults.storage().addListener(checkpointWrites::recordWrite);
    layout = fixture.startTask(new TaskName("payments"), Duration.ofMillis(200));
    waitUntil(
        "the mirror",
        () -> !checkpointWrites.listAcceptedVersions(CheckpointWrites::isMirrorWrite).isEmpty());
    fixture.waitForAdvance(layout);
  }

  @AfterEach
  void assertAcceptedWritesNeverRegress() {
    checkpointWrites.assertAcceptedWritesNeverRegress();
  }

  @Test
  void uploaderIsKilledWithACombinedObjectInFlight() {
    var release = new CountDownLatch(1);
    String uploader = holdCombinedUpload(release);

    fixture.cluster.killProcess(uploader);
    fixture.waitForAdvance(layout);
    assertCheckpointEqualsStore();

    release.countDown();
    fixture.cluster.startProcess(uploader);
    fixture.cluster.waitUntilHealthy(uploader);
    fixture.waitForAdvance(layout);
    assertCheckpointEqualsStore();
  }

  @Test
  void uploaderIsPausedWithACombinedObjectInFlight() {
    var release = new CountDownLatch(1);
    String uploader = holdCombinedUpload(release);

    fixture.cluster.pauseProcess(uploader);
    try {
      fixture.waitForAdvance(layout);
      assertCheckpointEqualsStore();
    } finally {
      release.countDown();
      fixture.cluster.resumeProcess(uploader);
    }
    fixture.waitForAdvance(layout);
    assertCheckpointEqualsStore();
  }

  @Test
  void latePublishOfEachDeposedOwnerIsRejected() {
    for (int index = 0; index < OWNER_CHANGE_COUNT; index++) {
      assertLateWriteIsRejected(CheckpointWrites::isCheckpointWrite);
    }
    assertCheckpointEqualsStore();
  }

  @Test
  void lateMirrorWriteOfADeposedOwnerIsRejected() {
    assertLateWriteIsRejected(CheckpointWrites::isMirrorWrite);
    assertCheckpointEqualsStore();
  }

  /** Holds the owner's next write that matches {@code filter} until a successor has published. */
  private static void assertLateWriteIsRejected(Predicate<StorageRequest> filter) {
    String owner = fixture.waitForElection().name();
    var release = new CountDownLatch(1);
    StorageRequest latePublish =
        fixture.holdRequests(
            request -> request.source().equals(owner) && filter.test(request), release);
    fixture.cluster.pauseProcess(owner);
    long baselineTs = fixture.readCheckpoint(layout).getBaselineTs();
    fixture.revokeElection(owner);
    fixture.waitForAdvance(layout);

    release.countDown();
    waitUntil("the late publish", () -> checkpointWrites.findWrite(latePublish).isPresent());
    assertThat(checkpointWrites.findWrite(latePublish).orElseThrow().status())
        .isEqualTo(HTTP_PRECON_FAILED);
    fixture.cluster.resumeProcess(owner);
    assertThat(fixture.readCheckpoint(layout).getBaselineTs()).isGreaterThan(baselineTs);
  }

  /** Holds the log objects of the next node that uploads a combined one, and returns that node. */
  private static String holdCombinedUpload(CountDownLatch release) {
    var uploader = new AtomicReference<String>();
    return fixture
        .holdRequests(
            request -> {
              if (request.isPut() && BackupLayout.isCombinedName(request.getObjectName())) {
                uploader.compareAndSet(null, request.source());
              }
              return request.isPut()
                  && request.source().equals(uploader.get())
                  && request.getObjectName().contains("/log/");
            },
            release)
        .source();
  }

  private static void assertCheckpointEqualsStore() {
    long checkpointTs = fixture.readCheckpoint(layout).getBaselineTs();
    Cli cli = Cli.forCluster(fixture.cluster);
    String storage = "--storage=" + fixture.cluster.getStorageUrl();

    String expectedPairs =
        cli.run("kv", "scan", "--encoding=hex", "--at=" + checkpointTs).assertSuccess().stdout();

    assertThat(
            cli.run("export", storage, "--task=payments", "--encoding=hex", "--to=" + checkpointTs)
                .assertSuccess()
                .stdout())
        .isNotEmpty()
        .isEqualTo(expectedPairs);
  }
}
