package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.SealedRetention;
import io.tidemark.catalog.Backup;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.sort.SortResources;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cleartext checkpoint of an encrypted backup states 1 s, and the task's retention is 10 s. */
class EditedRetentionTest extends MaintenanceFixture {
  private static final Duration RETENTION = Duration.ofSeconds(10);
  private static final Optional<Duration> EDITED_RETENTION = Optional.of(Duration.ofSeconds(1));

  private final InMemoryObjectStore destination = new InMemoryObjectStore();
  private Keyset keyset;

  @BeforeEach
  void startTask() {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    keyset = Encryption.load(keysetFile).findKeyset().orElseThrow();
    source = new AgentWrittenBackup(store, keyset, EDITED_RETENTION);
    new KeyRecordStore(store, source.layout).createRecord(keyset);
    new SealedRetention(store, source.layout, keyset).writeRetention(Optional.of(RETENTION));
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

    for (int round = 0; round < 6; round++) {
      source.runWorkload(5, 1);
      var _ = schedule.runSnapshotStep(schedule.runLogStep(source.openBackup()));
    }

    assertEarliestSecond(source.openBackup(), 20);
  }

  @Test
  void copyKeepsTheSealedRetentionOfItsSource() {
    assertEarliestSecond(runCopyRounds(Optional.empty()), 20);
  }

  @Test
  void copyKeepsItsOwnSealedRetention() {
    assertEarliestSecond(runCopyRounds(Optional.of(Duration.ofSeconds(5))), 25);
  }

  @Test
  void truncationKeepsTheSealedRetention() {
    source.runWorkload(5, 1);
    BackupMaintainer maintainer = createMaintainer();
    var _ = maintainer.addSnapshot(maintainer.compactLog(source.openBackup()));
    source.runWorkload(3, 1);

    assertThatThrownBy(() -> maintainer.truncateWindow(source.openBackup(), getTimestamp(5)))
        .hasMessageContaining("has a retention of 10s");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncationWithoutASealedRetentionNeedsConfirmation(boolean isDamaged) {
    source.runWorkload(5, 1);
    BackupMaintainer maintainer = createMaintainer();
    long snapshotTs =
        maintainer.addSnapshot(maintainer.compactLog(source.openBackup())).getCompactedTs();
    source.runWorkload(3, 1);
    overwriteObject(source.layout.getKeyRecordName(), isDamaged ? new byte[100] : null);

    assertThatThrownBy(() -> maintainer.truncateWindow(source.openBackup(), snapshotTs))
        .hasMessageContainingAll("checkpoint states 1s", "--accept-unsealed-retention");
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);

    assertThat(
            maintainer
                .truncateWindow(
                    source.openBackup(), snapshotTs, /* acceptsUnsealedRetention= */ true)
                .getEarliestTs())
        .isEqualTo(snapshotTs);
  }

  @Test
  void confirmationDoesNotOverrideASealedRetention() {
    source.runWorkload(8, 1);

    assertThatThrownBy(
            () ->
                createMaintainer()
                    .truncateWindow(
                        source.openBackup(), getTimestamp(5), /* acceptsUnsealedRetention= */ true))
        .hasMessageContaining("has a retention of 10s");
  }

  /** Expected to fail: storage alone cannot show that a newer key record has existed. */
  @Test
  void knownIssueCopyTakesAReplayedEarlierRetention() {
    var sealed = new SealedRetention(store, source.layout, keyset);
    sealed.writeRetention(Optional.of(Duration.ofSeconds(5)));
    byte[] earlierRecord = readObject(source.layout.getKeyRecordName());
    sealed.writeRetention(Optional.of(RETENTION));
    overwriteObject(source.layout.getKeyRecordName(), earlierRecord);

    long earliestTs = runCopyRounds(Optional.empty()).getEarliestTs();

    assertThatThrownBy(
            () ->
                assertThat(earliestTs).as("the copy's earliest time").isLessThan(getTimestamp(21)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the copy's earliest time");
  }

  /** Passes {@code initialRetention} to the first round, and edits the copy after each round. */
  private Backup runCopyRounds(Optional<Duration> initialRetention) {
    BackupMaintainer maintainer = createMaintainer();
    for (int round = 0; round < 6; round++) {
      source.runWorkload(5, 1);
      var _ = maintainer.addSnapshot(maintainer.compactLog(source.openBackup()));
      var copier =
          new BackupCopier(
              destination,
              round == 0 ? initialRetention : Optional.empty(),
              createSchedule(Duration.ZERO),
              new SortResources(directory, 1 << 20, 1));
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
