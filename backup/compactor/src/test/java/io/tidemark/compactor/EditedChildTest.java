package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.DeletedBackupException;
import io.tidemark.catalog.Descendants;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.catalog.window.Pins;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A child needs its closed parent, and somebody without the keyset tries to release its pin. */
class EditedChildTest extends MaintenanceFixture {
  private Keyset keyset;
  private AgentWrittenBackup child;
  private IncarnationTerminator parentTerminator;

  @BeforeEach
  void continueBackup() {
    store.deleteObjects(source.listNames(""));
    keyset = createKeyset("keyset.json");
    source = new AgentWrittenBackup(store, keyset, Optional.empty());
    new KeyRecordStore(store, source.layout).createRecord(keyset);
    source.runWorkload(5, 1);
    compactLog();
    parentTerminator = new IncarnationTerminator(store, source.layout, keyset);
    parentTerminator.closeIncarnation(source.openBackup().checkpoint());
    child = source.continueBackup(getTimestamp(3));
    new KeyRecordStore(store, child.layout).createRecord(keyset);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "without base", "other start time", "without pin or link"})
  void editDoesNotPermitTheDeletionOfTheParent(String edit) {
    publishChild();
    TaskDescriptor task = child.openBackup().checkpoint().task();
    switch (edit) {
      case "deleted" ->
          editWindow(store, child.layout, window -> window.toBuilder().setIsDeleted(true).build());
      case "without base" ->
          editWindow(
              store,
              child.layout,
              window ->
                  window.toBuilder()
                      .setEarliestTs(window.getSnapshots(1).getSnapshotTs())
                      .removeSnapshots(0)
                      .build());
      case "other start time" ->
          editTask(store, child.layout, _ -> copyTask(task, task.startTs() - 1, task.parent()));
      default -> {
        editWindow(store, source.layout, window -> window.toBuilder().clearPins().build());
        editTask(store, child.layout, _ -> copyTask(task, task.startTs(), Optional.empty()));
      }
    }

    Pins.releasePin(store, task, keyset);

    assertThatThrownBy(parentTerminator::deleteIncarnation)
        .hasMessageContaining("continues this backup");
    assertThat(BackupWrites.authenticateWindow(source.openBackup()).window().getPinsList())
        .containsExactly(Descendants.createPin(child.layout.incarnation(), getTimestamp(3)));
  }

  @Test
  void deletedFlagDoesNotMakeTheParentTheLatestIncarnation() {
    publishChild();
    editWindow(store, child.layout, window -> window.toBuilder().setIsDeleted(true).build());

    var selector =
        new IncarnationSelector(
            store, store.getUrl(), source.layout.task(), Optional.empty(), keyset);

    assertThat(selector.selectForTime(OptionalLong.empty())).isEqualTo(child.layout);
  }

  @Test
  void unpublishedChildKeepsItsPinUntilAKeyHolderClosesIt() {
    store.deleteObjects(child.listNames(child.layout.getSnapshotRootDirectory()));
    var catalog = new BackupCatalog(store);

    new IncarnationTerminator(store, child.layout)
        .closeIncarnation(catalog.readCheckpoint(child.layout));
    assertThat(source.openBackup().isWindowTrusted()).isTrue();
    assertThatThrownBy(parentTerminator::planDeletion)
        .hasMessageContaining("continues this backup");

    new IncarnationTerminator(store, child.layout, keyset)
        .closeIncarnation(catalog.readCheckpoint(child.layout));
    assertThat(parentTerminator.deleteIncarnation().objectCount()).isPositive();
    assertThatThrownBy(source::openBackup).isInstanceOf(DeletedBackupException.class);
  }

  @Test
  void pinEndsWhenAKeyHolderGivesUpTheBase() {
    long snapshotTs = publishChild();

    createMaintainer()
        .collectGarbage(
            createMaintainer()
                .truncateWindow(child.openBackup(), snapshotTs, Optional.of(Duration.ZERO)));

    assertThat(source.openBackup().window().getPinsList()).isEmpty();
    parentTerminator.deleteIncarnation();
    child.assertWindowIsExact();
  }

  @Test
  void deletionNeedsTheKeysetEvenIfTheCheckpointDeniesTheEncryption() {
    editTask(
        store,
        source.layout,
        task ->
            new TaskDescriptor(
                task.name(),
                task.incarnation(),
                task.clusterId(),
                task.startTs(),
                task.retention(),
                /* encrypted= */ false));

    parentTerminator.checkKeyset();
    for (Encryption encryption : List.of(Encryption.NONE, createKeyset("other.json"))) {
      assertThatThrownBy(new IncarnationTerminator(store, source.layout, encryption)::checkKeyset)
          .isInstanceOf(KeysetException.class);
    }
  }

  /** Returns the time of the child's first own snapshot. */
  @CanIgnoreReturnValue
  private long publishChild() {
    child.runWorkload(5, 1);
    return createMaintainer()
        .addSnapshot(createMaintainer().compactLog(child.openBackup()))
        .getCompactedTs();
  }

  private static TaskDescriptor copyTask(
      TaskDescriptor task, long startTs, Optional<ParentLink> parent) {
    return new TaskDescriptor(
        task.name(),
        task.incarnation(),
        task.clusterId(),
        startTs,
        task.retention(),
        task.encrypted(),
        parent);
  }
}
