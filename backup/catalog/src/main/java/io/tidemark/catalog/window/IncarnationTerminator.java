package io.tidemark.catalog.window;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.EndCause;
import io.tidemark.archive.checkpoint.FinalCheckpoint;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.Usage;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Closes and deletes one incarnation through its storage alone. Each step can be repeated.
 *
 * @param encryption without its keyset, an encrypted incarnation keeps its pin in its parent
 */
public record IncarnationTerminator(ObjectStore store, BackupLayout layout, Encryption encryption) {
  /** Ends an incarnation that is unencrypted, or whose keyset is lost. */
  public IncarnationTerminator(ObjectStore store, BackupLayout layout) {
    this(store, layout, Encryption.NONE);
  }

  /** As {@link #closeIncarnation(Checkpoint, EndCause)}, for {@link EndCause#CLOSE}. */
  @CanIgnoreReturnValue
  public Checkpoint closeIncarnation(Checkpoint observed) {
    return closeIncarnation(observed, EndCause.CLOSE);
  }

  /**
   * Ends the incarnation as a removal does, and keeps its data.
   *
   * @throws InvalidInputException if its checkpoint has been written since {@code observed}
   */
  @CanIgnoreReturnValue
  public Checkpoint closeIncarnation(Checkpoint observed, EndCause cause) {
    Checkpoint closed =
        new CheckpointStore(store, layout)
            .updateCheckpoint(
                current -> CheckpointTransitions.closeCheckpoint(current, observed, cause));
    new FinalCheckpoint(store, layout).createCopy(closed);
    Pins.releasePin(store, closed.task(), encryption);
    return closed;
  }

  /**
   * Returns what {@link #deleteIncarnation} would delete. It only reads.
   *
   * @throws InvalidInputException unless the incarnation has ended and no child needs it
   */
  public Usage planDeletion() {
    checkDeletable();
    return Usage.sumAll(listDataObjects().map(Usage::of));
  }

  /** Deletes the snapshots, logs and segments, under the conditions of {@link #planDeletion}. */
  @CanIgnoreReturnValue
  public Usage deleteIncarnation() {
    // Read first, so that the check covers each of them.
    List<Pin> unneededPins = Pins.listStoredPins(store, layout);
    Checkpoint checkpoint = checkDeletable();
    // Without this right the window would record a deletion that cannot follow.
    store.deleteObjects(List.of(layout.generateProbeName()));
    // An incarnation that has ended unpublished can have no child.
    if (checkpoint.publication().isPresent()) {
      markDeleted(unneededPins);
    }
    listDataDirectories().forEach(store::deleteTemporaryFiles);
    Usage deleted = BackupWrites.deleteObjects(store, listDataObjects());
    Pins.releasePin(store, checkpoint.task(), encryption);
    return deleted;
  }

  /**
   * The write is conditional, so either a concurrent pin or this deletion fails. It gives up
   * everything, so an unauthenticated window needs no rebuilding.
   */
  private void markDeleted(List<Pin> unneededPins) {
    StoredWindow.openObject(store, layout, encryption)
        .updateValue(
            BackupWrites.RETRY_POLICY,
            stored -> {
              Window current =
                  stored
                      .map(StoredWindow::window)
                      .orElseGet(() -> Backup.open(store, layout, encryption).window());
              return Optional.of(
                  StoredWindow.ofTrusted(
                      WindowTransitions.markDeleted(
                          WindowTransitions.removePins(current, unneededPins))));
            });
  }

  /**
   * Throws {@link KeysetException} unless {@code encryption} is that of the incarnation. Only with
   * it can a deletion tell whether an edit hides a child.
   */
  public void checkKeyset() {
    if (!encryption.isEnabled()
        && new BackupCatalog(store).readCheckpoint(layout).task().encrypted()) {
      throw new KeysetException(
          "incarnation %s is encrypted; pass --encryption-keyset".formatted(layout.incarnation()));
    }
    // The checkpoint's flag can be edited, so a manifest decides.
    for (String directory : store.listDirectories(layout.getSnapshotRootDirectory())) {
      for (ObjectSummary manifest :
          StoredDirectory.listByPrefix(
                  store, layout.getSnapshotRootDirectory() + directory + "/manifest")
              .toList()) {
        try {
          var _ = BlockFileReader.download(store, manifest.name(), encryption);
          return;
        } catch (DamagedObjectException _) {
          // A damaged backup can be deleted too.
        }
      }
    }
  }

  @CanIgnoreReturnValue
  private Checkpoint checkDeletable() {
    Checkpoint checkpoint = new BackupCatalog(store).readCheckpoint(layout);
    if (checkpoint.getState() != CheckpointState.REMOVED) {
      throw new InvalidInputException(
          "incarnation %s is %s; end it first with 'tidemark task remove', or with 'tidemark backup close' if its cluster is lost"
              .formatted(layout.incarnation(), checkpoint.getState()));
    }
    WindowTransitions.checkUnpinned(Pins.listNeededPins(store, layout, encryption), Long.MAX_VALUE);
    return checkpoint;
  }

  private Stream<ObjectSummary> listDataObjects() {
    return listDataDirectories().flatMap(store::listObjects);
  }

  private Stream<String> listDataDirectories() {
    return Stream.of(
        layout.getSnapshotRootDirectory(),
        layout.getCompactedRootDirectory(),
        layout.getLogDirectory());
  }
}
