package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.ClockStep;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.restore.sort.SortResources;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated time is that of placement and the compactor. Storage has a clock of its own. */
class RetentionTest extends MaintenanceFixture {
  private static final Duration RETENTION = Duration.ofSeconds(20);
  private static final Duration JUMP = Duration.ofMinutes(2);

  private Duration storageOffset = Duration.ZERO;

  @BeforeEach
  void startTask() {
    store.deleteObjects(source.listNames(""));
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(RETENTION));
    store.clock = () -> source.getNow().plus(storageOffset);
  }

  @Test
  void retentionKeepsItsLengthAndTwoIntervalsIfTheClocksAgree() {
    assertThat(runIntervals(9, Duration.ZERO).getEarliestTs()).isEqualTo(getTimestamp(15));
    source.assertWindowIsExact();
  }

  /** With an offset of {@link #JUMP}, the cluster's clocks were behind and are then corrected. */
  @ParameterizedTest
  @ValueSource(longs = {0, 120})
  void jumpOfTheClusterClocksGivesUpNoTimeEarly(long initialOffsetSeconds) {
    storageOffset = Duration.ofSeconds(initialOffsetSeconds);
    runIntervals(1, Duration.ZERO);
    source.advanceTime(JUMP);
    storageOffset = storageOffset.minus(JUMP);

    assertThat(runIntervals(5, Duration.ZERO).getEarliestTs()).isEqualTo(START_TS);
    assertThat(runIntervals(1, Duration.ZERO).getEarliestTs()).isEqualTo(getTimestamp(5));
    source.assertWindowIsExact();
  }

  /** The cluster and the storage are on one machine, or share a time server. */
  @Test
  void jumpOfEveryClockGivesUpNoTimeEarly() {
    runIntervals(1, Duration.ZERO);
    source.advanceTime(JUMP);

    assertThat(runIntervals(4, Duration.ZERO).getEarliestTs()).isEqualTo(START_TS);
    assertThat(runIntervals(3, Duration.ZERO).getEarliestTs()).isGreaterThan(START_TS);
    source.assertWindowIsExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void repeatedJumpsOfEveryClockGiveUpNoTimeEarly(int secondsBetweenJumps) {
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(Duration.ofMinutes(1)));
    runIntervals(1, Duration.ZERO);
    for (int jump = 0; jump < 3; jump++) {
      source.advanceTime(JUMP);
      source.runWorkload(secondsBetweenJumps, 1);
    }
    compactLog();
    source.advanceTime(JUMP);

    assertThat(runIntervals(1, Duration.ZERO).getEarliestTs()).isEqualTo(START_TS);
  }

  /** The jump leaves each log at a usual span, so nothing tells it from elapsed time. */
  @Test
  void shortJumpOfEveryClockGivesUpNoTimeEarly() {
    runIntervals(6, Duration.ZERO);
    source.advanceTime(INTERVAL);

    // 35 s have elapsed after this interval, so the retention of 20 s includes second 15.
    assertThat(runIntervals(1, Duration.ZERO).getEarliestTs())
        .isBetween(getTimestamp(5), getTimestamp(15));
  }

  @Test
  void clockStepThatRelease060RecordedIsNotCounted() {
    runIntervals(4, Duration.ZERO);
    var step =
        ClockStep.newBuilder().setObservedTs(getTimestamp(20)).setStepMillis(INTERVAL.toMillis());
    editWindow(store, source.layout, window -> window.toBuilder().addClockSteps(step).build());

    assertThat(runIntervals(5, Duration.ZERO).getEarliestTs()).isEqualTo(getTimestamp(10));
  }

  @Test
  void shortJumpsOfTheClusterAndTheStorageAreNotCountedByACompactorWithTheRightTime() {
    runIntervals(4, Duration.ZERO);
    for (int jump = 0; jump < 3; jump++) {
      source.advanceTime(INTERVAL);
      source.runWorkload((int) INTERVAL.toSeconds(), 1);
      compactLog();
    }
    MaintenanceSchedule jumped = createSchedule(Duration.ZERO);
    var exact =
        new MaintenanceSchedule(
            jumped.maintainer(),
            jumped.config(),
            () -> source.getNow().minus(INTERVAL.multipliedBy(3)));

    Backup backup = exact.applyRetention(source.openBackup());

    assertThat(backup.getEarliestTs()).isEqualTo(getTimestamp(15));
  }

  @Test
  void longLogsOfABacklogCountTowardTheRetention() {
    runIntervals(1, Duration.ZERO);
    source.runWorkload(30, 1);

    assertThat(runIntervals(1, Duration.ZERO).getEarliestTs()).isEqualTo(getTimestamp(5));
  }

  @Test
  void jumpOfEveryClockDuringABacklogGivesUpNoTimeEarly() {
    runIntervals(1, Duration.ZERO);
    source.runWorkload(3, 1);
    source.advanceTime(INTERVAL.multipliedBy(4));

    assertThat(runIntervals(1, Duration.ZERO).getEarliestTs()).isEqualTo(START_TS);
  }

  @Test
  void fastClusterClocksGiveUpNoTimeEarly() {
    Instant start = source.getNow();
    store.clock = () -> start.plus(Duration.between(start, source.getNow()).dividedBy(2));

    assertThat(runIntervals(9, Duration.ZERO).getEarliestTs()).isEqualTo(getTimestamp(5));
  }

  @Test
  void jumpOfTheStorageClockGivesUpNoTimeEarly() {
    runIntervals(6, Duration.ZERO);
    storageOffset = JUMP;

    assertThat(runIntervals(1, Duration.ZERO).getEarliestTs()).isEqualTo(getTimestamp(5));
  }

  @Test
  void truncationNeedsTheAgreementOfTheStorageClock() {
    source.runWorkload(3, 1);
    storageOffset = JUMP.negated();
    source.runWorkload((int) RETENTION.toSeconds(), 1);
    compactLog();
    List<String> names = source.listNames("");

    assertThatThrownBy(
            () -> createMaintainer().truncateWindow(source.openBackup(), getTimestamp(2)))
        .hasMessageContaining("by the storage's clock");
    assertThat(source.listNames("")).isEqualTo(names);

    storageOffset = Duration.ZERO;
    assertThat(
            createMaintainer().truncateWindow(source.openBackup(), getTimestamp(2)).getEarliestTs())
        .isEqualTo(getTimestamp(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncationDoesNotCountAJumpOfEveryClock(boolean isJumpCompacted) {
    runIntervals(1, Duration.ZERO);
    source.advanceTime(JUMP);
    source.runWorkload(2, 1);
    if (isJumpCompacted) {
      compactLog();
    }
    List<String> names = source.listNames("");

    assertThatThrownBy(
            () -> createMaintainer().truncateWindow(source.openBackup(), getTimestamp(2)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("has a retention of 20s");
    assertThat(source.listNames("")).isEqualTo(names);

    source.runWorkload((int) RETENTION.toSeconds(), 1);
    compactLog();
    assertThat(
            createMaintainer().truncateWindow(source.openBackup(), getTimestamp(2)).getEarliestTs())
        .isEqualTo(getTimestamp(2));
  }

  @Test
  void truncationCountsTheLogThatIsNotYetDueForCompaction() {
    runIntervals(4, Duration.ZERO);
    source.runWorkload(4, 1);

    assertThatThrownBy(
            () -> createMaintainer().planTruncation(source.openBackup(), getTimestamp(5)))
        .hasMessageContaining("has a retention of 20s");
    assertThat(createMaintainer().planTruncation(source.openBackup(), getTimestamp(4)).earliestTs())
        .isEqualTo(getTimestamp(4));
  }

  @Test
  void removedIncarnationIsTruncatedIntoItsLastRetentionOnlyAtItsCheckpoint() {
    source.runWorkload(5, 1);
    source.advanceTime(JUMP);
    long checkpointTs = source.openBackup().getCheckpointTs();
    assertThatThrownBy(() -> createMaintainer().truncateWindow(source.openBackup(), checkpointTs))
        .hasMessageContaining("has a retention of 20s");
    new IncarnationTerminator(store, source.layout)
        .closeIncarnation(source.openBackup().checkpoint());

    assertThatThrownBy(
            () -> createMaintainer().truncateWindow(source.openBackup(), checkpointTs - 1))
        .hasMessageContaining("has a retention of 20s");
    assertThat(createMaintainer().truncateWindow(source.openBackup(), checkpointTs).getEarliestTs())
        .isEqualTo(checkpointTs);
  }

  @Test
  void segmentsAreDeletedAfterAGracePeriodThatIsLongerThanTheRetention() {
    runIntervals(40, Duration.ofSeconds(100));

    // Two segments a second, for the grace period and the newest one or two logs.
    assertThat(source.listNames(source.layout.getLogDirectory())).hasSizeBetween(200, 220);
    source.assertWindowIsExact();
  }

  @Test
  void truncationObeysARetentionThatIsExtendedWhileItBuildsItsSnapshot() {
    source.runWorkload(30, 1);
    compactLog();
    var observed =
        new ObservedObjectStore(
            store,
            name -> {
              if (name.equals(source.layout.getManifestName(START_TS))) {
                source.updateRetention(Duration.ofHours(1));
              }
            });
    Backup backup = Backup.open(observed, source.layout, Encryption.NONE);

    assertThatThrownBy(() -> createMaintainer().truncateWindow(backup, getTimestamp(7)))
        .hasMessageContaining("has a retention of 1h");
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);
  }

  @Test
  void retentionThatIsExtendedDuringAStepGivesUpNoTime() {
    Backup initial = runIntervals(4, Duration.ZERO);
    source.runWorkload(10, 1);
    Backup compacted = createMaintainer().compactLog(source.openBackup());
    source.updateRetention(Duration.ofHours(1));

    assertThat(createSchedule(Duration.ZERO).applyRetention(compacted).getEarliestTs())
        .isEqualTo(initial.getEarliestTs());
  }

  @Test
  void logWithoutAManifestExpiresWithTheNextOne() {
    Backup backup = createMaintainer().addSnapshot(runIntervals(3, Duration.ZERO));
    overwriteObject(backup.window().getCompactedLogs(0).getManifestName(), null);
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO);
    List<Long> earliestTimes = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      source.runWorkload(5, 1);
      earliestTimes.add(schedule.runLogStep(source.openBackup()).getEarliestTs());
    }

    assertThat(earliestTimes)
        .containsExactly(
            START_TS, START_TS, START_TS, getTimestamp(5), getTimestamp(10), getTimestamp(15));
    compactLog();
    source.assertWindowIsExact();
  }

  /** Each flush interval becomes one log of a compaction interval and one long log. */
  @Test
  void longFlushIntervalsCountTowardTheRetention() {
    Duration flushInterval = INTERVAL.multipliedBy(6);
    Duration retention = flushInterval.multipliedBy(3);
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(retention));
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO).withFlushInterval(flushInterval);
    for (int flush = 0; flush < 12; flush++) {
      source.advanceTime(flushInterval.minusSeconds(1));
      source.runWorkload(1, 1);
      for (Backup backup = source.openBackup(); schedule.isCompactionDue(backup); ) {
        backup = schedule.runLogStep(backup);
      }
    }

    assertThat(
            Duration.between(
                Timestamps.toInstant(source.openBackup().getEarliestTs()), source.getNow()))
        .isBetween(retention, retention.plus(flushInterval.multipliedBy(2)));
  }

  @Test
  void truncationAndACopyCountLongFlushIntervals() {
    Duration flushInterval = INTERVAL.multipliedBy(6);
    Duration retention = flushInterval.multipliedBy(3);
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.empty());
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO).withFlushInterval(flushInterval);
    var destination = new InMemoryObjectStore();
    destination.clock = source::getNow;
    var copier =
        new BackupCopier(
            destination,
            Optional.of(retention),
            createSchedule(Duration.ZERO),
            new SortResources(directory, 1 << 20, 1));
    for (int flush = 0; flush < 12; flush++) {
      source.advanceTime(flushInterval.minusSeconds(1));
      source.runWorkload(1, 1);
      for (Backup backup = source.openBackup(); schedule.isCompactionDue(backup); ) {
        backup = schedule.runLogStep(backup);
      }
      var _ = copier.copyBackup(store, source.layout, Encryption.NONE);
    }
    long expiredTs =
        Timestamps.fromInstant(
            source.getNow().minus(retention.plus(flushInterval.multipliedBy(2))));

    copier.maintainCopy(source.layout, Encryption.NONE);
    source.updateRetention(retention);

    assertThat(Backup.open(destination, source.layout, Encryption.NONE).getEarliestTs())
        .isBetween(expiredTs, Timestamps.fromInstant(source.getNow().minus(retention)));
    assertThat(createMaintainer().planTruncation(source.openBackup(), expiredTs).earliestTs())
        .isEqualTo(expiredTs);
  }

  @Test
  void retentionOfMillenniaGivesUpNoTime() {
    source = new AgentWrittenBackup(store, Encryption.NONE, Optional.of(Duration.ofDays(999_999)));

    assertThat(runIntervals(2, Duration.ZERO).getEarliestTs()).isEqualTo(START_TS);
  }

  @CanIgnoreReturnValue
  private Backup runIntervals(int intervalCount, Duration gracePeriod) {
    MaintenanceSchedule schedule = createSchedule(gracePeriod);
    for (int index = 0; index < intervalCount; index++) {
      source.runWorkload((int) INTERVAL.toSeconds(), 1);
      Backup backup = source.openBackup();
      while (schedule.isCompactionDue(backup)) {
        backup = schedule.runLogStep(backup);
      }
      schedule.runSnapshotStep(schedule.runDeletionStep(backup));
    }
    return source.openBackup();
  }
}
