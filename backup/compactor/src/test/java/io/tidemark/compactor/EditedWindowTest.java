package io.tidemark.compactor;

import static io.tidemark.compactor.AgentWrittenBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.SealedRetention;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.restore.sort.SortResources;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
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

  private Keyset keyset;

  @BeforeEach
  void writeBackup() {
    keyset = createKeyset("keyset.json");
    source = new AgentWrittenBackup(store, keyset, RETENTION);
    new KeyRecordStore(store, source.layout).createRecord(keyset);
    new SealedRetention(store, source.layout, keyset).writeRetention(RETENTION);
    store.clock = source::getNow;
    for (int round = 0; round < 4; round++) {
      source.runWorkload(5, 1);
      compactLog();
      var _ = createMaintainer().addSnapshot(source.openBackup());
    }
    compactLog();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"retired", "unnamed", "forged seal", "retired last log", "overlapping logs"})
  void editDeletesNothingAndRepairUndoesIt(String edit) {
    List<String> expectedNames = listHistoryNames();
    editWindow(
        window ->
            switch (edit) {
              case "retired" -> expireUpToSnapshot(window, 4);
              case "unnamed" ->
                  expireUpToSnapshot(window, 4).toBuilder().clearRetirements().build();
              case "forged seal" ->
                  expireUpToSnapshot(window, 4).toBuilder()
                      .setSealedExpiredTs(ByteString.copyFrom(new byte[41]))
                      .build();
              case "retired last log" -> retireLog(window, window.getCompactedLogsCount() - 1);
              default -> hideRetiredLog(window);
            });

    assertGarbageCollectionIsRefused();
    assertThat(listHistoryNames()).isEqualTo(expectedNames);

    WindowRepairer.applyRepair(planRepair().orElseThrow());
    assertThat(planRepair()).isEmpty();
    compactLog();
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);
    source.assertWindowIsExact();
  }

  @Test
  void neitherRetentionNorTruncationConfirmsAnEdit() {
    var _ = createSchedule(Duration.ZERO).applyRetention(source.openBackup());
    List<String> expectedNames = listHistoryNames();
    editWindow(window -> expireUpToSnapshot(window, window.getSnapshotsCount() - 1));
    long editedTs = source.openBackup().getEarliestTs();

    var _ = createSchedule(Duration.ZERO).applyRetention(source.openBackup());
    var _ = createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7));
    assertThatThrownBy(() -> createMaintainer().truncateWindow(source.openBackup(), editedTs))
        .hasMessageContaining("has a retention of 12s");

    assertGarbageCollectionIsRefused();
    assertThat(listHistoryNames()).isEqualTo(expectedNames);
  }

  @Test
  void truncationDoesNotSealAnEditedEarliestTime() {
    editWindow(window -> window.toBuilder().setEarliestTs(getTimestamp(19)).build());

    var _ = createMaintainer().truncateWindow(source.openBackup(), getTimestamp(18));

    assertGarbageCollectionIsRefused();
    assertThat(listBaseSnapshotNames()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"retention", "truncation"})
  void expiryOfRelease050IsDeletedOnceItIsConfirmed(String confirmation) {
    editWindow(window -> expireUpToSnapshot(window, 1));
    assertGarbageCollectionIsRefused();
    Backup backup = source.openBackup();

    createMaintainer()
        .collectGarbage(
            confirmation.equals("retention")
                ? createSchedule(Duration.ZERO).applyRetention(backup)
                : createMaintainer().truncateWindow(backup, backup.getEarliestTs()));

    assertThat(listBaseSnapshotNames()).isEmpty();
    source.assertWindowIsExact();
  }

  @Test
  void finishedTruncationOfRelease050NeedsNoConfirmation() {
    createMaintainer()
        .collectGarbage(createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7)));
    editWindow(window -> window.toBuilder().clearSealedExpiredTs().build());
    assertThat(planRepair()).isEmpty();
    String thinnedName = source.openBackup().window().getSnapshots(1).getManifestName();
    editWindow(window -> window.toBuilder().removeSnapshots(1).build());

    compactLog();

    assertThat(store.containsObject(thinnedName)).isFalse();
    source.assertWindowIsExact();
  }

  @Test
  void snapshotThatARepairDiscardsIsDeleted() {
    overwriteObject(source.openBackup().window().getSnapshots(0).getManifestName(), new byte[1]);
    overwriteObject(source.layout.getWindowName(), null);

    WindowRepairer.applyRepair(planRepair().orElseThrow().discardOmissions());
    compactLog();

    assertThat(listBaseSnapshotNames()).isEmpty();
  }

  @Test
  void copyDeletesTheExpiredObjectsOfAnInterruptedFirstRound() {
    var destination = new InMemoryObjectStore();
    String baseName = listBaseSnapshotNames().getFirst();
    destination.putImmutable(baseName, readObject(baseName));
    var _ = createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7));
    var copier =
        new BackupCopier(
            destination,
            Optional.of(Duration.ofDays(1)),
            createSchedule(Duration.ZERO),
            new SortResources(directory, 1 << 20, 1));

    createMaintainer().collectGarbage(copier.copyBackup(store, source.layout, keyset).copy());

    assertThat(destination.containsObject(baseName)).isFalse();
  }

  @Test
  void truncationWithoutTheKeysetChangesNothing() {
    for (Encryption encryption : List.of(Encryption.NONE, createKeyset("other.json"))) {
      Backup backup = Backup.open(store, source.layout, encryption);

      assertThatThrownBy(
              () ->
                  createMaintainer()
                      .truncateWindow(
                          backup, getTimestamp(7), /* acceptsUnsealedRetention= */ true))
          .isInstanceOf(KeysetException.class);

      assertThat(source.openBackup().getEarliestTs()).isEqualTo(START_TS);
    }
  }

  private void assertGarbageCollectionIsRefused() {
    assertThatThrownBy(() -> createMaintainer().collectGarbage(source.openBackup()))
        .isInstanceOf(DamagedObjectException.class)
        .hasMessageContainingAll(source.layout.getWindowName(), "backup repair");
  }

  private Keyset createKeyset(String fileName) {
    Path keysetFile = directory.resolve(fileName);
    Keysets.createKeyset(keysetFile);
    return Encryption.load(keysetFile).findKeyset().orElseThrow();
  }

  private void editWindow(UnaryOperator<Window> edit) {
    overwriteObject(
        source.layout.getWindowName(),
        StoredWindow.encodeWindow(
            source.layout.incarnation(), edit.apply(source.openBackup().window())));
  }

  /** Also the transition of release 0.5.0, which seals nothing. */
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

  private List<String> listHistoryNames() {
    return source.listNames(source.layout.getRootDirectory()).stream()
        .filter(name -> name.contains("/snapshot/") || name.contains("/compacted/"))
        .toList();
  }

  private List<String> listBaseSnapshotNames() {
    return source.listNames(source.layout.getSnapshotDirectory(START_TS));
  }

  private Optional<WindowRepairer.Plan> planRepair() {
    return WindowRepairer.planRepair(store, source.layout, keyset);
  }
}
