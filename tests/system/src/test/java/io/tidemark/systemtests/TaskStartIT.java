package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class TaskStartIT {
  /** More than the attempts of one storage check. */
  private static final int FAILURE_COUNT = 10;

  @Test
  void retriesThroughTransientStorageErrors(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    try (var fixture = new TaskFaultFixture(directory, new ClusterOptions())) {
      var probeCount = new AtomicInteger();
      fixture
          .faults
          .storage()
          .addRule(
              StorageRule.of(
                  request ->
                      request.isPut()
                          && request.getObjectName().contains("/probe-")
                          && probeCount.incrementAndGet() <= FAILURE_COUNT,
                  StorageFault.Reject.SLOW_DOWN));

      BackupLayout layout = fixture.startTask(new TaskName("payments"), Duration.ofMillis(200));

      assertThat(probeCount).hasValueGreaterThan(FAILURE_COUNT);
      fixture.waitForAdvance(layout);
    }
  }
}
