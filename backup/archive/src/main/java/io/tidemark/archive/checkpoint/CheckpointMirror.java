package io.tidemark.archive.checkpoint;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.StateObject.Version;
import io.tidemark.archive.WriteSender;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second object with the checkpoint, on storage that {@linkplain
 * ObjectStore#mayReplaceMissingObjects may replace missing objects}. Such storage can lose the
 * checkpoint object during a write, and lets a delayed write create an earlier version of it.
 *
 * <p>Invariant: once the mirror exists, it holds each version other than a removal before that
 * version's write is acknowledged, and its revision only rises. Not thread-safe.
 */
public final class CheckpointMirror {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointMirror.class);

  private final ObjectStore store;
  private final BackupLayout layout;

  /** The value is empty if the object is damaged. */
  private final StateObject<Optional<Checkpoint>> object;

  private @Nullable Version<Optional<Checkpoint>> lastVersion;

  public CheckpointMirror(ObjectStore store, BackupLayout layout) {
    this.store = store;
    this.layout = layout;
    this.object =
        new StateObject<>(
            store,
            layout.getMirrorCheckpointName(),
            this::decodeMirror,
            checkpoint -> CheckpointCodec.encodeCheckpoint(checkpoint.orElseThrow()));
  }

  /**
   * Returns the checkpoint that prevails over {@code stored}, which the checkpoint object holds.
   * Another version of the same revision has been written over a missing object.
   */
  public Checkpoint resolveCheckpoint(Checkpoint stored) {
    Checkpoint resolved = new FinalCheckpoint(store, layout).resolveCheckpoint(stored);
    return resolved.getState() == CheckpointState.REMOVED
        ? resolved
        : findCheckpoint()
            .filter(mirrored -> mirrored.revision() >= stored.revision())
            .orElse(stored);
  }

  /** Returns the version that a missing checkpoint object had, if another object has it. */
  public Optional<Checkpoint> findLostVersion() {
    return store.containsObject(layout.getCheckpointName())
        ? Optional.empty()
        : new FinalCheckpoint(store, layout)
            .findCopy()
            .or(() -> findCheckpoint().map(this::applyAuditedClose));
  }

  /** The {@code backup close} of release 0.5.0 stores an audit entry, but no final copy. */
  private Checkpoint applyAuditedClose(Checkpoint mirrored) {
    return new AuditLog(store, layout).containsClose()
        ? CheckpointTransitions.closeCheckpoint(mirrored, mirrored)
        : mirrored;
  }

  /**
   * Creates the checkpoint object unless it exists. If the write is delayed, the mirror prevails.
   *
   * @param lost the result of {@link #findLostVersion}
   * @throws UnavailableException if the outcome is unknown
   */
  public void restoreObject(Checkpoint lost) {
    String name = layout.getCheckpointName();
    logger.warn("Creating the missing {} from its copy, at revision {}", name, lost.revision());
    if (store.createObject(name, CheckpointCodec.encodeCheckpoint(lost))
        instanceof WriteResult.Unknown(Exception cause)) {
      throw new UnavailableException(
          "cannot create %s: %s".formatted(name, cause.getMessage()), cause);
    }
  }

  /** Reads the mirror. Returns empty if it is absent or damaged. */
  Optional<Checkpoint> findCheckpoint() {
    return findVersion().flatMap(Version::value);
  }

  /**
   * Stores {@code next}, which the checkpoint object has accepted. Throws {@link
   * UnavailableException} after a failure, also if the mirror holds a later version: that one need
   * not derive from {@code next}.
   *
   * @param mayCreate whether to create an absent mirror. Every later writer must maintain it.
   */
  void storeCheckpoint(Checkpoint next, boolean mayCreate, WriteSender writeSender) {
    if (!store.mayReplaceMissingObjects() || next.getState() == CheckpointState.REMOVED) {
      return;
    }
    var current = Optional.ofNullable(lastVersion).or(this::findVersion);
    Optional<Checkpoint> mirrored = current.flatMap(Version::value);
    if (mirrored.equals(Optional.of(next)) || (current.isEmpty() && !mayCreate)) {
      return;
    }
    lastVersion = null;
    if (mirrored.filter(known -> known.revision() >= next.revision()).isPresent()) {
      throw new UnavailableException(object.name() + " was changed concurrently");
    }
    lastVersion = object.writeVersion(Optional.of(next), current.map(Version::etag), writeSender);
  }

  private Optional<Version<Optional<Checkpoint>>> findVersion() {
    Optional<Version<Optional<Checkpoint>>> version =
        store.mayReplaceMissingObjects() ? object.readVersion() : Optional.empty();
    lastVersion = version.orElse(null);
    return version;
  }

  /** Damage to the mirror alone must not make an intact backup unreadable. */
  private Optional<Checkpoint> decodeMirror(StoredObject stored) {
    try {
      return Optional.of(
              CheckpointCodec.decodeCheckpoint(layout.getMirrorCheckpointName(), stored.content()))
          .filter(checkpoint -> checkpoint.getIncarnation().equals(layout.incarnation()));
    } catch (DamagedBackupException e) {
      logger.warn("Ignoring the checkpoint's mirror until its next write: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
