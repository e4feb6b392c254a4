package io.tidemark.restore.rollback;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.RollbackTarget.CommitPlan;
import io.tidemark.restore.read.PinnedTime;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.TargetKind;
import org.jspecify.annotations.Nullable;

/**
 * The durable progress of one rollback, and its pure, idempotent transitions.
 *
 * <p>The phases are STAGING, COMMITTING and FINISHING, or ABORTING after the first. The choice
 * between COMMITTING and ABORTING is final here, but the store decides: it can abort a COMMITTING
 * rollback until it has prepared it.
 *
 * @param ranges the ranges that are written
 * @param staged present from COMMITTING on
 * @param commitTs set in FINISHING
 * @param origin null if the rollback began before protocol version 3, whose readers refuse the
 *     field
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
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Origin origin) {
  /** The options with which the first command chose {@code source} and {@code restoredTs}. */
  public record Origin(String storageUrl, TargetKind targetKind) {}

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

  /** Returns whether {@code request} asks for {@code restoredTs}, without reading the backup. */
  boolean hasTarget(RollbackRequest request) {
    var time =
        origin == null
            ? new PinnedTime(restoredTs, null, null)
            : new PinnedTime(restoredTs, origin.targetKind(), origin.storageUrl());
    return time.isRequestedBy(request.target(), request.storageUrl());
  }

  /** Returns false if only the backup can tell whether {@code request} selects {@code source}. */
  boolean hasSource(RollbackRequest request) {
    return request
        .incarnation()
        .map(source::equals)
        .orElse(origin == null || origin.storageUrl().equals(request.storageUrl()));
  }

  boolean hasPoint(RecoveryPoint point) {
    return restoredTs == point.timestamp() && source.equals(point.backup().layout().incarnation());
  }

  /** Returns the error for a command that asks for another state in these ranges. */
  InvalidInputException createConflict() {
    return new InvalidInputException(
        "an unfinished rollback or restore of task '%s' holds ranges %s; resume it with the same ranges and %s, or run it with --abort"
            .formatted(scope.task(), ranges, formatResumeOptions()));
  }

  PendingRollback beginCommit(Staged result) {
    checkNotAborting();
    return isDecided() ? this : withPhase(Phase.COMMITTING, result, 0);
  }

  PendingRollback beginFinish(long timestamp) {
    return withPhase(Phase.FINISHING, requireStaged(), timestamp);
  }

  PendingRollback beginAbort() {
    if (isDecided()) {
      throw new TidemarkException(
          "the writes are already committing; replace --abort by %s to finish, which needs no backup storage"
              .formatted(formatResumeOptions()));
    }
    return withPhase(Phase.ABORTING, null, 0);
  }

  void checkNotAborting() {
    if (phase == Phase.ABORTING) {
      throw new TidemarkException("an abort is in progress; run with --abort to finish it");
    }
  }

  String formatResumeOptions() {
    return "--incarnation %s --to %d%s"
        .formatted(source, restoredTs, scope.addsPrefix() ? "" : " --yes");
  }

  private PendingRollback withPhase(Phase newPhase, @Nullable Staged newStaged, long newCommitTs) {
    return new PendingRollback(
        id, scope, source, restoredTs, ranges, newPhase, newStaged, newCommitTs, origin);
  }
}
