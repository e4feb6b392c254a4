package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An update that has timed out must not shorten the retention after a later one has succeeded. */
class TaskUpdateIT {
  private static final TaskName TASK = new TaskName("payments");
  private static final Duration RETENTION = Duration.ofDays(35);
  private static final Duration SHORT_RETENTION = Duration.ofMinutes(35);

  @Test
  void delayedWriteDoesNotUndoALaterUpdate(@TempDir Path directory) {
    try (var fixture = new TaskFaultFixture(directory, new ClusterOptions().setNodeCount(1))) {
      BackupLayout layout =
          fixture.startTask(
              fixture.createOptions(TASK, Duration.ofSeconds(1)).withRetention(RETENTION));
      fixture.waitForAdvance(layout);
      // No publish changes the ETag on which the delayed write is conditional.
      fixture.tasks.pauseTask(TASK, TIMEOUT);
      var release = new CountDownLatch(1);
      var pendingCount = new AtomicInteger();
      fixture
          .faults
          .storage()
          .addRule(
              StorageRule.of(
                  request -> shortensRetention(request) && pendingCount.incrementAndGet() > 0,
                  new StorageFault.Hold(release)));
      fixture
          .faults
          .storage()
          .addListener(
              write -> pendingCount.addAndGet(shortensRetention(write.request()) ? -1 : 0));

      assertThatThrownBy(() -> updateRetention(fixture, SHORT_RETENTION, Duration.ofSeconds(4)))
          .hasMessageContaining("timed out");
      waitUntil("the delayed write", () -> pendingCount.get() > 0);
      updateRetention(fixture, RETENTION, TIMEOUT);
      release.countDown();
      waitUntil("the answer to the delayed write", () -> pendingCount.get() == 0);
      fixture.tasks.resumeTask(TASK, TIMEOUT);
      fixture.waitForAdvance(layout);

      assertThat(fixture.readCheckpoint(layout).task().retention()).contains(RETENTION);
    }
  }

  @Test
  void retentionThatExpiresRestorableTimesNeedsConfirmation(@TempDir Path directory) {
    try (var fixture = new TaskFaultFixture(directory, new ClusterOptions().setNodeCount(1))) {
      BackupLayout layout =
          fixture.startTask(
              fixture.createOptions(TASK, Duration.ofSeconds(1)).withRetention(RETENTION));
      fixture.waitForAdvance(layout);
      Cli cli = Cli.forCluster(fixture.cluster);
      long startTs = fixture.readCheckpoint(layout).task().startTs();

      cli.run("task", "update", "payments", "--retention=1ms")
          .assertFailure(ExitCode.FAILURE, "from %s to".formatted(Timestamps.toInstant(startTs)));
      assertThat(fixture.readCheckpoint(layout).task().retention()).contains(RETENTION);

      cli.run("task", "update", "payments", "--retention=1d").assertSuccess();
      cli.run("task", "update", "payments", "--retention=1ms", "--yes").assertSuccess();
      assertThat(fixture.readCheckpoint(layout).task().retention()).contains(Duration.ofMillis(1));
      // A longer retention expires nothing that the current one keeps.
      cli.run("task", "update", "payments", "--retention=2ms").assertSuccess();
    }
  }

  @Test
  void editedWindowDoesNotBypassTheConfirmation(@TempDir Path directory) {
    try (var fixture = new TaskFaultFixture(directory, new ClusterOptions().setNodeCount(1))) {
      Path keysetFile = directory.resolve("keyset.json");
      Keysets.createKeyset(keysetFile);
      BackupLayout layout =
          fixture.startTask(
              fixture
                  .createOptions(TASK, Duration.ofSeconds(1))
                  .withRetention(RETENTION)
                  .withEncryptionKeyset(keysetFile));
      fixture.waitForAdvance(layout);
      long startTs = fixture.readCheckpoint(layout).task().startTs();
      long editedTs = Timestamps.plus(startTs, Duration.ofDays(1));
      StoredWindow.openObject(fixture.storage, layout, Encryption.NONE)
          .updateValue(
              StateObject.BRIEF_RETRIES,
              stored ->
                  stored.map(
                      found ->
                          StoredWindow.ofTrusted(
                              found.window().toBuilder().setEarliestTs(editedTs).build())));

      Cli.forCluster(fixture.cluster)
          .run("task", "update", "payments", "--retention=1ms")
          .assertFailure(ExitCode.FAILURE, "from %s to".formatted(Timestamps.toInstant(startTs)));

      assertThat(fixture.readCheckpoint(layout).task().retention()).contains(RETENTION);
    }
  }

  private static void updateRetention(
      TaskFaultFixture fixture, Duration retention, Duration timeout) {
    fixture.tasks.updateTask(TASK, Optional.of(retention), Optional.empty(), timeout);
  }

  private static boolean shortensRetention(StorageRequest request) {
    return request.isPut()
        && new String(request.body(), UTF_8)
            .contains("\"retention_millis\":" + SHORT_RETENTION.toMillis());
  }
}
