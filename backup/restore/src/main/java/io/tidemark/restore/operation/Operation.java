package io.tidemark.restore.operation;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.restore.operation.OperationMachine.GroupState;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationMachine.Progress;
import io.tidemark.restore.read.RecoveryPoint;
import java.util.Collection;

/**
 * The I/O of one restore or rollback, in the order that an {@link OperationMachine} chooses. Every
 * action is idempotent. An instance serves one thread.
 */
public interface Operation {
  /** Names the operation in the metadata and in the groups. */
  String getId();

  /** Returns the ranges that it writes. */
  KeyRanges getRanges();

  /** Returns the request of an operation that the metadata has recorded. */
  OperationRequest getRequest();

  Progress readProgress();

  /**
   * Fences the ranges, makes the writes durable in the groups, and records the next phase.
   *
   * @param point provides the backup; the operation's record has the time
   */
  void stageWrites(RecoveryPoint point);

  /** Returns whether a permanent {@code failure} of the staging leaves nothing worth resuming. */
  boolean shouldAbortAfter(RuntimeException failure);

  /**
   * Reads the groups that take part in the commit. While those are unknown, it reads every group
   * and omits the absent ones.
   */
  Collection<GroupState> readGroups();

  /** Records the phase {@code ABORTING}, unless the phase has advanced since it was read. */
  void recordAbort();

  /** Offers the commit to the deciding group. Only a later read shows the decision. */
  void proposeCommit();

  /** Offers the abort to the deciding group. Only a later read shows the decision. */
  void proposeAbort();

  /**
   * Applies the writes of a prepared operation in all groups, and records the phase {@code
   * APPLIED}. Returns false unless all of them have one timestamp.
   */
  default boolean tryApplyWrites() {
    throw new UnsupportedOperationException("operation " + getId() + " has no prepared state");
  }

  /** Lifts the fences after a commit. Returns false if a group has not applied its writes. */
  boolean tryFinishGroups();

  /** Aborts the operation in every group that accepts that. */
  void abortGroups();

  /** Lifts each fence, whatever the other groups have. */
  void endEachGroup();

  /** Reports {@code outcome} wherever it must outlive the record, and then removes the record. */
  void removeRecord(Outcome outcome);

  /** Returns the error of a command that has not reached its intent. */
  TidemarkException createFailure(Outcome outcome);
}
