package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.compactor.AgentWrittenBackup.Upload;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupMaintainerTest {
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(1);

  @TempDir private Path directory;
  private AgentWrittenBackup source =
      new AgentWrittenBackup(new InMemoryObjectStore(), Encryption.NONE, Optional.empty());

  @Test
  void compactionCutsTheObjectCountHundredfoldOnlyAfterTheGracePeriod() {
    source.runWorkload(300, 1);
    BackupMaintainer maintainer = createMaintainer(Duration.ofMinutes(10), GRACE_PERIOD);
    String checkpointEtag =
        source.store.getObject(source.layout.getCheckpointName()).orElseThrow().etag();
    Backup compacted = maintainer.compactLog(source.openBackup());
    source.advanceTime(Duration.ofDays(1));
    assertThat(maintainer.collectGarbage(compacted).objectCount())
        .as("the period starts when the window is read back")
        .isZero();

    source.advanceTime(GRACE_PERIOD);
    assertThat(maintainer.collectGarbage(compacted).objectCount()).isEqualTo(600);
    assertThat(source.listNames("")).hasSize(6);
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);
    assertThat(source.store.getObject(source.layout.getCheckpointName()).orElseThrow().etag())
        .isEqualTo(checkpointEtag);
    source.runWorkload(3, 1);
    source.assertWindowIsExact();
  }

  @Test
  void clockThatWasAheadDoesNotDelayDeletion() {
    source.runWorkload(3, 1);
    BackupMaintainer maintainer = createMaintainer(Duration.ofMinutes(10), GRACE_PERIOD);
    Backup compacted = maintainer.compactLog(source.openBackup());
    source.advanceTime(Duration.ofDays(365));
    maintainer.collectGarbage(compacted);
    source.advanceTime(Duration.ofDays(-365));

    assertThat(maintainer.collectGarbage(compacted).objectCount()).isZero();
    source.advanceTime(GRACE_PERIOD);
    assertThat(maintainer.collectGarbage(compacted).objectCount()).isEqualTo(6);
  }

  @Test
  void versionsOfOneKeySpanSeveralFiles() {
    IntStream.range(0, 10_000).forEach(_ -> source.lowGroup.commitWrite("hot"));
    source.runWorkload(1, 1);
    compactWithoutGrace();
    assertThat(source.listNames(source.layout.getCompactedRootDirectory())).hasSizeGreaterThan(3);
    source.assertWindowIsExact();
  }

  @Test
  void lateSegmentIsKeptUntilCompactionHasReplayedIt() {
    source.flushGroups(source.lowGroup, source.highGroup, source.emptyGroup);
    Upload lateUpload = source.emptyGroup.sealSegment();
    source.runWorkload(3, 2);
    compactWithoutGrace();
    source.finishUpload(lateUpload);
    compactWithoutGrace();
    assertThat(source.listNames(source.layout.getLogDirectory()))
        .containsExactly(lateUpload.name());

    // The next report of the group is a delta from the late one, and no proof needs it yet.
    source.flushGroups(source.lowGroup, source.highGroup, source.emptyGroup);
    source.runWorkload(1, 2);
    compactWithoutGrace();
    assertThat(source.listNames(source.layout.getLogDirectory())).isEmpty();

    source.emptyGroup.regions = source.highGroup.regions;
    source.emptyGroup.commitWrite("moved");
    source.flushGroups(source.lowGroup, source.emptyGroup);
    source.assertWindowIsExact();
  }

  @Test
  void deletesOrphanedUploadsButNoForeignObject() {
    Upload lateUpload = source.emptyGroup.sealSegment();
    source.runWorkload(3, 2);
    compactWithoutGrace();
    source.finishUpload(lateUpload);
    List<String> orphans =
        List.of(
            source.layout.generateSnapshotFileName(START_TS),
            source.layout.generateCompactedLogDirectory(START_TS, START_TS + 1) + "manifest");
    List<String> keptNames =
        List.of(
            source.layout.getLogDirectory() + ".notes",
            source.layout.getSnapshotRootDirectory() + "notes/readme",
            source.layout.generateSnapshotFileName(START_TS + 1));
    Iterables.concat(orphans, keptNames)
        .forEach(name -> source.store.putImmutable(name, new byte[1]));
    source.advanceTime(BackupLayout.MAX_REPORT_CHAIN_SPAN);
    source.runWorkload(1, 2);
    compactWithoutGrace();

    assertThat(source.listNames(""))
        .containsAll(keptNames)
        .doesNotContainAnyElementsOf(orphans)
        .doesNotContain(lateUpload.name());
    source.assertWindowIsExact();
  }

  @Test
  void truncationBuildsASnapshotAndGivesUpExactlyTheEarlierTimes() {
    source.runWorkload(30, 5);
    long beforeTs = source.history.get(155).commitTs();
    BackupMaintainer maintainer = createMaintainer(Duration.ofSeconds(5), Duration.ZERO);
    assertThat(maintainer.planTruncation(source.openBackup(), beforeTs))
        .isEqualTo(new BackupMaintainer.TruncationPlan(beforeTs, true, 1, beforeTs));
    Backup truncated = maintainer.truncateWindow(source.openBackup(), beforeTs);
    maintainer.collectGarbage(truncated);

    assertThat(truncated.getEarliestTs()).isEqualTo(beforeTs);
    assertThat(truncated.window().getCompactedLogsList()).hasSize(1);
    assertThat(source.listNames(source.layout.getSnapshotDirectory(START_TS))).isEmpty();
    assertThat(maintainer.truncateWindow(truncated, START_TS).getEarliestTs()).isEqualTo(beforeTs);
    source.assertWindowIsExact();
  }

  @Test
  void truncationRefusesToPassTheCheckpointOrCutIntoRetention() {
    source =
        new AgentWrittenBackup(
            new InMemoryObjectStore(), Encryption.NONE, Optional.of(Duration.ofSeconds(10)));
    source.runWorkload(12, 1);
    List<String> names = source.listNames("");
    Backup backup = source.openBackup();
    BackupMaintainer maintainer = createMaintainer(Duration.ofSeconds(5), Duration.ZERO);

    assertThatThrownBy(() -> maintainer.truncateWindow(backup, backup.getCheckpointTs() + 1))
        .hasMessageContaining("outside the restorable window");
    assertThatThrownBy(
            () ->
                maintainer.truncateWindow(backup, Timestamps.plus(START_TS, Duration.ofSeconds(3))))
        .hasMessageContaining("has a retention of 10s");
    assertThat(source.listNames("")).isEqualTo(names);
  }

  @Test
  void scheduleKeepsTheRetentionOfAnEncryptedTaskInBoundedStorage() {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    Duration retention = Duration.ofSeconds(20);
    source =
        new AgentWrittenBackup(
            new InMemoryObjectStore(), Encryption.load(keysetFile), Optional.of(retention));
    MaintenanceSchedule schedule = createSchedule(Duration.ofSeconds(5), Duration.ofSeconds(4));
    for (int round = 0; round < 50; round++) {
      source.runWorkload(3, 3);
      Backup backup =
          schedule.runSnapshotStep(
              schedule.runDeletionStep(schedule.runLogStep(source.openBackup())));
      // A log is written up to 3 s after its end, and ends every 5 s. Two more are kept.
      long limitTs = Timestamps.minus(backup.getCompactedTs(), retention.plusSeconds(10));
      assertThat(backup.getEarliestTs())
          .isBetween(Timestamps.minus(limitTs, Duration.ofSeconds(5)), Math.max(START_TS, limitTs));
      assertThat(source.listNames("")).hasSizeLessThan(60);
      source.assertWindowIsExact();
    }
  }

  @Test
  void scheduleGivesUpNoTimeWithoutRetention() {
    MaintenanceSchedule schedule = createSchedule(Duration.ofDays(1), Duration.ZERO);
    for (int day = 0; day < 3; day++) {
      source.advanceTime(Duration.ofDays(1));
      source.runWorkload(2, 3);
      schedule.runSnapshotStep(schedule.runLogStep(source.openBackup()));
    }
    assertThat(source.openBackup().window().getSnapshotsList()).hasSize(4);
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);
    source.assertWindowIsExact();
  }

  @Test
  void compactionOfADamagedLogChangesNothing() {
    source.runWorkload(5, 2);
    source.store.deleteObjects(List.of(source.listNames(source.layout.getLogDirectory()).get(3)));
    List<String> names = source.listNames("");
    assertThatThrownBy(this::compactWithoutGrace).isInstanceOf(DamagedBackupException.class);
    assertThat(source.listNames("")).isEqualTo(names);
  }

  @Test
  void uploadThatStorageDamagesIsNeverNamed() {
    source.runWorkload(5, 2);
    ObjectStore damagingStore =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("putImmutable")) {
                byte[] content = ((byte[]) arguments[1]).clone();
                content[0] ^= 1;
                arguments[1] = content;
              }
              return method.invoke(source.store, arguments);
            });
    Backup backup = Backup.open(damagingStore, source.layout, Encryption.NONE);

    assertThatThrownBy(
            () -> createMaintainer(Duration.ofHours(1), Duration.ZERO).compactLog(backup))
        .hasMessageContaining("differs from its upload");
    assertThat(source.openBackup().getCompactedTs()).isEqualTo(START_TS);
  }

  @Test
  void lossOrCorruptionOfEveryObjectIsDetectedAndCausesNoFurtherDeletion() {
    source.runWorkload(9, 3);
    BackupMaintainer maintainer = createMaintainer(Duration.ofSeconds(5), Duration.ZERO);
    maintainer.collectGarbage(maintainer.addSnapshot(maintainer.compactLog(source.openBackup())));
    for (String name : source.listNames("")) {
      byte[] content = source.store.getObject(name).orElseThrow().content();
      content[content.length / 3] ^= 1;
      assertThatThrownBy(source::assertWindowIsExact)
          .as("corrupt %s", name)
          .isInstanceOf(DamagedBackupException.class);
      source.store.deleteObjects(List.of(name));
      assertThatThrownBy(source::assertWindowIsExact)
          .as("missing %s", name)
          .isInstanceOf(DamagedBackupException.class);

      var _ = Assertions.catchThrowable(() -> maintainer.collectGarbage(source.openBackup()));
      content[content.length / 3] ^= 1;
      source.store.putImmutable(name, content);
      source.assertWindowIsExact();
    }
  }

  @Test
  void fullyCompactedBackupThatLostItsCheckpointIsStillListed() {
    source.runWorkload(2, 1);
    compactWithoutGrace();
    source.store.deleteObjects(List.of(source.layout.getCheckpointName()));

    assertThat(new BackupCatalog(source.store).listIncarnations()).containsExactly(source.layout);
  }

  private void compactWithoutGrace() {
    BackupMaintainer maintainer = createMaintainer(Duration.ofHours(1), Duration.ZERO);
    maintainer.collectGarbage(maintainer.compactLog(source.openBackup()));
  }

  private BackupMaintainer createMaintainer(Duration compactionInterval, Duration gracePeriod) {
    return createSchedule(compactionInterval, gracePeriod).maintainer();
  }

  private MaintenanceSchedule createSchedule(Duration compactionInterval, Duration gracePeriod) {
    return source.createSchedule(
        new MaintenanceConfig(compactionInterval, Duration.ofDays(1), gracePeriod),
        new SortResources(directory, 512 << 10, 2),
        256 << 10);
  }
}
