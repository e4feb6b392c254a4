package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.compactor.AgentWrittenBackup.Upload;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cost of compaction is proportional to the log, however late its segments are. */
class CatchUpTest extends MaintenanceFixture {
  private static final int OUTAGE_SECONDS = 200;

  private final Multiset<String> segmentReads = ConcurrentHashMultiset.create();

  @Test
  void readsTheLogOfAnOutageTwice() {
    writeLogWithOutage(10);

    Backup compacted = createMaintainer().compactLog(openCountedBackup());

    assertThat(segmentReads.entrySet()).hasSize(OUTAGE_SECONDS + 1);
    assertThat(segmentReads.size()).isLessThanOrEqualTo(2 * (OUTAGE_SECONDS + 1));
    createMaintainer().collectGarbage(compacted);
    assertThat(source.listNames(source.layout.getLogDirectory())).isEmpty();
    source.assertWindowIsExact();
  }

  @Test
  void clockThatIsAheadWritesAtMostTwoLogsInAnInterval() {
    MaintenanceSchedule exact = createSchedule(Duration.ZERO);
    var ahead =
        new MaintenanceSchedule(
            exact.maintainer(), exact.config(), () -> source.getNow().plus(Duration.ofHours(1)));
    int intervalCount = 4;

    for (int second = 0; second < intervalCount * INTERVAL.toSeconds(); second++) {
      source.runWorkload(1, 1);
      var _ = ahead.runLogStep(source.openBackup());
    }

    assertThat(source.openBackup().window().getCompactedLogsCount())
        .isBetween(intervalCount, 2 * intervalCount);
    source.assertWindowIsExact();
  }

  @Test
  void longLogIsWrittenAsSeveralSortedRuns() {
    writeLogWithOutage(10_000);
    BackupMaintainer maintainer = createMaintainerWithRunsOfOneMebibyte();

    Backup compacted = maintainer.compactLog(source.openBackup());

    CompactedLogEntry log = compacted.window().getCompactedLogsList().getLast();
    assertThat(compacted.readCompactedManifest(log).getFilesList())
        .map(file -> file.getRecords().getFirstKey().toStringUtf8())
        .satisfies(keys -> assertThat(keys).isNotEqualTo(keys.stream().sorted().toList()));
    maintainer.collectGarbage(compacted);
    source.assertWindowIsExact();
    maintainer.collectGarbage(maintainer.addSnapshot(compacted));
    source.assertWindowIsExact();
  }

  @Test
  void longLogThatCannotBeProvenLeavesNoRuns() {
    writeLogWithOutage(10_000);
    BackupMaintainer maintainer = createMaintainerWithRunsOfOneMebibyte();
    Backup firstSpan = maintainer.compactNextSpan(source.openBackup());
    overwriteObject(source.listNames(source.layout.getLogDirectory()).get(150), null);
    List<String> names = source.listNames("");

    assertThatThrownBy(() -> maintainer.compactLog(firstSpan))
        .isInstanceOf(DamagedBackupException.class);
    assertThat(source.listNames("")).isEqualTo(names);
  }

  @Test
  void segmentThatIsListedAfterItsSuccessorCausesNoScanFromTheStart() {
    source.runWorkload(5, 1);
    var _ = createMaintainer().compactLog(source.openBackup());
    List<String> compactedSegments = source.listNames(source.layout.getLogDirectory());
    source.advanceTime(Duration.ofSeconds(1));
    source.lowGroup.commitWrite("a");
    Upload parent = source.lowGroup.sealSegment();
    source.flushGroups(source.lowGroup);
    source.advanceTime(Duration.ofSeconds(1));
    var _ = source.storeCombined(List.of(parent, source.highGroup.sealSegment()));
    source.runWorkload(1, 1);

    var _ = createMaintainer().compactLog(openCountedBackup());

    assertThat(segmentReads).isNotEmpty().doesNotContain(compactedSegments.getFirst());
    source.assertWindowIsExact();
  }

  @Test
  void catchesUpIfEachStepTakesThreeIntervals() {
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO);
    for (int step = 0; step < 10; step++) {
      source.runWorkload(3 * (int) INTERVAL.toSeconds(), 1);
      var _ = schedule.runLogStep(source.openBackup());
    }

    Backup backup = source.openBackup();
    assertThat(backup.getCompactedTs())
        .isGreaterThan(Timestamps.minus(backup.getCheckpointTs(), INTERVAL.multipliedBy(2)));
    schedule.maintainer().collectGarbage(backup);
    source.assertWindowIsExact();
  }

  /** Each second has two segments. The last case exceeds the byte limit within one interval. */
  @ParameterizedTest
  @CsvSource({"10, 1500, 495", "500000, 100, 28", "4000000, 20, 5"})
  void segmentCountAndBytesLimitTheSpan(int valueBytes, int backlogSeconds, int expectedSeconds) {
    var random = new Random(1);
    for (int second = 0; second < backlogSeconds; second++) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      source.highGroup.commitWrite("n", ByteString.copyFrom(value));
      source.flushGroups(source.lowGroup, source.highGroup);
    }
    source.publishCheckpoint(source.lowGroup, source.highGroup);
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO);

    Backup backup = source.openBackup();
    while (schedule.isCompactionDue(backup)) {
      backup = schedule.runLogStep(backup);
    }

    assertThat(
            backup.window().getCompactedLogsList().stream()
                .mapToLong(log -> Timestamps.toMillis(log.getUntilTs() - log.getAfterTs()))
                .max()
                .orElseThrow())
        .isBetween((expectedSeconds - 1) * 1000L, expectedSeconds * 1000L);
  }

  /** One node flushes every second, and the other only at the end. */
  private void writeLogWithOutage(int valueBytes) {
    var random = new Random(1);
    for (int second = 0; second < OUTAGE_SECONDS; second++) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      source.lowGroup.commitWrite("a" + random.nextInt(50));
      source.highGroup.commitWrite("n" + random.nextInt(50), ByteString.copyFrom(value));
      source.advanceTime(Duration.ofSeconds(1));
      source.finishUpload(source.highGroup.sealSegment());
    }
    source.finishUpload(source.lowGroup.sealSegment());
    source.publishCheckpoint(source.lowGroup, source.highGroup);
  }

  private BackupMaintainer createMaintainerWithRunsOfOneMebibyte() {
    return source
        .createSchedule(
            new MaintenanceConfig(INTERVAL, Duration.ofDays(1), Duration.ZERO),
            new SortResources(directory, 512 << 10, 2),
            4 << 10)
        .maintainer();
  }

  private Backup openCountedBackup() {
    ObjectStore countingStore =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("getRange")
                  && BackupLayout.isSegmentName((String) arguments[0])) {
                segmentReads.add((String) arguments[0]);
              }
              return method.invoke(store, arguments);
            });
    return Backup.open(countingStore, source.layout, Encryption.NONE);
  }
}
