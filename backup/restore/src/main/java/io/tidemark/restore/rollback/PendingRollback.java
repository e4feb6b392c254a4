package io.tidemark.restore.rollback;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.RollbackTarget.CommitPlan;
import org.jspecify.annotations.Nullable;

/**
 * The durable progress of one rollback, and its pure, idempotent transitions.
 *
 * <p>The phases are STAGING, COMMITTING and FINISHING, or ABORTING after the first. The choice
 * between COMMITTING and ABORTING is final, so no group commits what another has dropped.
 *
 * @param ranges the ranges that are written
 * @param staged present from COMMITTING on
 * @param commitTs set in FINISHING
 */
public record PendingRollback(
    String id,
    RollbackScope scope,
    IncarnationId source,
    long restoredTs,
    KeyRanges ranges,
    Phase phase,
    @Nullable Staged staged,
    long commitTs) {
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
    return "--to " + restoredTs + (scope.addsPrefix() ? "" : " --yes");
  }

  private PendingRollback withPhase(Phase newPhase, @Nullable Staged newStaged, long newCommitTs) {
    return new PendingRollback(
        id, scope, source, restoredTs, ranges, newPhase, newStaged, newCommitTs);
  }
}
