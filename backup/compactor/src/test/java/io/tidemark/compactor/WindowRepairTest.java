package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowRepairTest extends MaintenanceFixture {
  private final String windowName = source.layout.getWindowName();

  /** After 3 s the window has one log, and after 13 s three. */
  @ParameterizedTest
  @CsvSource({"3, missing", "3, damaged", "13, missing", "13, damaged"})
  void lostWindowIsReportedReadAroundAndRebuilt(int secondCount, String defect) {
    source.runWorkload(secondCount, 2);
    compactLog();
    source.runWorkload(1, 2);
    Backup expected = source.openBackup();
    overwriteObject(windowName, defect.equals("missing") ? null : new byte[253]);

    assertThat(new BackupCatalog(store).summarizeBackup(source.layout).damage())
        .contains(windowName, "backup repair");
    assertThat(findLatestProvableTs()).isEqualTo(expected.getCheckpointTs());

    WindowRepairer.Plan plan = planRepair().orElseThrow();
    assertThat(plan.defect()).isEqualTo(defect);
    assertThat(plan.repair().problems()).isEmpty();
    WindowRepairer.applyRepair(plan);
    assertThat(source.openBackup().window()).isEqualTo(expected.window());
    assertThat(planRepair()).isEmpty();
    compactLog();
    source.assertWindowIsExact();
  }

  @Test
  void summaryFindsTheLostWindowOfAnEncryptedBackupWithOneLog() {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    store.deleteObjects(source.listNames(""));
    source = new AgentWrittenBackup(store, Encryption.load(keysetFile), Optional.empty());
    source.runWorkload(3, 2);
    compactLog();
    source.runWorkload(1, 2);
    overwriteObject(source.layout.getWindowName(), null);
    assertThatThrownBy(source::openBackup).hasMessageContaining("backup repair");

    String damage = new BackupCatalog(store).summarizeBackup(source.layout).damage();

    assertThat(damage).contains("backup repair");
  }

  @Test
  void checkOfALostWindowUsesTheKeysetOrSaysThatItNeedsOne() {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    Encryption keyset = Encryption.load(keysetFile);
    source = new AgentWrittenBackup(store, keyset, Optional.empty());
    source.runWorkload(3, 2);
    assertThat(WindowRepair.checkWindow(store, source.layout, Encryption.NONE)).isTrue();
    compactLog();
    source.runWorkload(1, 2);
    assertThat(WindowRepair.checkWindow(store, source.layout, Encryption.NONE)).isTrue();

    // Release 0.5.0 leaves no marker.
    overwriteObject(
        WindowRepair.getDeletionMarkerName(
            StoredDirectory.listNamedDirectories(source.openBackup().window()).getLast()),
        null);
    overwriteObject(source.layout.getWindowName(), null);

    assertThat(WindowRepair.checkWindow(store, source.layout, Encryption.NONE)).isFalse();
    assertThatThrownBy(() -> WindowRepair.checkWindow(store, source.layout, keyset))
        .hasMessageContaining("backup repair");
  }

  /** Expected to fail: without the marker, only the log's encrypted manifest shows the loss. */
  @Test
  void knownIssueSummaryMissesTheLostWindowOfAnEncryptedLogOfRelease050() {
    startEncryptedBackup();
    source.runWorkload(3, 2);
    compactLog();
    source.runWorkload(1, 2);
    String logDirectory =
        StoredDirectory.listNamedDirectories(source.openBackup().window()).getLast();
    store.deleteObjects(
        List.of(WindowRepair.getDeletionMarkerName(logDirectory), source.layout.getWindowName()));

    String damage = new BackupCatalog(store).summarizeBackup(source.layout).damage();

    assertThatThrownBy(() -> assertThat(damage).contains("backup repair"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Expecting actual not to be null");
  }

  /** As after a lost window, there is a log's manifest and no segment name up to its end. */
  @Test
  void killedFirstCompactionThatEndsBeforeEverySegmentIsNoDamage() {
    startEncryptedBackup();
    source.runWorkload(3, 2);
    var _ = createMaintainer().compactLog(source.openBackup(), START_TS + 1);
    overwriteObject(source.layout.getWindowName(), null);

    assertThat(new BackupCatalog(store).summarizeBackup(source.layout).damage()).isNull();
    source.assertWindowIsExact();
  }

  @ParameterizedTest
  @CsvSource({
    "0, damaged file", "0, missing file", "0, missing manifest",
    "1, damaged file", "1, missing file", "1, missing manifest",
    "2, damaged file", "2, missing file", "2, missing manifest"
  })
  void damagedLogIsRebuiltFromItsSegments(int logIndex, String defect) {
    source.runWorkload(13, 2);
    Backup compacted = createMaintainer().compactLog(source.openBackup());
    CompactedLogEntry log = compacted.window().getCompactedLogs(logIndex);
    String name =
        defect.equals("missing manifest")
            ? log.getManifestName()
            : compacted.readCompactedManifest(log).getFiles(0).getName();
    byte[] damaged = readObject(name);
    damaged[0] ^= 1;
    overwriteObject(name, defect.equals("damaged file") ? damaged : null);
    assertThatThrownBy(() -> createMaintainer().collectGarbage(source.openBackup()))
        .hasMessageContaining(name);
    assertThat(findLatestProvableTs()).isEqualTo(compacted.getCheckpointTs());
    LogRebuilder rebuilder = createMaintainer().createLogRebuilder();
    assertThat(rebuilder.listDamagedLogs(source.openBackup())).containsExactly(log);

    var _ = rebuilder.rebuildLog(source.openBackup(), log);

    // A collector that read the earlier window and resumes now must not retire the new objects.
    var _ = BackupMaintainer.retireAbandonedDirectories(compacted);
    MaintenanceSchedule schedule = createSchedule(Duration.ZERO);
    var _ = schedule.runDeletionStep(schedule.runLogStep(source.openBackup()));
    source.runWorkload(3, 2);
    compactLog();
    assertThat(source.openBackup().window().getRetirementsList()).isEmpty();
    source.assertWindowIsExact();
    Window expected = source.openBackup().window();
    overwriteObject(windowName, null);
    WindowRepairer.applyRepair(planRepair().orElseThrow());
    assertThat(source.openBackup().window()).isEqualTo(expected);
  }

  @Test
  void logIsNotRebuiltIfOneOfItsSegmentsIsMissingToo() {
    source.runWorkload(13, 2);
    Backup compacted = createMaintainer().compactLog(source.openBackup());
    CompactedLogEntry log = compacted.window().getCompactedLogs(0);
    overwriteObject(log.getManifestName(), null);
    overwriteObject(source.listNames(source.layout.getLogDirectory()).getFirst(), null);

    assertThatThrownBy(() -> createMaintainer().createLogRebuilder().rebuildLog(compacted, log))
        .isInstanceOf(DamagedBackupException.class);

    assertThat(source.openBackup().window()).isEqualTo(compacted.window());
  }

  @Test
  void rebuiltWindowOfATruncatedBackupStartsAtItsFirstSnapshot() {
    source.runWorkload(18, 2);
    compactLog();
    createMaintainer()
        .collectGarbage(createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7)));
    Window expected = createMaintainer().addSnapshot(source.openBackup()).window();
    overwriteObject(windowName, null);

    WindowRepairer.applyRepair(planRepair().orElseThrow());

    assertThat(source.openBackup().window()).isEqualTo(expected);
    source.assertWindowIsExact();
  }

  @Test
  void firstCompactionThatWasKilledBeforeItsWindowIsNotDamage() {
    source.runWorkload(3, 2);
    createMaintainer().compactLog(source.openBackup());
    overwriteObject(windowName, null);

    assertThat(planRepair()).isEmpty();
    source.assertWindowIsExact();
  }

  @Test
  void overlappingLogOfAConcurrentRunIsNotSelected() {
    source.runWorkload(3, 2);
    createMaintainer().compactLog(source.openBackup());
    overwriteObject(windowName, null);
    source.runWorkload(9, 2);
    Window expected = createMaintainer().compactLog(source.openBackup()).window();
    overwriteObject(windowName, null);

    assertThat(planRepair().orElseThrow().repair().backup().window().getCompactedLogsList())
        .isEqualTo(expected.getCompactedLogsList());
  }

  @Test
  void oldCopyOfTheWindowIsReplaced() {
    source.runWorkload(3, 2);
    compactLog();
    byte[] oldWindow = readObject(windowName);
    source.runWorkload(8, 2);
    compactLog();
    overwriteObject(windowName, oldWindow);

    WindowRepairer.Plan plan = planRepair().orElseThrow();
    assertThat(plan.defect()).isEqualTo("outdated");
    WindowRepairer.applyRepair(plan);
    source.assertWindowIsExact();
  }

  @Test
  void gapIsReportedFailsReadsAcrossItAndCostsNoOtherObject() {
    source.runWorkload(13, 2);
    compactLog();
    String manifestName = source.openBackup().window().getCompactedLogs(1).getManifestName();
    byte[] manifest = readObject(manifestName);
    store.deleteObjects(List.of(windowName, manifestName));

    WindowRepairer.Plan plan = planRepair().orElseThrow();
    assertThat(plan.repair().problems()).singleElement().asString().contains("no compacted log");
    WindowRepairer.applyRepair(plan);
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);
    assertThatThrownBy(source::assertWindowIsExact).hasMessageContaining("names no log before");
    assertThat(findLatestProvableTs()).isEqualTo(getTimestamp(5));
    assertThat(createMaintainer().collectGarbage(source.openBackup()).objectCount()).isZero();

    overwriteObject(manifestName, manifest);
    WindowRepairer.applyRepair(planRepair().orElseThrow());
    source.assertWindowIsExact();
  }

  @Test
  void repairDoesNotReplaceAWindowThatChangedMeanwhile() {
    source.runWorkload(8, 2);
    compactLog();
    overwriteObject(windowName, null);
    WindowRepairer.Plan plan = planRepair().orElseThrow();
    WindowRepairer.applyRepair(plan);

    assertThatThrownBy(() -> WindowRepairer.applyRepair(plan))
        .hasMessageContaining("changed concurrently");
  }

  /** A directory without any object leaves nothing that maintenance could delete. */
  @Test
  void missingLastLogWithoutFilesIsReportedAndRegainedWhenItIsPutBack() {
    Window window = writeTwoSnapshots();
    String manifestName = window.getCompactedLogsList().getLast().getManifestName();
    assertThat(source.listNames(StoredDirectory.getDirectoryName(manifestName)))
        .containsExactly(manifestName);
    byte[] manifest = readObject(manifestName);
    store.deleteObjects(List.of(windowName, manifestName));

    WindowRepairer.Plan plan = planRepair().orElseThrow();
    assertThat(plan.repair().problems()).isNotEmpty();
    WindowRepairer.applyRepair(plan);

    overwriteObject(manifestName, manifest);
    WindowRepairer.applyRepair(planRepair().orElseThrow());
    assertThat(source.openBackup().window()).isEqualTo(window);
  }

  /** After 4 s the last log has records, and after 5 s it has none. */
  @ParameterizedTest
  @CsvSource({
    "4, snapshot, missing",
    "4, snapshot, damaged",
    "4, log, missing",
    "4, log, damaged",
    "5, snapshot, missing",
    "5, snapshot, damaged",
    "5, log, damaged"
  })
  void unreadableFirstSnapshotOrLastLogPreventsTheRepairUntilItIsPutBack(
      int secondCount, String kind, String defect) {
    Window window = writeTwoSnapshots(secondCount);
    String manifestName =
        kind.equals("snapshot")
            ? window.getSnapshots(0).getManifestName()
            : window.getCompactedLogsList().getLast().getManifestName();
    byte[] manifest = readObject(manifestName);
    overwriteObject(manifestName, defect.equals("missing") ? null : new byte[253]);
    overwriteObject(windowName, null);

    assertThatThrownBy(() -> WindowRepairer.applyRepair(planRepair().orElseThrow()))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(manifestName);
    assertThat(store.containsObject(windowName)).isFalse();

    overwriteObject(manifestName, manifest);
    WindowRepairer.applyRepair(planRepair().orElseThrow());
    assertThat(source.openBackup().window()).isEqualTo(window);
  }

  @Test
  void logsWithoutAnyEarlierSnapshotPreventTheRepair() {
    writeTwoSnapshots();
    store.deleteObjects(source.listNames(source.layout.getSnapshotDirectory(START_TS)));
    overwriteObject(windowName, null);

    assertThatThrownBy(() -> WindowRepairer.applyRepair(planRepair().orElseThrow()))
        .hasMessageContaining("the snapshot that precedes");
  }

  @Test
  void missingBaseManifestOfAChildPreventsTheRepair() {
    source.runWorkload(2, 2);
    source = source.continueBackup(getTimestamp(2));
    source.runWorkload(3, 2);
    Backup child =
        createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup()));
    String manifestName = child.window().getSnapshots(0).getManifestName();
    store.deleteObjects(List.of(source.layout.getWindowName(), manifestName));

    assertThatThrownBy(() -> WindowRepairer.applyRepair(planRepair().orElseThrow()))
        .hasMessageContaining(manifestName);
  }

  @Test
  void unreadableFirstSnapshotCanBeDiscarded() {
    Window window = writeTwoSnapshots();
    store.deleteObjects(List.of(windowName, window.getSnapshots(0).getManifestName()));

    WindowRepairer.applyRepair(planRepair().orElseThrow().discardOmissions());
    compactLog();

    assertThat(source.listNames(source.layout.getSnapshotDirectory(START_TS))).isEmpty();
    source.assertWindowIsExact();
  }

  @ParameterizedTest
  @CsvSource({"4", "5"})
  void unfinishedLogWhoseSegmentsExistDoesNotPreventTheRepair(int secondCount) {
    var _ = writeTwoSnapshots(secondCount);
    source.runWorkload(2, 2);
    Window window = createMaintainer().compactLog(source.openBackup()).window();
    store.deleteObjects(
        List.of(windowName, window.getCompactedLogsList().getLast().getManifestName()));

    WindowRepairer.Plan plan = planRepair().orElseThrow();
    assertThat(plan.repair().problems()).isEmpty();
    WindowRepairer.applyRepair(plan);
    source.assertWindowIsExact();
  }

  @Test
  void unreadableSnapshotAfterAGapIsNotDeleted() {
    writeTwoSnapshots();
    Window window = createMaintainer().addSnapshot(source.openBackup()).window();
    SnapshotEntry unreadable = window.getSnapshots(1);
    store.deleteObjects(
        List.of(
            windowName,
            unreadable.getManifestName(),
            window.getCompactedLogs(0).getManifestName()));
    WindowRepairer.applyRepair(planRepair().orElseThrow());

    assertThatThrownBy(this::compactLog).hasMessageContaining("no compacted log covers");
    assertThat(source.listNames(source.layout.getSnapshotDirectory(unreadable.getSnapshotTs())))
        .isNotEmpty();
  }

  @Test
  void unreadableLogThatContainsTheFirstSnapshotIsNotDeleted() {
    source.runWorkload(18, 2);
    compactLog();
    createMaintainer()
        .collectGarbage(createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7)));
    String manifestName = source.openBackup().window().getCompactedLogs(0).getManifestName();
    store.deleteObjects(List.of(windowName, manifestName));
    WindowRepairer.applyRepair(planRepair().orElseThrow());

    assertThatThrownBy(this::compactLog).hasMessageContaining("no compacted log covers");
    assertThat(source.listNames(StoredDirectory.getDirectoryName(manifestName))).isNotEmpty();
  }

  @CanIgnoreReturnValue
  private Window writeTwoSnapshots() {
    return writeTwoSnapshots(5);
  }

  /**
   * Writes the base snapshot, some logs, a snapshot and {@code secondCount} seconds of logs,
   * without their segments.
   */
  private Window writeTwoSnapshots(int secondCount) {
    source.runWorkload(10, 2);
    var _ = createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup()));
    source.runWorkload(secondCount, 2);
    compactLog();
    return source.openBackup().window();
  }

  private void startEncryptedBackup() {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    source = new AgentWrittenBackup(store, Encryption.load(keysetFile), Optional.empty());
  }

  private Optional<WindowRepairer.Plan> planRepair() {
    return WindowRepairer.planRepair(store, source.layout, Encryption.NONE);
  }

  private long findLatestProvableTs() {
    return RecoveryPoint.resolveTarget(
            store,
            new BackupLocation("file:///unused", source.layout, null),
            new RecoveryTarget.LatestProvable(),
            KeyRanges.ALL)
        .timestamp();
  }
}
