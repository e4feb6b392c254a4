package io.tidemark.catalog.window;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.FinalCheckpoint;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.DeletedBackupException;
import io.tidemark.catalog.Usage;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.List;
import java.util.stream.Stream;

/** Closes and deletes one incarnation through its storage alone. Each step can be repeated. */
public record IncarnationTerminator(ObjectStore store, BackupLayout layout) {
  /**
   * Ends the incarnation as a removal does, and keeps its data.
   *
   * @throws InvalidInputException if its checkpoint has been written since {@code observed}
   */
  @CanIgnoreReturnValue
  public Checkpoint closeIncarnation(Checkpoint observed) {
    Checkpoint closed =
        new CheckpointStore(store, layout)
            .updateCheckpoint(current -> CheckpointTransitions.closeCheckpoint(current, observed));
    new FinalCheckpoint(store, layout).createCopy(closed);
    Pins.releasePin(store, closed.task());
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
    Checkpoint checkpoint = checkDeletable();
    // Without this right the window would record a deletion that cannot follow.
    store.deleteObjects(List.of(layout.generateProbeName()));
    // An incarnation that has ended unpublished has no window, and can have no child.
    if (checkpoint.publication().isPresent()) {
      Pins.releasePins(store, layout);
      markDeleted();
    }
    Pins.releasePin(store, checkpoint.task());
    listDataDirectories().forEach(store::deleteTemporaryFiles);
    return BackupWrites.deleteObjects(store, listDataObjects());
  }

  /** The write is conditional, so either a concurrent pin or this deletion fails. */
  private void markDeleted() {
    try {
      BackupWrites.applyTransition(
          Backup.open(store, layout, Encryption.NONE), WindowTransitions::markDeleted);
    } catch (DeletedBackupException _) {
      // An earlier attempt has landed.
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
    WindowTransitions.checkUnpinned(Pins.listNeededPins(store, layout), Long.MAX_VALUE);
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
