package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class TaskWaitIT {
  /** More than the first flushes of three nodes, which need no request. */
  private static final int EXPECTED_SEGMENT_COUNT = 15;

  @Test
  void requestsFlushesBeforeTheFirstPublish(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options = new ClusterOptions().addConfigOverrides(TaskFaultFixture.DIRECT_UPLOADS);
    try (var fixture = new TaskFaultFixture(directory, options)) {
      var name = new TaskName("hourly");
      fixture.rejectWrites("coordinator", "/manifest");
      BackupLayout layout = fixture.startTask(name, Duration.ofHours(1));

      waitUntil(
          EXPECTED_SEGMENT_COUNT + " segments",
          () -> {
            assertThatThrownBy(
                    () ->
                        fixture.tasks.waitForCheckpoint(
                            name, OptionalLong.empty(), Duration.ofSeconds(3)))
                .isInstanceOf(TidemarkException.class);
            return fixture.storage.listObjects(layout.getLogDirectory()).count()
                >= EXPECTED_SEGMENT_COUNT;
          });
    }
  }
}
