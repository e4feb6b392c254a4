package io.tidemark.archive.checkpoint;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.StateObject.Version;
import io.tidemark.archive.WriteSender;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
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
  private static final RetryPolicy UPDATE_RETRIES =
      RetryPolicy.ofFixedDelay(Duration.ZERO).withMaxAttempts(20);

  private final StateObject<Checkpoint> object;
  private final CheckpointMirror mirror;
  private final BooleanSupplier mayCreateMirror;
  private final WriteSender writeSender;
  private @Nullable Version<Checkpoint> lastVersion;

  public CheckpointStore(ObjectStore store, BackupLayout layout) {
    this(store, layout, WriteSender.DIRECT, () -> false);
  }

  /**
   * Opens the checkpoint for its owner.
   *
   * @param mayCreateMirror whether every writer of the cluster maintains a {@link CheckpointMirror}
   */
  public CheckpointStore(
      ObjectStore store,
      BackupLayout layout,
      WriteSender writeSender,
      BooleanSupplier mayCreateMirror) {
    this.mayCreateMirror = mayCreateMirror;
    this.writeSender = writeSender;
    this.mirror = new CheckpointMirror(store, layout);
    String name = layout.getCheckpointName();
    this.object =
        new StateObject<>(
            store,
            name,
            stored ->
                mirror.resolveCheckpoint(CheckpointCodec.decodeCheckpoint(name, stored.content())),
            CheckpointCodec::encodeCheckpoint);
  }

  /** Reads the checkpoint from storage, or throws {@link DamagedBackupException}. */
  public Checkpoint readCheckpoint() {
    return readVersion().value();
  }

  /** Reads the checkpoint for {@link #replaceVersion}. Returns empty if it does not exist. */
  public Optional<Version<Checkpoint>> findVersion() {
    Optional<Version<Checkpoint>> version = object.readVersion();
    lastVersion = version.orElse(null);
    return version;
  }

  /**
   * Creates the initial checkpoint unless the object exists, and returns what storage holds.
   *
   * @throws UnavailableException if the outcome is unknown
   */
  @CanIgnoreReturnValue
  public Checkpoint createCheckpoint(TaskDescriptor task) {
    return object
        .updateValue(
            StateObject.BRIEF_RETRIES,
            stored -> stored.or(() -> Optional.of(Checkpoint.createInitial(task))))
        .orElseThrow();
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
    return UPDATE_RETRIES.callWithRetries(
        () -> {
          Version<Checkpoint> current = readVersion();
          Checkpoint next = update.apply(current.value());
          replaceVersion(current, next);
          return next;
        });
  }

  /**
   * Makes one attempt to store {@code next}, which the caller has decided from {@code current}. It
   * writes the checkpoint object only if they differ.
   *
   * @throws UnavailableException unless storage acknowledges the write; read and decide again
   */
  public void replaceVersion(Version<Checkpoint> current, Checkpoint next) {
    lastVersion = null;
    Version<Checkpoint> stored =
        next.equals(current.value())
            ? current
            : object.writeVersion(next, Optional.of(current.etag()), writeSender);
    mirror.storeCheckpoint(next, mayCreateMirror.getAsBoolean(), writeSender);
    lastVersion = stored;
  }

  /** Creates a missing checkpoint object again, if it has a copy. */
  public void restoreLostObject() {
    mirror.findLostVersion().ifPresent(mirror::restoreObject);
  }

  private TransitionResult decideAndWrite(Transition transition, long minRevision) {
    List<UnavailableException> failures = new ArrayList<>();
    while (true) {
      Version<Checkpoint> current = lastVersion != null ? lastVersion : readOrRestoreVersion();
      if (current.value().revision() < minRevision) {
        return new TransitionResult.Rejected(RejectionReason.REVERTED, current.value());
      }
      TransitionPlan plan = CheckpointTransitions.decideTransition(current.value(), transition);
      if (plan instanceof TransitionPlan.Reject(RejectionReason reason)) {
        return new TransitionResult.Rejected(reason, current.value());
      }
      // The last read-back can find the transition applied, but starts no further write of it.
      if (failures.size() >= MAX_WRITE_ATTEMPTS + (plan instanceof TransitionPlan.Write ? 0 : 1)) {
        return new TransitionResult.Unknown(failures.getLast());
      }
      Checkpoint next =
          plan instanceof TransitionPlan.Write(Checkpoint written) ? written : current.value();
      try {
        replaceVersion(current, next);
        return new TransitionResult.Applied(next);
      } catch (UnavailableException e) {
        failures.add(e);
      }
    }
  }

  private Version<Checkpoint> readOrRestoreVersion() {
    return findVersion()
        .orElseGet(
            () -> {
              restoreLostObject();
              return readVersion();
            });
  }

  private Version<Checkpoint> readVersion() {
    return findVersion()
        .orElseThrow(
            () -> new DamagedBackupException("checkpoint " + object.name() + " is missing"));
  }
}
