package io.tidemark.restore.operation;

import static io.tidemark.restore.operation.OperationMachine.GroupState.ABSENT;
import static io.tidemark.restore.operation.OperationMachine.GroupState.COMMITTED;
import static io.tidemark.restore.operation.OperationMachine.GroupState.FENCED;
import static io.tidemark.restore.operation.OperationMachine.GroupState.PREPARED;

import java.util.Collection;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each step of one process's attempt to end a restore or a rollback. It has no I/O, threads
 * or clock. Any number of processes may run one for the same operation, and stop at any point.
 *
 * <p>An operation fences its ranges, stages its writes and ends alike in all groups. The lowest of
 * its groups decides: it keeps the first commit or abort that reaches it. The record in the
 * metadata only limits what is proposed, because the metadata can lose it or revert it.
 *
 * <p>The caller reads the {@link Progress} after every action, and so after the groups.
 */
public final class OperationMachine {
  public enum Intent {
    /** A command that runs or resumes the operation. */
    COMMIT,
    /** A command that has {@code --abort}, or whose staging has failed. */
    ABORT,
    /** A server that lifts the fences of a dead command, with either outcome. */
    RELEASE
  }

  /** The phase that the metadata records. An operation may skip one. */
  public enum Phase {
    /** The operation has ended, or the metadata has lost it. */
    UNRECORDED,
    STAGING,
    /** All writes are durable. An abort can still be proposed. */
    STAGED,
    /** All writes are durable, and no abort may be proposed. */
    COMMITTING,
    /** Every group has applied its writes at one timestamp. */
    APPLIED,
    ABORTING
  }

  public enum GroupState {
    /** The group has never had the operation, has aborted it, or has forgotten its end. */
    ABSENT,
    FENCED,
    /** The group refuses an abort, and keeps its fence until the writes are applied. */
    PREPARED,
    /** The group has lifted its fence after a commit. */
    COMMITTED
  }

  /**
   * What the metadata says about the operation.
   *
   * @param mayHaveLostWrites whether a group has continued without entries since the staging began
   * @param isCommitPermitted whether a {@code STAGED} operation still meets its preconditions
   */
  public record Progress(Phase phase, boolean mayHaveLostWrites, boolean isCommitPermitted) {}

  public sealed interface Step permits Action, Outcome {}

  /** {@link Operation} specifies each. */
  public enum Action implements Step {
    STAGE,
    READ_GROUPS,
    RECORD_ABORT,
    PROPOSE_COMMIT,
    PROPOSE_ABORT,
    APPLY_WRITES,
    FINISH_GROUPS,
    ABORT_GROUPS,
    RECORD_LOSS,
    END_EACH_GROUP
  }

  public enum Outcome implements Step {
    COMMITTED,
    COMMITTED_DURING_ABORT,
    /** It has committed, but a group may have lost writes. */
    UNVERIFIED,
    /** It has ended with only a part of its writes, or at several timestamps. */
    PARTIAL,
    ABORTED,
    /** The intent does not permit what remains to be done. */
    REFUSED,
    /** Neither the metadata nor a group has an outcome. */
    UNKNOWN;

    /** Returns whether no group has a fence, so that the record may be removed. */
    public boolean hasEnded() {
      return this != REFUSED && this != UNKNOWN;
    }
  }

  private final Intent intent;
  private final Set<Action> completedActions = EnumSet.noneOf(Action.class);
  private final Set<Action> refusedActions = EnumSet.noneOf(Action.class);

  /** The states that the groups had since the last action, or null if they were not read. */
  private @Nullable Set<GroupState> groups;

  public OperationMachine(Intent intent) {
    this.intent = intent;
  }

  /** Completes {@code READ_GROUPS}. The groups may have been read at different times. */
  public void recordGroups(Collection<GroupState> states) {
    groups = Set.copyOf(states);
  }

  /** Completes any other action. A group can refuse to apply its writes or to finish. */
  public void recordAction(Action action, boolean isAccepted) {
    (isAccepted ? completedActions : refusedActions).add(action);
    groups = null;
  }

  public Step selectStep(Progress progress) {
    Phase phase = progress.phase();
    if (phase == Phase.STAGING && intent != Intent.COMMIT) {
      return Action.RECORD_ABORT;
    }
    if (phase == Phase.STAGING && Set.of(Action.STAGE).containsAll(completedActions)) {
      return Action.STAGE;
    }
    if (intent == Intent.ABORT && (phase == Phase.COMMITTING || phase == Phase.APPLIED)) {
      return Outcome.REFUSED;
    }
    if (groups == null) {
      return Action.READ_GROUPS;
    }
    boolean isApplied =
        phase == Phase.APPLIED || hasCompleted(Action.APPLY_WRITES) || groups.contains(COMMITTED);
    if (hasCompleted(Action.RECORD_LOSS)) {
      return hasFence(groups) ? Action.END_EACH_GROUP : Outcome.PARTIAL;
    }
    if (!isApplied && !groups.contains(PREPARED)) {
      return selectUndecidedStep(progress, groups);
    }
    if (intent == Intent.RELEASE && progress.mayHaveLostWrites()) {
      return Outcome.REFUSED; // Clients must not continue from a state that nobody has checked.
    }
    return isApplied ? selectFinishStep(progress, groups) : selectApplyStep(phase);
  }

  /** No group has accepted a commit, or none remembers one. */
  private Step selectUndecidedStep(Progress progress, Set<GroupState> states) {
    Phase phase = progress.phase();
    boolean hasProposed = hasCompleted(Action.PROPOSE_COMMIT) || hasCompleted(Action.PROPOSE_ABORT);
    if (phase == Phase.UNRECORDED
        && (intent == Intent.COMMIT || !(hasProposed || states.contains(FENCED)))) {
      return Outcome.UNKNOWN;
    }
    if (!hasProposed) {
      boolean mayCommit =
          intent == Intent.COMMIT && progress.isCommitPermitted() && !progress.mayHaveLostWrites();
      // In COMMITTING, a deciding group that has forgotten its commit accepts it again.
      return phase == Phase.COMMITTING || (phase == Phase.STAGED && mayCommit)
          ? Action.PROPOSE_COMMIT
          : Action.PROPOSE_ABORT;
    }
    if (!hasCompleted(Action.ABORT_GROUPS)) {
      return Action.ABORT_GROUPS;
    }
    return phase == Phase.STAGED ? Action.RECORD_ABORT : Outcome.ABORTED;
  }

  private Step selectApplyStep(Phase phase) {
    if (intent == Intent.ABORT && phase == Phase.STAGED) {
      return Outcome.REFUSED; // A resumption reports the result, which an abort would discard.
    }
    // A group also refuses once another process has finished, but the later read shows that.
    return refusedActions.contains(Action.APPLY_WRITES) ? selectLossStep() : Action.APPLY_WRITES;
  }

  private Step selectFinishStep(Progress progress, Set<GroupState> states) {
    // A group that has lost its fence would accept the finish.
    if (refusedActions.contains(Action.FINISH_GROUPS)
        || (states.contains(ABSENT) && states.contains(PREPARED))) {
      return selectLossStep();
    }
    if (!hasCompleted(Action.FINISH_GROUPS)) {
      return Action.FINISH_GROUPS;
    }
    if (intent != Intent.COMMIT && !hasCompleted(Action.ABORT_GROUPS)) {
      return Action.ABORT_GROUPS; // Lifts the fences that a late command has set in other groups.
    }
    if (states.contains(ABSENT)) {
      return Outcome.PARTIAL;
    }
    if (states.contains(PREPARED) || (states.contains(FENCED) && isPlanned(progress.phase()))) {
      return selectLossStep();
    }
    if (progress.mayHaveLostWrites()) {
      return Outcome.UNVERIFIED;
    }
    return intent == Intent.ABORT && hasCompleted(Action.PROPOSE_ABORT)
        ? Outcome.COMMITTED_DURING_ABORT
        : Outcome.COMMITTED;
  }

  /**
   * A group has lost steps that it had acknowledged, so no common end exists. The tasks must fail
   * before each group ends alone, or they would publish a part of the commit.
   */
  private Step selectLossStep() {
    return intent == Intent.RELEASE ? Outcome.REFUSED : Action.RECORD_LOSS;
  }

  private boolean hasCompleted(Action action) {
    return completedActions.contains(action);
  }

  /** Returns whether the record names the groups, so that none of them has a late fence. */
  private static boolean isPlanned(Phase phase) {
    return phase == Phase.STAGED || phase == Phase.COMMITTING || phase == Phase.APPLIED;
  }

  private static boolean hasFence(Set<GroupState> states) {
    return states.contains(FENCED) || states.contains(PREPARED);
  }
}
