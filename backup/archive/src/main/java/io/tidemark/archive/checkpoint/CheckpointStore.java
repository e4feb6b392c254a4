package io.tidemark.archive.checkpoint;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.ChecksumRetries;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads and conditionally writes one incarnation's checkpoint. It remembers the last version that
 * it saw, so an uncontended transition costs one request, and one more for a mirror. Not
 * thread-safe.
 */
public final class CheckpointStore {
  private static final int MAX_WRITE_ATTEMPTS = 3;

  /** An update competes with an owner that publishes several times a second. */
  private static final int MAX_UPDATE_ATTEMPTS = 20;

  private record Version(Checkpoint checkpoint, String etag) {}

  private final ObjectStore store;
  private final String objectName;
  private final CheckpointMirror mirror;
  private final BooleanSupplier mayCreateMirror;
  private final Function<Supplier<WriteResult>, WriteResult> writeSender;
  private @Nullable Version lastVersion;

  public CheckpointStore(ObjectStore store, BackupLayout layout) {
    this(store, layout, Supplier::get, () -> false);
  }

  /**
   * {@code writeSender} may send a write several times, and return the result of any copy. All
   * copies expect one ETag, which never repeats, so at most one lands. If the result is that of
   * another copy, reading the object back shows that the transition is applied.
   *
   * @param mayCreateMirror whether every writer of the cluster maintains a {@link CheckpointMirror}
   */
  public CheckpointStore(
      ObjectStore store,
      BackupLayout layout,
      Function<Supplier<WriteResult>, WriteResult> writeSender,
      BooleanSupplier mayCreateMirror) {
    this.mayCreateMirror = mayCreateMirror;
    this.writeSender = writeSender;
    this.store = store;
    this.objectName = layout.getCheckpointName();
    this.mirror = new CheckpointMirror(store, layout);
  }

  /** Reads the checkpoint from storage, or throws {@link DamagedBackupException}. */
  public Checkpoint readCheckpoint() {
    return readVersion().checkpoint();
  }

  /**
   * Creates the initial checkpoint unless the object exists, and returns what storage holds.
   *
   * @throws UnavailableException if the outcome is unknown
   */
  @CanIgnoreReturnValue
  public Checkpoint createCheckpoint(TaskDescriptor task) {
    Checkpoint initial = Checkpoint.createInitial(task);
    return switch (store.createObject(objectName, CheckpointCodec.encodeCheckpoint(initial))) {
      case WriteResult.Accepted _ -> initial;
      case WriteResult.Rejected _ -> readCheckpoint();
      case WriteResult.Unknown(Exception cause) ->
          throw new UnavailableException(
              "cannot create %s: %s".formatted(objectName, cause.getMessage()), cause);
    };
  }

  /**
   * Applies {@code transition}. After a write that was not acknowledged, it reads the object back
   * and decides again: the write may have landed, or a successor may have claimed the object.
   */
  public TransitionResult applyTransition(Transition transition) {
    return applyTransition(transition, /* minRevision= */ 0);
  }

  /** As {@link #applyTransition(Transition)}, but rejects an object below {@code minRevision}. */
  public TransitionResult applyTransition(Transition transition, long minRevision) {
    try {
      return decideAndWrite(transition, minRevision);
    } catch (UnavailableException e) {
      return new TransitionResult.Unknown(e);
    }
  }

  /**
   * Applies one of the idempotent {@link CheckpointTransitions} that need no owner, and returns the
   * stored result.
   *
   * @throws UnavailableException if the update was not seen to land; it may still land later
   */
  @CanIgnoreReturnValue
  public Checkpoint updateCheckpoint(UnaryOperator<Checkpoint> update) {
    for (int attempt = 1; ; attempt++) {
      Version current = readVersion();
      Checkpoint next = update.apply(current.checkpoint());
      Optional<Exception> failure =
          next.equals(current.checkpoint())
              ? storeMirror(next)
              : writeVersion(next, current.etag());
      if (failure.isEmpty()) {
        return next;
      }
      if (attempt == MAX_UPDATE_ATTEMPTS) {
        throw new UnavailableException(
            "cannot update %s: %s".formatted(objectName, failure.get().getMessage()),
            failure.get());
      }
    }
  }

  /** Creates a missing checkpoint object again, if it has a copy. */
  public void restoreLostObject() {
    mirror.findLostVersion().ifPresent(mirror::restoreObject);
  }

  private TransitionResult decideAndWrite(Transition transition, long minRevision) {
    List<Exception> failures = new ArrayList<>();
    while (true) {
      Version current = lastVersion != null ? lastVersion : readOrRestoreVersion();
      if (current.checkpoint().revision() < minRevision) {
        return new TransitionResult.Rejected(RejectionReason.REVERTED, current.checkpoint());
      }
      switch (CheckpointTransitions.decideTransition(current.checkpoint(), transition)) {
        case TransitionPlan.AlreadyApplied _ -> {
          Optional<Exception> failure = storeMirror(current.checkpoint());
          if (failure.isEmpty()) {
            return new TransitionResult.Applied(current.checkpoint());
          }
          if (failures.size() == MAX_WRITE_ATTEMPTS) {
            return new TransitionResult.Unknown(failure.get());
          }
          failures.add(failure.get());
        }
        case TransitionPlan.Reject(RejectionReason reason) -> {
          return new TransitionResult.Rejected(reason, current.checkpoint());
        }
        case TransitionPlan.Write _ when failures.size() == MAX_WRITE_ATTEMPTS -> {
          return new TransitionResult.Unknown(failures.getLast());
        }
        case TransitionPlan.Write(Checkpoint next) -> {
          Optional<Exception> failure = writeVersion(next, current.etag());
          if (failure.isEmpty()) {
            return new TransitionResult.Applied(next);
          }
          failures.add(failure.get());
        }
      }
    }
  }

  /** Returns the failure, unless storage acknowledged the write. */
  private Optional<Exception> writeVersion(Checkpoint next, String expectedEtag) {
    lastVersion = null;
    byte[] content = CheckpointCodec.encodeCheckpoint(next);
    return switch (writeSender.apply(
        () -> store.replaceObject(objectName, content, expectedEtag))) {
      case WriteResult.Accepted(String etag) -> {
        lastVersion = new Version(next, etag);
        yield storeMirror(next);
      }
      case WriteResult.Rejected _ ->
          Optional.of(new UnavailableException(objectName + " was modified concurrently"));
      case WriteResult.Unknown(Exception cause) -> Optional.of(cause);
    };
  }

  /** After a failure, the next decision needs a new read of both objects. */
  private Optional<Exception> storeMirror(Checkpoint stored) {
    Version version = lastVersion;
    lastVersion = null;
    Optional<Exception> failure =
        mirror.storeCheckpoint(stored, mayCreateMirror.getAsBoolean(), writeSender);
    if (failure.isEmpty()) {
      lastVersion = version;
    }
    return failure;
  }

  private Version readOrRestoreVersion() {
    return ChecksumRetries.readIntact(this::findVersion)
        .orElseGet(
            () -> {
              restoreLostObject();
              return readVersion();
            });
  }

  private Version readVersion() {
    return ChecksumRetries.readIntact(this::findVersion)
        .orElseThrow(() -> new DamagedBackupException("checkpoint " + objectName + " is missing"));
  }

  private Optional<Version> findVersion() {
    Optional<Version> version =
        store
            .getObject(objectName)
            .map(
                object ->
                    new Version(
                        mirror.resolveCheckpoint(
                            CheckpointCodec.decodeCheckpoint(objectName, object.content())),
                        object.etag()));
    lastVersion = version.orElse(null);
    return version;
  }
}
