package io.tidemark.archive.checkpoint;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.StateObject.Version;
import io.tidemark.archive.WriteSender;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.StoredObject;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second object with the checkpoint, on storage that ignores {@code If-Match} for a missing
 * object. Such storage can lose the checkpoint object during a write, and lets a delayed write
 * create an earlier version of it. See journal/checkpoint-mirror.md.
 *
 * <p>Invariant: an intact mirror holds each version other than a removal before that version's
 * write is acknowledged, and its revision only rises. Not thread-safe.
 */
public final class CheckpointMirror {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointMirror.class);

  /**
   * An intact mirror.
   *
   * @param isSynchronous whether the owner writes no revision until the mirror has the previous
   *     one. The mirror of release 0.6.0 can lack any number of publishes. An owner of that release
   *     clears the flag with its claim, before it publishes.
   */
  record Content(Checkpoint checkpoint, boolean isSynchronous) {}

  private final ObjectStore store;
  private final BackupLayout layout;

  /** The value is empty if the object is damaged or retired. */
  private final StateObject<Optional<Content>> object;

  private @Nullable Version<Optional<Content>> lastVersion;
  private boolean isRetired;

  public CheckpointMirror(ObjectStore store, BackupLayout layout) {
    this.store = store;
    this.layout = layout;
    this.object =
        new StateObject<>(
            store,
            layout.getMirrorCheckpointName(),
            this::decodeMirror,
            content -> content.map(CheckpointCodec::encodeMirror).orElse(new byte[0]));
  }

  /**
   * Returns the checkpoint that prevails over {@code stored}, which the checkpoint object holds.
   * Another version of the same revision has been written over a missing object.
   */
  public Checkpoint resolveCheckpoint(Checkpoint stored) {
    Checkpoint resolved = new FinalCheckpoint(store, layout).resolveCheckpoint(stored);
    return resolved.getState() == CheckpointState.REMOVED || !store.mayReplaceMissingObjects()
        ? resolved
        : findContent()
            .map(Content::checkpoint)
            .filter(mirrored -> mirrored.revision() >= stored.revision())
            .orElse(stored);
  }

  /**
   * Resolves the result of {@code checkpointReader}, with all requests sent at once. This is only
   * for readers: a writer needs a mirror that was read after the version that it replaces.
   */
  public Checkpoint readResolvedCheckpoint(Supplier<Checkpoint> checkpointReader) {
    if (!store.mayReplaceMissingObjects()) {
      return checkpointReader.get();
    }
    Future<Optional<Checkpoint>> finalCopy =
        Futures.startTask(new FinalCheckpoint(store, layout)::findCopy);
    Future<Optional<Checkpoint>> mirrored =
        Futures.startTask(
            () -> object.readValue().flatMap(content -> content).map(Content::checkpoint));
    Checkpoint stored = checkpointReader.get();
    if (stored.getState() == CheckpointState.REMOVED) {
      return stored;
    }
    Checkpoint resolved =
        Futures.awaitResult(finalCopy).or(() -> Futures.awaitResult(mirrored)).orElse(stored);
    // A mirror that is behind may have been read too early to reveal a replaced checkpoint object.
    return resolved.getState() == CheckpointState.REMOVED
            || resolved.revision() >= stored.revision()
        ? resolved
        : resolveCheckpoint(stored);
  }

  /** Returns whether an owner has found that storage ignores a condition, and keeps the mirror. */
  public boolean isMaintained() {
    return store.mayReplaceMissingObjects()
        && findContent().filter(Content::isSynchronous).isPresent();
  }

  /** Reads the mirror. Returns empty if it is absent, damaged or retired. */
  Optional<Content> findContent() {
    return findVersion().flatMap(Version::value);
  }

  /**
   * Stores {@code next}, which the checkpoint object has accepted.
   *
   * @throws UnavailableException after a failure, also if the mirror holds a later version: that
   *     one need not derive from {@code next}
   */
  void storeCheckpoint(Checkpoint next, MirrorPolicy policy, WriteSender writeSender) {
    if (!store.mayReplaceMissingObjects() || isRetired) {
      return;
    }
    var current = Optional.ofNullable(lastVersion).or(this::findVersion);
    Optional<Content> stored = current.flatMap(Version::value);
    Optional<Content> expected =
        switch (policy) {
          case PRESERVE -> stored.map(content -> new Content(next, content.isSynchronous()));
          case MAINTAIN -> Optional.of(new Content(next, /* isSynchronous= */ true));
          case RETIRE -> Optional.empty();
        };
    if (!expected.equals(stored)) {
      lastVersion = null;
      if (stored
          .map(Content::checkpoint)
          .filter(known -> known.revision() >= next.revision() && !known.equals(next))
          .isPresent()) {
        throw new UnavailableException(object.name() + " was changed concurrently");
      }
      lastVersion = object.writeVersion(expected, current.map(Version::etag), writeSender);
    }
    isRetired = policy == MirrorPolicy.RETIRE;
  }

  /** The final copy is the second object of a removal, so a failing mirror does not delay one. */
  void storeRemoval(Checkpoint removed, WriteSender writeSender) {
    try {
      storeCheckpoint(removed, MirrorPolicy.PRESERVE, writeSender);
    } catch (UnavailableException | StorageAccessException e) {
      logger.warn("The mirror lacks the removal: {}", e.getMessage());
    }
  }

  private Optional<Version<Optional<Content>>> findVersion() {
    Optional<Version<Optional<Content>>> version = object.readVersion();
    lastVersion = version.orElse(null);
    return version;
  }

  /** Damage to the mirror alone must not make an intact backup unreadable. */
  private Optional<Content> decodeMirror(StoredObject stored) {
    if (stored.content().length == 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(
              CheckpointCodec.decodeMirror(layout.getMirrorCheckpointName(), stored.content()))
          .filter(content -> content.checkpoint().getIncarnation().equals(layout.incarnation()));
    } catch (DamagedBackupException e) {
      logger.warn("Ignoring the checkpoint's mirror until its next write: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
