package io.tidemark.archive.checkpoint;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.WriteSender;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.format.ChecksumRetries;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * What storage still knows of a checkpoint whose object needs a repair. The copies are read on any
 * storage, because a bucket may have been copied to a directory.
 *
 * @param etag of the defective object, or empty if that is missing
 * @param copy the latest version that an intact object has. It may precede a removal.
 * @param hasFinalTime whether no publish can have followed {@code copy}
 * @param hasDamagedFinalCopy only a removal creates that object, so it proves one
 */
public record LostCheckpoint(
    ObjectStore store,
    BackupLayout layout,
    Defect defect,
    Optional<String> etag,
    Optional<Checkpoint> copy,
    boolean hasFinalTime,
    boolean hasDamagedFinalCopy) {
  /** The state of the checkpoint object. */
  public enum Defect {
    MISSING,
    DAMAGED,
    /** A delayed write has created a version from before the removal, or before the mirror. */
    OUTDATED
  }

  /** Returns empty if the checkpoint object needs no repair. It only reads. */
  public static Optional<LostCheckpoint> findLoss(ObjectStore store, BackupLayout layout) {
    // Read first, because the mirror of a running task never precedes the object.
    Optional<CheckpointMirror.Content> mirror = new CheckpointMirror(store, layout).findContent();
    var lastRead = new AtomicReference<StoredObject>();
    Optional<Checkpoint> stored;
    try {
      stored =
          ChecksumRetries.readIntact(
              () -> {
                lastRead.set(store.getObject(layout.getCheckpointName()).orElse(null));
                return Optional.ofNullable(lastRead.get())
                    .map(object -> decodeObject(layout, object));
              });
    } catch (DamagedBackupException _) {
      stored = Optional.empty();
    }
    long mirroredRevision =
        mirror
            .filter(_ -> store.mayReplaceMissingObjects())
            .map(content -> content.checkpoint().revision())
            .orElse(0L);
    if (stored.filter(LostCheckpoint::isRemoved).isPresent()
        || (stored.filter(intact -> intact.revision() >= mirroredRevision).isPresent()
            && !store.containsObject(layout.getFinalCheckpointName()))) {
      return Optional.empty();
    }
    Optional<String> etag = Optional.ofNullable(lastRead.get()).map(StoredObject::etag);
    Defect defect =
        stored.isPresent() ? Defect.OUTDATED : etag.isPresent() ? Defect.DAMAGED : Defect.MISSING;

    Optional<Checkpoint> finalCopy = Optional.empty();
    boolean hasDamagedFinalCopy = false;
    try {
      finalCopy = new FinalCheckpoint(store, layout).findCopy();
    } catch (DamagedBackupException _) {
      hasDamagedFinalCopy = true;
    }
    mirror = new CheckpointMirror(store, layout).findContent();
    Optional<Checkpoint> latest =
        Stream.concat(mirror.map(CheckpointMirror.Content::checkpoint).stream(), stored.stream())
            .max(Comparator.comparingLong(Checkpoint::revision));
    Optional<Checkpoint> copy = finalCopy.or(() -> latest);
    // A synchronous mirror lacks at most one revision, and only a running task publishes.
    boolean hasFinalTime =
        copy.filter(LostCheckpoint::isRemoved).isPresent()
            || (mirror.filter(CheckpointMirror.Content::isSynchronous).isPresent()
                && mirror.get().checkpoint().getState() != CheckpointState.RUNNING);
    return Optional.of(
        new LostCheckpoint(store, layout, defect, etag, copy, hasFinalTime, hasDamagedFinalCopy));
  }

  /**
   * Returns whether an object other than {@link #copy} proves a removal. The {@code backup close}
   * of release 0.5.0 has stored only an audit entry, beside a mirror that is not synchronous.
   */
  public boolean isRemovalProven() {
    return hasDamagedFinalCopy
        || (!new CheckpointMirror(store, layout).isMaintained()
            && new AuditLog(store, layout).containsClose());
  }

  /**
   * Makes one attempt to replace the defective object.
   *
   * @throws UnavailableException if the object has changed, or the outcome is unknown
   */
  public void storeCheckpoint(Checkpoint repaired) {
    new StateObject<>(
            store,
            layout.getCheckpointName(),
            object -> decodeObject(layout, object),
            CheckpointCodec::encodeCheckpoint)
        .writeVersion(repaired, etag);
    if (isRemoved(repaired)) {
      new FinalCheckpoint(store, layout).createCopy(repaired);
      new CheckpointMirror(store, layout).storeRemoval(repaired, WriteSender.DIRECT);
    }
  }

  private static Checkpoint decodeObject(BackupLayout layout, StoredObject object) {
    String name = layout.getCheckpointName();
    Checkpoint checkpoint = CheckpointCodec.decodeCheckpoint(name, object.content());
    if (!checkpoint.getIncarnation().equals(layout.incarnation())) {
      throw new DamagedObjectException(
          name, "belongs to incarnation " + checkpoint.getIncarnation());
    }
    return checkpoint;
  }

  private static boolean isRemoved(Checkpoint checkpoint) {
    return checkpoint.getState() == CheckpointState.REMOVED;
  }
}
