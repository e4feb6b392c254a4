package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Descendants;
import io.tidemark.catalog.Retentions;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.Pins;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writes to the window of an encrypted backup without its keyset. The backup has 20 s of log, a
 * snapshot every 5 s and a retention of 12 s, which no maintenance has applied yet.
 */
class EditedWindowTest extends MaintenanceFixture {
  private static final Optional<Duration> RETENTION = Optional.of(Duration.ofSeconds(12));

  private final InMemoryObjectStore destination = new InMemoryObjectStore();
  private Keyset keyset;

  @BeforeEach
  void writeBackup() {
    keyset = createKeyset("keyset.json");
    source = new AgentWrittenBackup(store, keyset, RETENTION);
    new KeyRecordStore(store, source.layout).createRecord(keyset);
    BackupWrites.applyTransition(
        openAfterWorkload(), window -> WindowContents.setRetention(window, RETENTION));
    destination.clock = source::getNow;
    for (int round = 0; round < 4; round++) {
      source.runWorkload(round == 0 ? 4 : 5, 1);
      compactLog();
      var _ = createMaintainer().addSnapshot(source.openBackup());
    }
    compactLog();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "no tag",
        "earliest time",
        "deleted",
        "retired",
        "unnamed",
        "retired last log",
        "overlapping logs",
        "misnamed snapshot",
        "misnamed log"
      })
  void editHidesNoTimeAndMaintenanceDeletesNone(String edit) {
    List<String> expectedNames = listLogAndBaseNames();
    editSource(
        window ->
            switch (edit) {
              case "no tag" -> window;
              case "earliest time" -> window.toBuilder().setEarliestTs(getTimestamp(19)).build();
              case "deleted" -> window.toBuilder().setIsDeleted(true).build();
              case "retired" -> expireUpToSnapshot(window, 4);
              case "unnamed" ->
                  expireUpToSnapshot(window, 4).toBuilder().clearRetirements().build();
              case "overlapping logs" -> hideRetiredLog(window);
              case "misnamed snapshot" ->
                  expireUpToSnapshot(window, 1).toBuilder()
                      .addCompactedLogs(
                          CompactedLogEntry.newBuilder()
                              .setManifestName(window.getSnapshots(0).getManifestName()))
                      .build();
              case "misnamed log" ->
                  window.toBuilder()
                      .setCompactedLogs(1, window.getCompactedLogs(1).toBuilder().setUntilTs(0))
                      .build();
              default -> retireLog(window, window.getCompactedLogsCount() - 1);
            });
    assertThat(planRepair().orElseThrow().defect()).isEqualTo("unauthenticated");
    assertAllTimesAreExact(source.openBackup());

    compactLog();

    assertThat(source.openBackup().isWindowTrusted()).isTrue();
    assertThat(planRepair()).isEmpty();
    assertThat(listLogAndBaseNames()).isEqualTo(expectedNames);
    assertAllTimesAreExact(source.openBackup());
  }

  @ParameterizedTest
  @ValueSource(strings = {"restore", "compactor", "repair"})
  void regainedTimeCannotBePinned(String firstWriter) {
    editSource(window -> expireUpToSnapshot(window, 1));
    switch (firstWriter) {
      case "compactor" -> compactLog();
      case "repair" -> WindowRepairer.applyRepair(planRepair().orElseThrow());
      default -> {}
    }

    // It creates the child's checkpoint before the pin, as a restore does.
    assertThatThrownBy(() -> source.continueBackup(getTimestamp(2)))
        .hasMessageContaining("restore without --continue-backup");

    Pins.addPin(source.openBackup(), IncarnationId.generate(), getTimestamp(7));
    assertAllTimesAreExact(source.openBackup());
  }

  @Test
  void tagCoversEveryField() {
    FileFooter footer =
        BlockFileReader.download(store, source.layout.getWindowName(), Encryption.NONE).getFooter();
    Window window = footer.getWindow();

    for (Window edited :
        List.of(
            window,
            window.toBuilder().setEarliestTs(START_TS + 1).build(),
            window.toBuilder().removeSnapshots(1).build(),
            window.toBuilder().removeCompactedLogs(1).build(),
            window.toBuilder()
                .addRetirements(Retirement.newBuilder().setSegmentsUntilTs(1))
                .build(),
            window.toBuilder()
                .addPins(Descendants.createPin(IncarnationId.generate(), START_TS))
                .build(),
            window.toBuilder().setIsDeleted(true).build(),
            window.toBuilder().setFlushIntervalMillis(1).build(),
            window.toBuilder().setRetentionMillis(1).build())) {
      overwriteObject(
          source.layout.getWindowName(),
          new BlockFileWriter(source.layout.incarnation(), Encryption.NONE)
              .sealFile(footer.toBuilder().setWindow(edited))
              .content());

      assertThat(StoredWindow.readWindow(store, source.layout, keyset).orElseThrow().isTrusted())
          .isEqualTo(edited.equals(window));
    }
  }

  @Test
  void raisedStartTimeHidesNoSnapshotFromTheRebuild() {
    TaskDescriptor task = source.openBackup().checkpoint().task();
    long snapshotTs = source.openBackup().window().getSnapshots(2).getSnapshotTs();
    editSource(window -> expireUpToSnapshot(window, 2));
    editTask(
        store,
        source.layout,
        _ ->
            new TaskDescriptor(
                task.name(),
                task.incarnation(),
                task.clusterId(),
                snapshotTs,
                RETENTION,
                /* encrypted= */ true));

    var _ = BackupWrites.authenticateWindow(source.openBackup());
    editTask(store, source.layout, _ -> task);
    compactLog();

    assertAllTimesAreExact(source.openBackup());
  }

  /** Retention counts from the last log, so false logs would expire a paused task. */
  @Test
  void falseLogsStopMaintenanceUntilARepair() {
    List<String> expectedNames = listLogAndBaseNames();
    for (int index = 0; index < 10; index++) {
      long afterTs = source.openBackup().getCompactedTs();
      long untilTs = Timestamps.plus(afterTs, INTERVAL);
      String name = source.layout.generateCompactedLogDirectory(afterTs, untilTs) + "manifest";
      source.advanceTime(INTERVAL);
      store.putImmutable(name, new byte[1]);
      editSource(
          window ->
              window.toBuilder()
                  .addCompactedLogs(
                      CompactedLogEntry.newBuilder()
                          .setAfterTs(afterTs)
                          .setUntilTs(untilTs)
                          .setManifestName(name))
                  .build());
    }

    assertThatThrownBy(() -> createSchedule(Duration.ZERO).applyRetention(source.openBackup()))
        .hasMessageContainingAll(source.layout.getWindowName(), "backup repair");

    assertThat(listLogAndBaseNames()).containsAll(expectedNames);
    WindowRepairer.applyRepair(planRepair().orElseThrow());
    assertAllTimesAreExact(source.openBackup());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableFirstSnapshotIsReportedAndKept(boolean isRetiredByEdit) {
    editSource(window -> isRetiredByEdit ? expireUpToSnapshot(window, 1) : window);
    overwriteObject(source.layout.getManifestName(START_TS), new byte[1]);
    List<String> expectedNames = listLogAndBaseNames();

    assertThatThrownBy(this::compactLog)
        .hasMessageContainingAll(source.layout.getManifestName(START_TS), "backup repair");

    assertThat(listLogAndBaseNames()).isEqualTo(expectedNames);
    assertThat(planRepair().orElseThrow().omissions()).isNotEmpty();
  }

  @Test
  void interruptedDeletionOfAnEarlierReleaseIsFinished() {
    long snapshotTs = source.openBackup().window().getSnapshots(2).getSnapshotTs();
    List<SnapshotEntry> retired = source.openBackup().window().getSnapshotsList().subList(0, 2);
    editSource(window -> expireUpToSnapshot(window, 2));
    retired.forEach(snapshot -> overwriteObject(snapshot.getManifestName(), null));

    compactLog();

    assertThat(source.openBackup().getEarliestTs()).isEqualTo(snapshotTs);
    assertThat(listBaseSnapshotNames(store)).isEmpty();
    source.assertWindowIsExact();
  }

  /** The earlier compactor may be deleting it, and its times stay restorable. */
  @Test
  void prunedSnapshotIsNotNamedAgain() {
    String prunedName = source.openBackup().window().getSnapshots(1).getManifestName();
    editSource(window -> window.toBuilder().removeSnapshots(1).build());

    compactLog();

    assertThat(store.containsObject(prunedName)).isFalse();
    assertAllTimesAreExact(source.openBackup());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void segmentsInTheirGracePeriodAreStillDeleted(boolean isRepaired) {
    source.runWorkload(5, 1);
    long compactedTs = createMaintainer().compactLog(source.openBackup()).getCompactedTs();
    editSource(UnaryOperator.identity());

    if (isRepaired) {
      WindowRepairer.applyRepair(planRepair().orElseThrow());
    }

    assertThat(BackupWrites.authenticateWindow(source.openBackup()).window().getRetirementsList())
        .contains(Retirement.newBuilder().setSegmentsUntilTs(compactedTs).build());
  }

  @Test
  void snapshotThatARebuildRegainsDuringItsDeletionIsKept() {
    String replacementName =
        createMaintainer()
            .truncateWindow(source.openBackup(), getTimestamp(7))
            .window()
            .getSnapshots(0)
            .getManifestName();
    var isRebuilt = new AtomicBoolean();
    var observed =
        new ObservedObjectStore(
            store,
            name -> {
              if (name.equals(replacementName) && !isRebuilt.getAndSet(true)) {
                editSource(UnaryOperator.identity());
                var _ = BackupWrites.authenticateWindow(source.openBackup());
              }
            });

    assertThatThrownBy(
            () -> createMaintainer().collectGarbage(Backup.open(observed, source.layout, keyset)))
        .hasMessageContaining("was rebuilt during a deletion");

    assertAllTimesAreExact(source.openBackup());
  }

  @Test
  void compactorThatIsNotElectedLeavesTheWindowToTheElectedOne() {
    source.runWorkload(5, 1);
    compactLog();
    editSource(UnaryOperator.identity());
    byte[] expected = readObject(source.layout.getWindowName());

    var _ = createSchedule(Duration.ZERO).runSnapshotStep(source.openBackup());

    assertThat(readObject(source.layout.getWindowName())).isEqualTo(expected);
  }

  @Test
  void snapshotThatARepairDiscardsIsDeleted() {
    overwriteObject(source.openBackup().window().getSnapshots(0).getManifestName(), new byte[1]);
    overwriteObject(source.layout.getWindowName(), null);

    WindowRepairer.applyRepair(planRepair().orElseThrow().discardOmissions());
    compactLog();

    assertThat(listBaseSnapshotNames(store)).isEmpty();
  }

  @Test
  void windowOfACopyDeletesNothingInItsSource() {
    BackupCopier copier = createCopier(Duration.ofSeconds(1));
    var _ = copier.copyBackup(store, source.layout, keyset);
    source.runWorkload(15, 1);
    compactLog();
    var _ = copier.copyBackup(store, source.layout, keyset);
    copier.maintainCopy(source.layout, keyset);
    assertThat(listBaseSnapshotNames(destination)).isEmpty();

    overwriteObject(
        source.layout.getWindowName(),
        destination.getObject(source.layout.getWindowName()).orElseThrow().content());
    compactLog();

    assertAllTimesAreExact(source.openBackup());
    assertThat(Retentions.readMinRetention(source.openBackup())).isEmpty();
  }

  @Test
  void copyNeedsAnotherUrlThanItsSource() {
    destination.url = store.url;

    assertThatThrownBy(
            () -> createCopier(Duration.ofDays(1)).copyBackup(store, source.layout, keyset))
        .hasMessageContaining("another bucket name or prefix");
    assertThat(destination.listObjects("")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyKeepsEveryTimeAfterAnEdit(boolean isCopyEdited) {
    BackupCopier copier = createCopier(Duration.ofDays(1));
    if (isCopyEdited) {
      var _ = copier.copyBackup(store, source.layout, keyset);
    }
    editWindow(
        isCopyEdited ? destination : store, source.layout, window -> expireUpToSnapshot(window, 3));

    createMaintainer().collectGarbage(copier.copyBackup(store, source.layout, keyset).copy());

    assertAllTimesAreExact(Backup.open(destination, source.layout, keyset));
  }

  @Test
  void copyDeletesTheExpiredObjectsOfAnInterruptedFirstRound() {
    String baseName = listBaseSnapshotNames(store).getFirst();
    destination.putImmutable(baseName, readObject(baseName));
    var _ = createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7));

    createMaintainer()
        .collectGarbage(
            createCopier(Duration.ofDays(1)).copyBackup(store, source.layout, keyset).copy());

    assertThat(destination.containsObject(baseName)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildIgnoresTheSnapshotOfAKilledFirstRound(boolean hasManifest) {
    listBaseSnapshotNames(store).stream()
        .filter(name -> hasManifest || !name.endsWith("manifest"))
        .forEach(name -> destination.putImmutable(name, readObject(name)));
    long firstTs =
        createMaintainer()
            .truncateWindow(source.openBackup(), getTimestamp(7))
            .window()
            .getSnapshots(0)
            .getSnapshotTs();
    BackupCopier copier = createCopier(Duration.ofDays(1));
    var _ = copier.copyBackup(store, source.layout, keyset);
    editWindow(destination, source.layout, UnaryOperator.identity());

    Backup copy = copier.copyBackup(store, source.layout, keyset).copy();

    assertThat(copy.getEarliestTs()).isEqualTo(firstTs);
    source.assertWindowIsExact(copy);
  }

  @Test
  void movedBackupIsExactAndStillReportsALostSnapshot() {
    store.url = "memory://moved/";
    assertThat(source.openBackup().isWindowTrusted()).isFalse();
    assertAllTimesAreExact(source.openBackup());

    store.deleteObjects(listBaseSnapshotNames(store));

    assertThatThrownBy(source::assertWindowIsExact).isInstanceOf(DamagedBackupException.class);
  }

  @Test
  void truncationWithoutTheKeysetChangesNothing() {
    byte[] expected = readObject(source.layout.getWindowName());
    for (Encryption encryption : List.of(Encryption.NONE, createKeyset("other.json"))) {
      Backup backup = Backup.open(store, source.layout, encryption);

      assertThatThrownBy(
              () -> createMaintainer().truncateWindow(backup, getTimestamp(7), RETENTION))
          .isInstanceOf(KeysetException.class);

      assertThat(readObject(source.layout.getWindowName())).isEqualTo(expected);
    }
  }

  private Backup openAfterWorkload() {
    source.runWorkload(1, 1);
    return source.openBackup();
  }

  private void assertAllTimesAreExact(Backup backup) {
    assertThat(backup.getEarliestTs()).isEqualTo(START_TS);
    source.assertWindowIsExact(backup);
  }

  private BackupCopier createCopier(Duration retention) {
    return new BackupCopier(
        destination,
        Optional.of(retention),
        createSchedule(Duration.ZERO),
        new SortResources(directory, 1 << 20, 1));
  }

  private void editSource(UnaryOperator<Window> edit) {
    editWindow(store, source.layout, edit);
  }

  private static Window expireUpToSnapshot(Window window, int index) {
    return WindowTransitions.raiseEarliestTs(window, window.getSnapshots(index).getSnapshotTs());
  }

  private static Window retireLog(Window window, int index) {
    String name =
        StoredDirectory.getDirectoryName(window.getCompactedLogs(index).getManifestName());
    return window.toBuilder()
        .removeCompactedLogs(index)
        .addRetirements(Retirement.newBuilder().setDirectory(name))
        .build();
  }

  /** Retires the second log, and covers its times with an entry that ends with the third. */
  private static Window hideRetiredLog(Window window) {
    CompactedLogEntry overlapping =
        window.getCompactedLogs(2).toBuilder()
            .setAfterTs(window.getCompactedLogs(1).getAfterTs())
            .build();
    return retireLog(window, 1).toBuilder().addCompactedLogs(1, overlapping).build();
  }

  private List<String> listLogAndBaseNames() {
    return Stream.concat(
            source.listNames(source.layout.getCompactedRootDirectory()).stream(),
            listBaseSnapshotNames(store).stream())
        .toList();
  }

  private List<String> listBaseSnapshotNames(ObjectStore target) {
    return target
        .listObjects(source.layout.getSnapshotDirectory(START_TS))
        .map(ObjectSummary::name)
        .toList();
  }

  private Optional<WindowRepairer.Plan> planRepair() {
    return WindowRepairer.planRepair(store, source.layout, keyset);
  }
}
