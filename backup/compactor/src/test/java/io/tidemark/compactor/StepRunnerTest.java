package io.tidemark.compactor;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.registry.task.TaskSpec;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StepRunnerTest {
  @TempDir private Path directory;

  /** Opening a FIFO blocks in the kernel and ignores interrupts, as a call on a hung mount does. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void taskOnAHungMountIsSkippedUntilTheMountAnswers() throws Exception {
    var runner = new StepRunner(Duration.ofMillis(200));
    TaskSpec hung = createSpec("hung");
    Path fifo =
        directory.resolve(new BackupLayout(hung.name(), hung.incarnation()).getCheckpointName());
    Files.createDirectories(fifo.getParent());
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();

    assertThatThrownBy(
            () -> runner.runStep(hung, () -> TaskBackups.applyIfPublished(hung, Optional::of)))
        .hasMessageContaining("its mount may be hung");
    assertThatThrownBy(() -> runner.runStep(hung, () -> "started"))
        .hasMessageContaining("its mount may be hung");
    assertThat(runner.runStep(createSpec("healthy"), () -> "done")).isEqualTo("done");

    try (var _ = FileChannel.open(fifo, READ, WRITE)) {
      Files.delete(fifo);
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(UnavailableException.class)
        .until(() -> runner.runStep(hung, () -> true));
  }

  @Test
  void storageThatHasTimedOutIsSkippedUntilItAnswers() throws Exception {
    var runner = new StepRunner(Duration.ofMinutes(1));
    TaskSpec hung = createSpec("hung");
    Path fifo =
        directory.resolve(new BackupLayout(hung.name(), hung.incarnation()).getCheckpointName());
    Files.createDirectories(fifo.getParent());
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();

    assertThatThrownBy(
            () ->
                runner.runStep(
                    hung,
                    () -> {
                      throw new UnavailableException("timeout");
                    }))
        .hasMessage("timeout");
    assertThatThrownBy(() -> runner.runStep(hung, () -> "started"))
        .hasMessageContaining("has not answered since");

    // The background read may open the FIFO at any time, so each attempt releases it again.
    Path movedFifo = Files.move(fifo, directory.resolve("fifo"));
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(UnavailableException.class)
        .until(
            () -> {
              FileChannel.open(movedFifo, READ, WRITE).close();
              return runner.runStep(hung, () -> true);
            });
  }

  @Test
  void stepOutlastsTheProbeTimeoutWhileItsStorageAnswers() {
    boolean result =
        new StepRunner(Duration.ofSeconds(2))
            .runStep(
                createSpec("slow"),
                () -> {
                  Thread.sleep(Duration.ofMillis(4500));
                  return true;
                });

    assertThat(result).isTrue();
  }

  @Test
  void unreachableRegistryCountsAsAFailedStep() {
    double failureCount = CompactorMetrics.FAILURES.get();

    assertThatThrownBy(
            () ->
                CompactorServer.readTasks(
                    () -> {
                      throw new UnavailableException("ZooKeeper does not answer");
                    }))
        .isInstanceOf(UnavailableException.class);

    assertThat(CompactorMetrics.FAILURES.get()).isGreaterThan(failureCount);
  }

  private TaskSpec createSpec(String name) {
    return new TaskSpec(
        new TaskName(name),
        IncarnationId.generate(),
        "file://" + directory,
        /* startTs= */ 1,
        KeyRanges.ALL,
        Duration.ofSeconds(1));
  }
}
