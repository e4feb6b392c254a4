package io.tidemark.restore.driver;

import io.tidemark.api.GroupId;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.api.restore.RestoreTarget.StoredRestores;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Ends one restore with the same outcome in all groups, even if the metadata has lost its decision.
 *
 * <p>A group keeps the first commit or abort that reaches it. Every command sends its own to the
 * lowest group, reads which one that group kept, and sends that one to the others.
 *
 * @param groups all groups of the target, in ascending order
 * @param canListRestores false while nodes of release 0.4.0 run, which cannot report an outcome
 */
record RestoreDecision(
    RestoreTarget target, List<GroupId> groups, String restoreId, boolean canListRestores) {
  private static final int CONCURRENT_CALLS = 64;

  enum Outcome {
    COMMITTED,
    /** A group had committed before this command began to end the restore. */
    ALREADY_COMMITTED,
    ABORTED,
    /** A command of an earlier release has erased some groups, and the others serve their data. */
    PARTIAL,
    /** It has ended, no group remembers a commit, and this command has changed nothing. */
    UNKNOWN
  }

  /**
   * A group forgets old commits and aborts, so the absence of a restore proves neither. Every abort
   * changes the metadata first, so a commit is still right while {@code isCommitRecorded}.
   */
  Outcome proposeCommit(BooleanSupplier isCommitRecorded) {
    if (!canListRestores) {
      commitGroups(groups);
      return Outcome.COMMITTED;
    }
    if (!readDecidingGroup().rangesByUnfinishedId().containsKey(restoreId)
        && !isCommitRecorded.getAsBoolean()
        && countCommittedGroups() == 0) {
      return Outcome.UNKNOWN;
    }
    return decideOutcome(() -> commitGroups(groups.subList(0, 1)));
  }

  /** Runs {@code beforeErasing} unless a group has already committed. */
  Outcome proposeAbort(Runnable beforeErasing) {
    if (!canListRestores) {
      beforeErasing.run();
      return abortGroups();
    }
    return decideOutcome(
        () -> {
          beforeErasing.run();
          target.abortRestore(restoreId, groups.getFirst());
        });
  }

  private Outcome decideOutcome(Runnable proposal) {
    if (countCommittedGroups() > 0) {
      return completeCommit(Outcome.ALREADY_COMMITTED);
    }
    proposal.run();
    return hasCommitted(readDecidingGroup()) ? completeCommit(Outcome.COMMITTED) : abortGroups();
  }

  private Outcome completeCommit(Outcome outcome) {
    commitGroups(groups);
    return countCommittedGroups() == groups.size() ? outcome : Outcome.PARTIAL;
  }

  private void commitGroups(List<GroupId> selectedGroups) {
    // A transaction that saw the empty ranges began before they were fenced, and so before endTs.
    long endTs = target.fetchTimestamp();
    ConcurrentCalls.runAll(
        selectedGroups, CONCURRENT_CALLS, group -> target.commitRestore(restoreId, group, endTs));
  }

  private Outcome abortGroups() {
    ConcurrentCalls.runAll(
        groups, CONCURRENT_CALLS, group -> target.abortRestore(restoreId, group));
    return Outcome.ABORTED;
  }

  private StoredRestores readDecidingGroup() {
    return target.listRestores(groups.getFirst());
  }

  private long countCommittedGroups() {
    return ConcurrentCalls.mapAll(groups, CONCURRENT_CALLS, target::listRestores).stream()
        .filter(this::hasCommitted)
        .count();
  }

  private boolean hasCommitted(StoredRestores stored) {
    return stored.committedIds().contains(restoreId);
  }
}
