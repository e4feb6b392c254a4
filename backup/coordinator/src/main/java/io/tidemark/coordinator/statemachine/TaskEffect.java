package io.tidemark.coordinator.statemachine;

import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.registry.task.TaskIntent;
import java.util.Optional;

/**
 * I/O that the {@link TaskStateMachine} requests. All storage requests of one machine must use one
 * handle, because an object that one location holds says nothing about another location.
 */
public sealed interface TaskEffect {
  /** Applies {@code transition}, unless another rejoin has followed {@code barrier}. */
  record WriteCheckpoint(Transition transition, Optional<RejoinBarrier> barrier)
      implements TaskEffect {}

  /** Tests whether an object exists. {@code objectName} is relative to the incarnation. */
  record FindObject(String objectName) implements TaskEffect {}

  /** Reads the footers of the segments from {@code baselineTs} on, unless an earlier scan has. */
  record ScanLog(long baselineTs) implements TaskEffect {}

  /**
   * Reads a barrier, and then the lineages of the segments after {@code baselineTs}.
   *
   * @param followsRejoin whether this term has seen the rejoin marker change
   */
  record RecoverLineages(long baselineTs, boolean followsRejoin) implements TaskEffect {}

  /** Completes the base snapshot, and retries until {@link StopSnapshot}. */
  record StartSnapshot() implements TaskEffect {}

  /** Cancels the work on the base snapshot. */
  record StopSnapshot() implements TaskEffect {}

  /** Makes one attempt to deliver {@code feedback}. No event answers it. */
  record SendFeedback(String node, UploadFeedback feedback) implements TaskEffect {}

  /** Ends the term, because none of its writes can succeed. */
  record Resign() implements TaskEffect {}

  /** A change of the incarnation's record in the registry. */
  sealed interface RegistryUpdate extends TaskEffect {}

  /** Marks the task as failed, which ends its holds. */
  record FailTask(String reason) implements RegistryUpdate {}

  /** Restores an acknowledged command that the registry has lost. */
  record RecoverIntent(TaskIntent intent, long intentVersion) implements RegistryUpdate {}

  /** Deletes the record, because the checkpoint object is marked as removed. */
  record FinishRemoval() implements RegistryUpdate {}
}
