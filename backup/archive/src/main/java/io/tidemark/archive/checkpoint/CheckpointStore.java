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
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and conditionally writes one incarnation's checkpoint. It remembers the last version that
 * it saw, so an uncontended transition costs one request, and one more for a mirror. Not
 * thread-safe.
 */
public final class CheckpointStore {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointStore.class);
  private static final int MAX_WRITE_ATTEMPTS = 3;

  /** An update competes with an owner that publishes several times a second. */
  private static final RetryPolicy UPDATE_RETRIES =
      RetryPolicy.ofFixedDelay(Duration.ZERO).withMaxAttempts(20);

  private final StateObject<Checkpoint> object;
  private final CheckpointMirror mirror;
  private final FinalCheckpoint finalCheckpoint;
  private final Supplier<MirrorPolicy> mirrorPolicy;
  private final WriteSender writeSender;
  private @Nullable Version<Checkpoint> lastVersion;

  public CheckpointStore(ObjectStore store, BackupLayout layout) {
    this(store, layout, WriteSender.DIRECT, () -> MirrorPolicy.PRESERVE);
  }

  /** Opens the checkpoint for its owner. */
  public CheckpointStore(
      ObjectStore store,
      BackupLayout layout,
      WriteSender writeSender,
      Supplier<MirrorPolicy> mirrorPolicy) {
    this.mirrorPolicy = mirrorPolicy;
    this.finalCheckpoint = new FinalCheckpoint(store, layout);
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
    boolean isRemoval = next.getState() == CheckpointState.REMOVED;
    Version<Checkpoint> stored = current;
    if (!next.equals(current.value())) {
      if (!isRemoval) {
        // Readers see the checkpoint object, so it must not get further ahead of the mirror.
        mirror.storeCheckpoint(current.value(), MirrorPolicy.PRESERVE, writeSender);
      }
      stored = object.writeVersion(next, Optional.of(current.etag()), writeSender);
    }
    if (isRemoval) {
      mirror.storeRemoval(next, writeSender);
    } else {
      mirror.storeCheckpoint(next, mirrorPolicy.get(), writeSender);
    }
    lastVersion = stored;
  }

  /**
   * Creates a missing checkpoint object again, from its final copy or a synchronous mirror. Only
   * the owner of a registered task may call it. If the write is delayed, the mirror prevails.
   *
   * @throws DamagedBackupException if it has no such copy
   */
  public void restoreLostObject() {
    object.updateValue(
        StateObject.BRIEF_RETRIES, stored -> stored.or(() -> Optional.of(readTrustedCopy())));
  }

  private Checkpoint readTrustedCopy() {
    Checkpoint copy =
        finalCheckpoint
            .findCopy()
            .or(
                () ->
                    mirror
                        .findContent()
                        .filter(CheckpointMirror.Content::isSynchronous)
                        .map(CheckpointMirror.Content::checkpoint))
            .orElseThrow(this::createMissingFailure);
    logger.warn(
        "Creating the missing {} from its copy, at revision {}", object.name(), copy.revision());
    return copy;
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
    return findVersion().orElseThrow(this::createMissingFailure);
  }

  private DamagedBackupException createMissingFailure() {
    return new DamagedBackupException(
        "checkpoint %s is missing; rebuild it with 'tidemark backup repair'"
            .formatted(object.name()));
  }
}
