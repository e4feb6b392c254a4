package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Retentions;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.sort.SortResources;
import java.time.Duration;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cleartext checkpoint of an encrypted backup states 1 s, and the task's retention is 10 s. */
class EditedRetentionTest extends MaintenanceFixture {
  private static final Duration RETENTION = Duration.ofSeconds(10);
  private static final Optional<Duration> EDITED_RETENTION = Optional.of(Duration.ofSeconds(1));

  private final InMemoryObjectStore destination = new InMemoryObjectStore();
  private Keyset keyset;

  @BeforeEach
  void startTask() {
    keyset = createKeyset("keyset.json");
    source = new AgentWrittenBackup(store, keyset, EDITED_RETENTION);
    new KeyRecordStore(store, source.layout).createRecord(keyset);
    source.publishCheckpoint(source.lowGroup, source.highGroup);
    recordRetention(RETENTION);
    store.clock = source::getNow;
    destination.clock = source::getNow;
  }

  @Test
  void compactorKeepsTheRetentionOfTheRegistry() {
    var spec =
        new TaskSpec(
            source.layout.task(),
            source.layout.incarnation(),
            "file://" + directory,
            START_TS,
            KeyRanges.ALL,
            Duration.ofSeconds(1),
            RETENTION,
            keyset.getFile().toString());
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO).withTask(spec);
    editWindow(store, source.layout, window -> window.toBuilder().setRetentionMillis(1).build());

    for (int round = 0; round < 6; round++) {
      source.runWorkload(5, 1);
      var _ = schedule.runSnapshotStep(schedule.runLogStep(source.openBackup()));
    }

    assertEarliestSecond(source.openBackup(), 10);
    assertThat(Retentions.readMinRetention(source.openBackup())).contains(RETENTION);
  }

  @Test
  void copyKeepsTheAuthenticatedRetentionOfItsSource() {
    assertEarliestSecond(runCopyRounds(Optional.empty()), 10);
  }

  @Test
  void copyKeepsItsOwnAuthenticatedRetention() {
    assertEarliestSecond(runCopyRounds(Optional.of(Duration.ofSeconds(5))), 15);
  }

  @Test
  void truncationKeepsTheAuthenticatedRetention() {
    source.runWorkload(5, 1);
    BackupMaintainer maintainer = createMaintainer();
    var _ = maintainer.addSnapshot(maintainer.compactLog(source.openBackup()));
    source.runWorkload(3, 1);

    assertThatThrownBy(() -> maintainer.truncateWindow(source.openBackup(), getTimestamp(5)))
        .hasMessageContaining("has a retention of 10s");
  }

  @Test
  void truncationWithoutAnAuthenticatedRetentionNeedsTheOperatorToStateOne() {
    source.runWorkload(5, 1);
    BackupMaintainer maintainer = createMaintainer();
    long snapshotTs =
        maintainer.addSnapshot(maintainer.compactLog(source.openBackup())).getCompactedTs();
    source.runWorkload(3, 1);
    editWindow(store, source.layout, window -> window.toBuilder().setRetentionMillis(1).build());

    assertThatThrownBy(() -> maintainer.truncateWindow(source.openBackup(), snapshotTs))
        .hasMessageContainingAll("checkpoint states 1s", "--retention");
    assertThatThrownBy(
            () ->
                maintainer.truncateWindow(source.openBackup(), snapshotTs, Optional.of(RETENTION)))
        .hasMessageContaining("has a retention of 10s");
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);

    assertThat(
            maintainer
                .truncateWindow(source.openBackup(), snapshotTs, EDITED_RETENTION)
                .getEarliestTs())
        .isEqualTo(snapshotTs);
  }

  @Test
  void statementDoesNotShortenAnAuthenticatedRetention() {
    source.runWorkload(8, 1);

    assertThatThrownBy(
            () ->
                createMaintainer()
                    .truncateWindow(source.openBackup(), getTimestamp(5), EDITED_RETENTION))
        .hasMessageContaining("has a retention of 10s");
  }

  @Test
  void copyThatLosesItsTagDoesNotTakeTheShorterRetentionOfItsSource() {
    var _ = runCopyRounds(Optional.of(Duration.ofDays(1)));
    editWindow(destination, source.layout, UnaryOperator.identity());

    assertThat(runCopyRounds(Optional.empty()).getEarliestTs()).isEqualTo(START_TS);
  }

  /** An earlier window has an earlier retention, and lacks the logs that replaced its segments. */
  @Test
  void copyRefusesAReplayedWindow() {
    recordRetention(Duration.ofSeconds(5));
    byte[] earlierWindow = readObject(source.layout.getWindowName());
    recordRetention(RETENTION);
    source.runWorkload(10, 1);
    compactLog();
    overwriteObject(source.layout.getWindowName(), earlierWindow);

    assertThatThrownBy(
            () -> createCopier(Optional.empty()).copyBackup(store, source.layout, keyset))
        .isInstanceOf(DamagedBackupException.class);
    assertThat(destination.containsObject(source.layout.getWindowName())).isFalse();
  }

  private void recordRetention(Duration retention) {
    BackupWrites.applyTransition(
        source.openBackup(), window -> WindowContents.setRetention(window, Optional.of(retention)));
  }

  private BackupCopier createCopier(Optional<Duration> retention) {
    return new BackupCopier(
        destination,
        retention,
        createSchedule(Duration.ZERO),
        new SortResources(directory, 1 << 20, 1));
  }

  /** Passes {@code initialRetention} to the first round, and edits the copy after each round. */
  private Backup runCopyRounds(Optional<Duration> initialRetention) {
    BackupMaintainer maintainer = createMaintainer();
    for (int round = 0; round < 6; round++) {
      source.runWorkload(5, 1);
      var _ = maintainer.addSnapshot(maintainer.compactLog(source.openBackup()));
      BackupCopier copier = createCopier(round == 0 ? initialRetention : Optional.empty());
      var _ = copier.copyBackup(store, source.layout, keyset);
      new CheckpointStore(destination, source.layout)
          .updateCheckpoint(
              current -> CheckpointTransitions.changeRetention(current, EDITED_RETENTION));
      copier.maintainCopy(source.layout, keyset);
    }
    return Backup.open(destination, source.layout, keyset);
  }

  private void assertEarliestSecond(Backup backup, int second) {
    assertThat(backup.getEarliestTs())
        .isBetween(getTimestamp(second), getTimestamp(second + 1) - 1);
    source.assertWindowIsExact(backup);
  }
}
