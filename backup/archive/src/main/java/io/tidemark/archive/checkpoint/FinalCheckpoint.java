package io.tidemark.archive.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.ChecksumRetries;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.util.Optional;

/**
 * A create-only copy of a removed incarnation's checkpoint. If the checkpoint object is deleted on
 * storage that {@linkplain ObjectStore#mayReplaceMissingObjects may replace missing objects}, a
 * delayed write can create an earlier version of it. This copy then prevails. Thread-safe.
 */
public record FinalCheckpoint(ObjectStore store, BackupLayout layout) {
  /**
   * Stores {@code removed} unless the copy exists. Call it before acknowledging the removal.
   *
   * @throws UnavailableException if the outcome is unknown
   */
  public void createCopy(Checkpoint removed) {
    checkArgument(removed.getState() == CheckpointState.REMOVED, "state=%s", removed.getState());
    String name = layout.getFinalCheckpointName();
    if (store.mayReplaceMissingObjects()
        && store.createObject(name, CheckpointCodec.encodeCheckpoint(removed))
            instanceof WriteResult.Unknown(Exception cause)) {
      throw new UnavailableException(
          "cannot create %s: %s".formatted(name, cause.getMessage()), cause);
    }
  }

  /** Returns {@code stored}, or the copy if {@code stored} precedes the removal. */
  public Checkpoint resolveCheckpoint(Checkpoint stored) {
    return stored.getState() == CheckpointState.REMOVED || !store.mayReplaceMissingObjects()
        ? stored
        : findCopy().orElse(stored);
  }

  /** Reads the copy, or throws {@link DamagedBackupException}. */
  Optional<Checkpoint> findCopy() {
    return ChecksumRetries.readIntact(
        () -> store.getObject(layout.getFinalCheckpointName()).map(this::decodeCopy));
  }

  private Checkpoint decodeCopy(StoredObject object) {
    String name = layout.getFinalCheckpointName();
    Checkpoint copy = CheckpointCodec.decodeCheckpoint(name, object.content());
    if (copy.getState() != CheckpointState.REMOVED
        || !copy.getIncarnation().equals(layout.incarnation())) {
      throw new DamagedObjectException(
          name, "is not the removal of incarnation " + layout.incarnation());
    }
    return copy;
  }
}
