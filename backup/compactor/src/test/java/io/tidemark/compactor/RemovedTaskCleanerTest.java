package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A task with a short retention is removed just after a compaction has retired its segments. */
class RemovedTaskCleanerTest {
  private static final Duration GRACE_PERIOD = Duration.ofHours(1);
  private static final Duration RETENTION = Duration.ofSeconds(1);
  private static final int SEGMENT_COUNT = 6;

  @TempDir private Path storageDirectory;
  private AgentWrittenBackup source;
  private MaintenanceSchedule schedule;
  private RemovedTaskCleaner cleaner;
  private TaskSpec spec;

  @BeforeEach
  void compactBackup(@TempDir Path sortDirectory) {
    source =
        new AgentWrittenBackup(
            ObjectStores.open("file://" + storageDirectory),
            Encryption.NONE,
            Optional.of(RETENTION));
    schedule =
        source.createSchedule(
            new MaintenanceConfig(Duration.ofMinutes(10), Duration.ofDays(1), GRACE_PERIOD),
            new SortResources(sortDirectory, 512 << 10, 2),
            256 << 10);
    cleaner = new RemovedTaskCleaner(schedule);
    spec = createSpec(/* keysetPath= */ null);
    source.runWorkload(SEGMENT_COUNT / 2, 1);
    schedule.maintainer().compactLog(source.openBackup());
  }

  @Test
  void deletesRetiredSegmentsAfterTheGracePeriodAndKeepsTheWindow() {
    assertThat(cleaner.cleanUpTask(spec)).isFalse();
    source.advanceTime(GRACE_PERIOD.minusSeconds(1));
    assertThat(cleaner.cleanUpTask(spec)).isFalse();
    assertThat(listSegments()).hasSize(SEGMENT_COUNT);

    source.advanceTime(Duration.ofSeconds(1));
    assertThat(cleaner.cleanUpTask(spec)).isTrue();
    assertThat(listSegments()).isEmpty();
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);
    source.assertWindowIsExact();
  }

  @Test
  void deletesSegmentsWhoseRetirementAnEarlierReleaseRemovedBeforeItsDeletes() {
    BackupWrites.updateWindow(
        source.openBackup(), window -> window.toBuilder().clearRetirements().build());

    assertThat(cleaner.cleanUpTask(spec)).isFalse();
    source.advanceTime(GRACE_PERIOD);
    assertThat(cleaner.cleanUpTask(spec)).isTrue();
    assertThat(listSegments()).isEmpty();
  }

  @Test
  void writesNothingIntoADeletedBackup() {
    source.store.deleteObjects(source.listNames(""));

    assertThat(cleaner.cleanUpTask(spec)).isTrue();
    assertThat(source.listNames("")).isEmpty();
  }

  @Test
  void retriesAFailureForALimitedTime() {
    TaskSpec withoutKeyset = createSpec(storageDirectory.resolve("missing.json").toString());

    assertThat(cleaner.cleanUpTask(withoutKeyset)).isFalse();
    source.advanceTime(GRACE_PERIOD.plus(RemovedTaskCleaner.RETRY_PERIOD));
    assertThat(cleaner.cleanUpTask(withoutKeyset)).isFalse();
    source.advanceTime(Duration.ofSeconds(1));
    assertThat(cleaner.cleanUpTask(withoutKeyset)).isTrue();
    assertThat(listSegments()).hasSize(SEGMENT_COUNT);
  }

  private TaskSpec createSpec(@Nullable String keysetPath) {
    return new TaskSpec(
        source.layout.task(),
        source.layout.incarnation(),
        "file://" + storageDirectory,
        START_TS,
        KeyRanges.ALL,
        Duration.ofSeconds(1),
        RETENTION,
        keysetPath);
  }

  private List<String> listSegments() {
    return source.listNames(source.layout.getLogDirectory());
  }
}
