package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages a backup of five snapshots of 2 MB, a compacted log after them, and then segments. */
class LatestProvableTest extends MaintenanceFixture {
  private final List<Long> readTimes = new ArrayList<>();
  private ObservedObjectStore observed = new ObservedObjectStore(store);
  private Runnable beforeFirstRead = () -> {};
  private Backup backup;
  private long intactTs;
  private String segmentName;

  @BeforeEach
  void writeBackup() {
    var random = new Random(1);
    for (int index = 0; index < 200; index++) {
      byte[] value = new byte[10_000];
      random.nextBytes(value);
      source.lowGroup.commitWrite("large" + index, ByteString.copyFrom(value));
    }
    for (int round = 0; round < 4; round++) {
      source.runWorkload(3, 5);
      var _ = createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup()));
    }
    source.runWorkload(3, 5);
    var _ = createMaintainer().compactLog(source.openBackup());
    source.runWorkload(2, 5);
    intactTs = source.openBackup().getCheckpointTs();
    source.runWorkload(1, 5);
    segmentName = source.listNames(source.layout.getLogDirectory()).getLast();
    source.runWorkload(2, 5);
    backup = source.openBackup();
  }

  @Test
  void readsTheDataOnceAfterAMissingSegment() {
    overwriteObject(segmentName, null);

    assertThat(readLatestProvable()).containsExactly(intactTs);
    long searchAndReadBytes = observed.readBytes.getAndSet(0);
    exportState(
        new RecoveryPoint(
            Backup.open(observed, source.layout, backup.encryption()), intactTs, KeyRanges.ALL));
    // The files are small, so their footers take a large share.
    assertThat(searchAndReadBytes).isLessThan(observed.readBytes.get() * 5 / 4);
  }

  @Test
  void readsAgainOnlyOnceAfterADamagedBlockOfASegment() {
    damageFirstBlock(segmentName);

    assertThat(readLatestProvable()).containsExactly(backup.getCheckpointTs(), intactTs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesAnOlderSnapshotAndStillFindsLaterDamage(boolean isWindowMissing) {
    deleteCompactedSegments();
    damageFirstBlock(getFirstFile(backup.window().getSnapshots(4)));
    overwriteObject(getFirstFile(backup.window().getSnapshots(3)), null);
    damageFirstBlock(segmentName);
    if (isWindowMissing) {
      overwriteObject(source.layout.getWindowName(), null);
    }

    assertThat(readLatestProvable()).hasSize(3).endsWith(intactTs);
  }

  @Test
  void usesTheOriginalSegmentsOfADamagedCompactedLog() {
    damageFirstBlock(getFirstFile(backup.window().getCompactedLogsList().getLast()));

    assertThat(readLatestProvable()).hasSize(2).containsOnly(backup.getCheckpointTs());
  }

  @Test
  void endsBeforeADamagedCompactedLogWithoutItsSegments() {
    deleteCompactedSegments();
    CompactedLogEntry log = backup.window().getCompactedLogsList().getLast();
    damageFirstBlock(getFirstFile(log));

    assertThat(readLatestProvable()).containsExactly(backup.getCheckpointTs(), log.getAfterTs());
  }

  @Test
  void failsIfEverySnapshotIsDamaged() {
    backup.window().getSnapshotsList().forEach(entry -> damageFirstBlock(getFirstFile(entry)));

    assertThatThrownBy(this::readLatestProvable)
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(getFirstFile(backup.window().getSnapshots(4)));
  }

  /** A compacted log replaces the segments of the damaged one only after the grace period. */
  @ParameterizedTest
  @ValueSource(strings = {"block", "file", "manifest"})
  void continuesFromTheLastIntactLogIfOnlyEarlierSegmentsAreDeleted(String damagedPart) {
    deleteCompactedSegments();
    CompactedLogEntry log =
        createMaintainer()
            .compactLog(backup)
            .window()
            .getCompactedLogs(backup.window().getCompactedLogsCount());
    source.runWorkload(2, 5);
    var _ = createMaintainer().compactLog(source.openBackup());
    switch (damagedPart) {
      case "block" -> damageFirstBlock(getFirstFile(log));
      case "file" -> overwriteObject(getFirstFile(log), null);
      default -> overwriteObject(log.getManifestName(), null);
    }

    assertThat(readLatestProvable()).containsOnly(source.openBackup().getCheckpointTs());
  }

  @Test
  void usesAnEarlierReplayStateIfTheLastOneIsDamaged() {
    deleteCompactedSegments();
    Backup compacted = createMaintainer().addSnapshot(createMaintainer().compactLog(backup));
    source.runWorkload(2, 5);
    overwriteObject(compacted.window().getCompactedLogsList().getLast().getManifestName(), null);

    assertThat(readLatestProvable()).containsExactly(source.openBackup().getCheckpointTs());
  }

  @Test
  void usesARetiredSnapshotAndItsLogs() {
    truncateAndDamageTheOnlySnapshot();

    assertThat(readLatestProvable()).hasSize(2).containsOnly(backup.getCheckpointTs());
  }

  @Test
  void neverSelectsATruncatedTime() {
    truncateAndDamageTheOnlySnapshot();
    overwriteObject(getFirstFile(backup.window().getCompactedLogs(3)), null);

    assertThatThrownBy(this::readLatestProvable)
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(getFirstFile(backup.window().getSnapshots(4)));
  }

  @Test
  void usesTheLogsThatAnOutdatedWindowOmits() {
    byte[] outdatedWindow = readObject(source.layout.getWindowName());
    compactLog();
    overwriteObject(source.layout.getWindowName(), outdatedWindow);

    assertThat(readLatestProvable()).containsExactly(backup.getCheckpointTs());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchesAgainIfMaintenanceDeletesObjectsDuringTheSearch(boolean isTruncated) {
    var hasRun = new AtomicBoolean();
    observed =
        new ObservedObjectStore(
            store,
            name -> {
              if (name.contains("/manifest") && !hasRun.getAndSet(true)) {
                compactLog();
                if (isTruncated) {
                  truncateWindow(backup.getCheckpointTs());
                }
              }
            });

    assertThat(readLatestProvable()).containsExactly(backup.getCheckpointTs());
  }

  @Test
  void searchesAgainIfMaintenanceDeletesObjectsDuringAReadAroundDamage() {
    overwriteObject(getFirstFile(backup.window().getSnapshots(4)), null);
    beforeFirstRead =
        () -> createMaintainer().deleteExpiredObjects(compactAndStartGracePeriods(), _ -> true);

    assertThat(readLatestProvable()).hasSize(2).containsOnly(backup.getCheckpointTs());
  }

  @Test
  void changesEndBeforeADamagedLogThatPrecedesASnapshot() {
    deleteCompactedSegments();
    CompactedLogEntry log = backup.window().getCompactedLogs(1);
    damageFirstBlock(getFirstFile(log));

    long untilTs =
        RecoveryPoint.readTarget(
            store,
            new BackupLocation("file:///unused", source.layout, null),
            new RecoveryTarget.LatestProvable(),
            KeyRanges.ALL,
            point -> {
              new BackupReader(point.backup(), new SortResources(directory, 16 << 20, 1))
                  .exportChanges(
                      backup.getEarliestTs(), point.timestamp(), point.ranges(), _ -> {});
              return point.timestamp();
            });

    assertThat(untilTs).isEqualTo(log.getAfterTs());
  }

  @Test
  void readStartsAgainAfterEachOfManyTruncations() {
    long fileCount =
        backup.readWithCurrentWindow(
            current -> {
              List<SnapshotEntry> snapshots = current.window().getSnapshotsList();
              if (snapshots.size() > 1) {
                truncateWindow(snapshots.get(1).getSnapshotTs());
              }
              return current.readSnapshotManifest(snapshots.getFirst()).countFiles(KeyRanges.ALL);
            });

    assertThat(fileCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"block", "file", "window", "log"})
  void grandchildFallsBackInItsAncestor(String damagedPart) {
    String snapshotFile = getFirstFile(backup.window().getSnapshots(4));
    continueBackup();
    continueBackup();
    switch (damagedPart) {
      case "block" -> damageFirstBlock(snapshotFile);
      case "file" -> overwriteObject(snapshotFile, null);
      case "log" ->
          damageFirstBlock(getFirstFile(backup.window().getCompactedLogsList().getLast()));
      default -> overwriteObject(backup.layout().getWindowName(), null);
    }

    assertThat(readLatestProvable()).containsOnly(source.openBackup().getCheckpointTs());
  }

  @Test
  void childFailsIfItsParentProvesOnlyAnEarlierTime() {
    continueBackup();
    damageFirstBlock(segmentName);

    assertThatThrownBy(this::readLatestProvable)
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(segmentName);
  }

  private void continueBackup() {
    source = source.continueBackup(source.openBackup().getCheckpointTs());
    source.runWorkload(2, 5);
  }

  /** Returns the time of each read, after it has compared the last one with the history. */
  private List<Long> readLatestProvable() {
    RecoveryPoint.readTarget(
        observed,
        new BackupLocation("file:///unused", source.layout, null),
        new RecoveryTarget.LatestProvable(),
        KeyRanges.ALL,
        point -> {
          if (readTimes.isEmpty()) {
            beforeFirstRead.run();
          }
          readTimes.add(point.timestamp());
          exportState(point);
          return point;
        });
    return readTimes;
  }

  private void exportState(RecoveryPoint point) {
    List<Change> state = new ArrayList<>();
    new BackupReader(point.backup(), new SortResources(directory, 16 << 20, 1))
        .exportState(point.timestamp(), point.ranges(), state::add);
    var expected = new TreeMap<Key, Change>();
    source.history.stream()
        .filter(change -> change.commitTs() <= point.timestamp())
        .forEach(change -> expected.put(change.key(), change));
    expected.values().removeIf(change -> change.value() == null);
    assertThat(state).isEqualTo(List.copyOf(expected.values()));
  }

  private void deleteCompactedSegments() {
    createMaintainer().collectGarbage(backup);
  }

  private void damageFirstBlock(String name) {
    byte[] content = readObject(name).clone();
    content[0]++;
    overwriteObject(name, content);
  }

  private String getFirstFile(SnapshotEntry snapshot) {
    return backup.readSnapshotManifest(snapshot).streamFiles().findFirst().orElseThrow().getName();
  }

  private String getFirstFile(CompactedLogEntry log) {
    return backup.readCompactedManifest(log).getFiles(0).getName();
  }

  private Backup compactAndStartGracePeriods() {
    return createMaintainer().startGracePeriods(createMaintainer().compactLog(backup));
  }

  private void truncateWindow(long beforeTs) {
    createMaintainer()
        .collectGarbage(createMaintainer().truncateWindow(source.openBackup(), beforeTs));
  }

  private void truncateAndDamageTheOnlySnapshot() {
    deleteCompactedSegments();
    SnapshotEntry newest = backup.window().getSnapshots(4);
    var _ = createMaintainer().truncateWindow(source.openBackup(), newest.getSnapshotTs());
    damageFirstBlock(getFirstFile(newest));
  }
}
