package io.tidemark.restore.rollback;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.restore.RollbackTarget.CommitPlan;
import io.tidemark.restore.operation.OperationMachine;
import io.tidemark.restore.operation.OperationRequest;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The durable progress of one rollback, and its pure, idempotent transitions.
 *
 * <p>The phases are STAGING, COMMITTING and FINISHING, or ABORTING after either of the first two.
 * The store decides: it can abort a COMMITTING rollback until it has prepared it.
 *
 * @param ranges the ranges that are written
 * @param staged present from COMMITTING on
 * @param commitTs set in FINISHING
 * @param origin null if the rollback began before protocol version 3
 */
public record PendingRollback(
    String id,
    RollbackScope scope,
    IncarnationId source,
    long restoredTs,
    KeyRanges ranges,
    Phase phase,
    @Nullable Staged staged,
    long commitTs,
    OperationRequest.@Nullable Origin origin) {
  public enum Phase {
    STAGING,
    COMMITTING,
    FINISHING,
    ABORTING
  }

  /** The ranges had, at {@code undoTs}, the state that the rollback replaces. */
  public record Staged(RollbackSummary summary, long undoTs, CommitPlan plan) {}

  public Staged requireStaged() {
    return requireNonNull(staged);
  }

  boolean isDecided() {
    return staged != null;
  }

  boolean isApplied() {
    return phase == Phase.FINISHING;
  }

  /** Returns whether this version has results that {@code other} lacks. */
  boolean isAfter(PendingRollback other) {
    return (isDecided() && !other.isDecided()) || (isApplied() && !other.isApplied());
  }

  OperationMachine.Phase getOperationPhase() {
    return switch (phase) {
      case STAGING -> OperationMachine.Phase.STAGING;
      case COMMITTING -> OperationMachine.Phase.STAGED;
      case FINISHING -> OperationMachine.Phase.APPLIED;
      case ABORTING -> OperationMachine.Phase.ABORTING;
    };
  }

  OperationRequest toRequest() {
    return new OperationRequest(
        scope.task(),
        scope.ranges(),
        scope.addedPrefixHex(),
        /* continuesBackup= */ false,
        Optional.of(source),
        OptionalLong.of(restoredTs),
        origin);
  }

  /** Returns the error for a command that asks for another state in these ranges. */
  InvalidInputException createConflict() {
    if (isApplied()) {
      return new InvalidInputException(
          "rollback %s of task '%s' had already committed the state at %s in ranges %s, at %s with undo_ts=%d; this command has written nothing, because it would discard every write since; to do that, first run it with --abort, which only removes the record of that rollback"
              .formatted(
                  id,
                  scope.task(),
                  Timestamps.format(restoredTs),
                  ranges,
                  Timestamps.format(commitTs),
                  requireStaged().undoTs()));
    }
    return new InvalidInputException(
        "an unfinished rollback or restore of task '%s' holds ranges %s; resume it with the same ranges and %s, or run it with --abort"
            .formatted(scope.task(), ranges, formatResumeOptions()));
  }

  PendingRollback beginCommit(Staged result) {
    return phase == Phase.STAGING ? withPhase(Phase.COMMITTING, result, 0) : this;
  }

  PendingRollback beginFinish(long timestamp) {
    return phase == Phase.COMMITTING ? withPhase(Phase.FINISHING, staged, timestamp) : this;
  }

  PendingRollback beginAbort() {
    return isApplied() ? this : withPhase(Phase.ABORTING, null, 0);
  }

  String formatResumeOptions() {
    return toRequest().formatResumeOptions() + (scope.addsPrefix() ? "" : " --yes");
  }

  private PendingRollback withPhase(Phase newPhase, @Nullable Staged newStaged, long newCommitTs) {
    return new PendingRollback(
        id, scope, source, restoredTs, ranges, newPhase, newStaged, newCommitTs, origin);
  }
}
