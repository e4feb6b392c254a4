package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLoader;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test fails if one of the checks before a delete or a write of the window is removed. */
class DeletionGuardsTest extends MaintenanceFixture {
  @Test
  void copyUnderAnotherTaskNameIsIndependentOfTheOriginal() {
    source.runWorkload(12, 3);
    BackupMaintainer maintainer = createSchedule(Duration.ofHours(1)).maintainer();
    maintainer.addSnapshot(maintainer.compactLog(source.openBackup()));
    source.runWorkload(3, 3);
    var copy = new BackupLayout(new TaskName("year-end"), source.layout.incarnation());
    List<String> originalNames = source.listNames("");
    originalNames.forEach(name -> store.putImmutable(copy.relocateName(name), readObject(name)));

    Backup compacted = createMaintainer().compactLog(Backup.open(store, copy, Encryption.NONE));
    createMaintainer().collectGarbage(compacted);

    assertThat(source.listNames(source.layout.getRootDirectory())).isEqualTo(originalNames);
    assertThat(source.listNames(copy.getLogDirectory())).isEmpty();
    store.deleteObjects(originalNames);
    assertThat(compacted.getEarliestTs()).isEqualTo(START_TS);
    source.assertWindowIsExact(Backup.open(store, copy, Encryption.NONE));
  }

  @Test
  void verificationOfACopyDoesNotReadTheOriginal() {
    source.runWorkload(3, 3);
    var copy = new BackupLayout(new TaskName("year-end"), source.layout.incarnation());
    source.listNames("").stream()
        .filter(name -> !name.endsWith(".snapshot"))
        .forEach(name -> store.putImmutable(copy.relocateName(name), readObject(name)));

    assertThatThrownBy(() -> source.assertWindowIsExact(Backup.open(store, copy, Encryption.NONE)))
        .hasMessageContainingAll(copy.getSnapshotDataDirectory(START_TS), "is missing");
  }

  @Test
  void windowThatNamesAnotherIncarnationsObjectIsDamaged() {
    source.runWorkload(1, 1);
    Window.Builder window = source.openBackup().window().toBuilder();
    window.getSnapshotsBuilder(0).setManifestName("ledger/other/snapshot/1/manifest");
    storeWindow(window);

    assertThatThrownBy(source::openBackup).hasMessageContaining("is not part of incarnation");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void segmentsStayIfTheirCompactedLogHasAMissingOrTruncatedFile(boolean isMissing) {
    source.runWorkload(8, 2);
    Backup compacted = createMaintainer().compactLog(source.openBackup());
    String file = source.listNames(source.layout.getCompactedRootDirectory()).getFirst();
    overwriteObject(file, isMissing ? null : new byte[1]);

    assertCollectionDeletesNothing(compacted, file);
  }

  @Test
  void segmentsStayIfACompactedFileIsOverwrittenWithTheSameSize() {
    source.runWorkload(8, 2);
    Backup compacted = createMaintainer().compactLog(source.openBackup());
    String file = source.listNames(source.layout.getCompactedRootDirectory()).getFirst();
    byte[] content = store.getObject(file).orElseThrow().content();
    store.clock = InstantSource.offset(store.clock, Duration.ofSeconds(1));
    overwriteObject(file, new byte[content.length]);

    assertCollectionDeletesNothing(compacted, file);

    // A copy of a backup can have intact files that are newer than their manifest.
    overwriteObject(file, content);
    assertThat(createMaintainer().collectGarbage(compacted).objectCount()).isPositive();
    source.assertWindowIsExact();
  }

  @Test
  void segmentsStayIfABlockOfTheirCompactedLogIsCorrupt() {
    source.runWorkload(8, 2);
    Backup compacted = createMaintainer().compactLog(source.openBackup());

    assertCollectionDeletesNothing(
        compacted, corruptFirstBlock(source.layout.getCompactedRootDirectory()));
  }

  @Test
  void segmentStaysIfAnEarlierLogWithSomeOfItsRecordsIsCorrupt() {
    source.runWorkload(1, 2);
    source.lowGroup.commitWrite("before-the-compacted-time");
    source.flushGroups(source.highGroup);
    AgentWrittenBackup.Upload straddling = source.lowGroup.sealSegment();
    source.lowGroup.commitWrite("after-the-compacted-time");
    var _ = source.storeCombined(List.of(straddling, source.lowGroup.sealSegment()));
    compactLog();
    String file = corruptFirstBlock(source.layout.getCompactedRootDirectory());
    source.runWorkload(1, 2);

    assertCollectionDeletesNothing(createMaintainer().compactLog(source.openBackup()), file);
  }

  @Test
  void retiredSnapshotStaysIfABlockOfItsSuccessorIsCorrupt() {
    source.runWorkload(8, 2);
    compactLog();
    Backup truncated = createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7));

    assertCollectionDeletesNothing(
        truncated, corruptFirstBlock(source.layout.getSnapshotDataDirectory(getTimestamp(7))));
  }

  @Test
  void logThatEndsBeforeAFinalWatermarkKeepsItsSegment() {
    source.runWorkload(2, 2);
    long finalTs = Timestamps.plus(source.openBackup().getCheckpointTs(), Duration.ofSeconds(3));
    source.highGroup.regions = RegionSet.EMPTY;
    source.highGroup.releasedRegions =
        List.of(new FinalWatermark(KeyRange.ofUtf8("m", ""), finalTs, List.of()));
    source.advanceTime(Duration.ofSeconds(1));
    source.finishUpload(source.highGroup.sealSegment());
    source.advanceTime(Duration.ofSeconds(2));
    source.finishUpload(source.lowGroup.sealSegment());
    source.publishCheckpoint(source.lowGroup, source.highGroup);
    source.assertWindowIsExact();

    createMaintainer()
        .collectGarbage(createMaintainer().compactLog(source.openBackup(), getTimestamp(4)));

    source.assertWindowIsExact();
  }

  @Test
  void retiredSnapshotStaysIfItsSuccessorHasLostAFile() {
    source.runWorkload(8, 2);
    compactLog();
    Backup truncated = createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7));
    String file =
        source.listNames(source.layout.getSnapshotDataDirectory(getTimestamp(7))).getFirst();
    overwriteObject(file, null);

    assertCollectionDeletesNothing(truncated, file);
  }

  @Test
  void nothingIsRetiredWhileTheWindowNamesADirectoryThatStorageLacks() {
    source.runWorkload(8, 2);
    compactLog();
    Window.Builder window = source.openBackup().window().toBuilder();
    String absent = source.layout.generateCompactedLogDirectory(START_TS, getTimestamp(5));
    window.getCompactedLogsBuilder(0).setManifestName(absent + "manifest");
    storeWindow(window);

    assertCollectionDeletesNothing(source.openBackup(), absent);
    assertThat(source.openBackup().window()).isEqualTo(window.build());
  }

  @Test
  void retirementOfADirectoryInUseDeletesNothing() {
    source.runWorkload(1, 2);
    BackupLayout layout = source.layout;
    Window initial = source.openBackup().window();
    for (String name : List.of(layout.getSnapshotDirectory(START_TS), layout.getRootDirectory())) {
      storeWindow(initial.toBuilder().addRetirements(Retirement.newBuilder().setDirectory(name)));

      assertCollectionDeletesNothing(source.openBackup(), "retires " + name);
    }
  }

  @Test
  void abandonedLogHasAGracePeriodAndALogInProgressIsKept() {
    source.runWorkload(4, 2);
    compactLog();
    String abandoned = source.layout.generateCompactedLogDirectory(START_TS, START_TS + 1) + "a";
    String inProgress =
        source.layout.generateCompactedLogDirectory(getTimestamp(4) + 16, getTimestamp(9)) + "a";
    assertThat(source.openBackup().getCompactedTs()).isEqualTo(getTimestamp(4) + 16);
    store.putImmutable(abandoned, new byte[1]);
    store.putImmutable(inProgress, new byte[1]);
    BackupMaintainer maintainer = createSchedule(INTERVAL).maintainer();

    assertThat(maintainer.collectGarbage(source.openBackup()).objectCount()).isZero();
    source.advanceTime(INTERVAL);
    maintainer.collectGarbage(source.openBackup());

    assertThat(source.listNames("")).contains(inProgress).doesNotContain(abandoned);
  }

  @Test
  void foreignFilesAreNeitherDamageNorGarbage() {
    source.runWorkload(3, 2);
    BackupLayout layout = source.layout;
    Path segment = Path.of(source.listNames(layout.getLogDirectory()).getFirst());
    List<String> foreignNames =
        List.of(
            layout.getLogDirectory() + "00 Thumbs.db",
            segment.resolveSibling("._" + segment.getFileName()).toString(),
            layout.getSnapshotDataDirectory(START_TS) + "Thumbs.db",
            layout.getSnapshotDirectory(2026) + "notes",
            layout.getRootDirectory() + "audit/Thumbs.db");
    foreignNames.forEach(name -> store.putImmutable(name, new byte[1]));

    source.assertWindowIsExact();
    assertThat(new AuditLog(store, layout).listEntries()).isEmpty();
    createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup()));
    compactLog();
    assertThat(source.listNames("")).containsAll(foreignNames);
  }

  @Test
  void lateSegmentWithUncompactedRecordsIsKept() {
    source.runWorkload(2, 2);
    source.emptyGroup.commitWrite("late");
    AgentWrittenBackup.Upload late = source.emptyGroup.sealSegment();
    source.history.removeLast();
    source.advanceTime(BackupLayout.MAX_REPORT_CHAIN_SPAN.plus(INTERVAL));
    source.runWorkload(2, 2);
    compactLog();
    source.finishUpload(late);

    compactLog();

    assertThat(source.listNames(source.layout.getLogDirectory())).containsExactly(late.name());
  }

  @ParameterizedTest
  @ValueSource(strings = {".compacted", ".snapshot"})
  void windowDoesNotNameAFileThatVanishedAfterItsUpload(String suffix) {
    source.runWorkload(3, 2);
    List<String> uploads = new CopyOnWriteArrayList<>();
    ObjectStore losingStore =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("putImmutable")) {
                String name = (String) arguments[0];
                if (name.contains("/manifest")) {
                  store.deleteObjects(uploads);
                } else if (name.endsWith(suffix)) {
                  uploads.add(name);
                }
              }
              return method.invoke(store, arguments);
            });
    Backup backup = Backup.open(losingStore, source.layout, Encryption.NONE);

    assertThatThrownBy(() -> createMaintainer().addSnapshot(createMaintainer().compactLog(backup)))
        .hasMessageContaining(suffix + " is missing");
    source.assertWindowIsExact();
  }

  @Test
  void runWhoseWindowIsDeletedDoesNotCreateANewOne() {
    source.runWorkload(3, 2);
    compactLog();
    source.runWorkload(3, 2);
    Backup backup = source.openBackup();
    overwriteObject(source.layout.getWindowName(), null);

    assertThatThrownBy(() -> createMaintainer().compactLog(backup))
        .hasMessageContaining("window has been deleted");
    assertThat(store.getObject(source.layout.getWindowName())).isEmpty();
  }

  /** Keeps the size, the footer and the modification time. Returns the name of the file. */
  private String corruptFirstBlock(String directory) {
    String file = source.listNames(directory).getFirst();
    readObject(file)[10] ^= 1;
    return file;
  }

  private void storeWindow(Window.Builder window) {
    overwriteObject(source.layout.getWindowName(), null);
    BackupWrites.writeWindow(
        BackupLoader.openWithInitialWindow(store, source.layout, Encryption.NONE),
        window.build(),
        Optional.empty());
  }

  private void assertCollectionDeletesNothing(Backup backup, String expectedMessage) {
    List<String> names = source.listNames("");
    assertThatThrownBy(() -> createMaintainer().collectGarbage(backup))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(source.listNames("")).isEqualTo(names);
  }
}
