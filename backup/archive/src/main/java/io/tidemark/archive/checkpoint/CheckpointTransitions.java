package io.tidemark.archive.checkpoint;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.store.ClockStep;
import io.tidemark.archive.checkpoint.Transition.ChangeLifecycle;
import io.tidemark.archive.checkpoint.Transition.Claim;
import io.tidemark.archive.checkpoint.Transition.Publish;
import io.tidemark.archive.checkpoint.Transition.RecordOffsets;
import io.tidemark.archive.checkpoint.TransitionPlan.AlreadyApplied;
import io.tidemark.archive.checkpoint.TransitionPlan.Reject;
import io.tidemark.archive.checkpoint.TransitionPlan.Write;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The pure function that decides every change to a checkpoint.
 *
 * <p>Each write is conditional on the version that it was decided from, so the stored versions form
 * one chain of these decisions, however late a write arrives. Along that chain the epoch, the
 * published timestamp, the stream offsets and the intent version never fall, only the latest
 * claimant publishes, and only the record of a successor follows removal.
 */
public final class CheckpointTransitions {
  private CheckpointTransitions() {}

  public static TransitionPlan decideTransition(Checkpoint current, Transition transition) {
    if (!transition.incarnation().equals(current.getIncarnation())) {
      return new Reject(RejectionReason.WRONG_INCARNATION);
    }
    if (transition instanceof Claim claim
        && !claim.clusterId().equals(current.task().clusterId())) {
      return new Reject(RejectionReason.WRONG_CLUSTER);
    }
    Owner owner = transition.owner();
    boolean isClaimed = current.owner().filter(owner::equals).isPresent();
    if (!isClaimed && current.owner().filter(other -> other.epoch() >= owner.epoch()).isPresent()) {
      return new Reject(RejectionReason.DEPOSED);
    }
    if (!isClaimed) {
      return transition instanceof Claim claim
          ? decideClaim(current, claim)
          : new Reject(RejectionReason.NOT_CLAIMED);
    }
    return switch (transition) {
      case Claim _ -> new AlreadyApplied();
      case Publish publish -> decidePublish(current, publish.publication());
      case RecordOffsets offsets ->
          current.getState() == CheckpointState.RUNNING
              ? new Write(current.withStreams(offsets.streams()))
              : new Reject(RejectionReason.ILLEGAL_STATE);
      case ChangeLifecycle change -> decideLifecycle(current, change.lifecycle());
    };
  }

  private static TransitionPlan decideClaim(Checkpoint current, Claim claim) {
    if (current.getState() == CheckpointState.REMOVED) {
      return new Reject(RejectionReason.ILLEGAL_STATE);
    }
    TaskDescriptor task = current.task();
    long startTs = claim.startTs().orElse(task.startTs());
    if (startTs == task.startTs() || (task.parent().isEmpty() && startTs < task.startTs())) {
      return new Write(current.withOwner(claim.owner()));
    }
    // A second registration would omit the writes since the first.
    return current.owner().isPresent() || startTs < task.startTs()
        ? new Reject(RejectionReason.WRONG_INCARNATION)
        : new Write(current.withTask(task.withStartTs(startTs)).withOwner(claim.owner()));
  }

  private static TransitionPlan decidePublish(Checkpoint current, Publication next) {
    if (current.getState() != CheckpointState.RUNNING) {
      return new Reject(RejectionReason.ILLEGAL_STATE);
    }
    if (next.checkpointTs() < current.task().startTs()) {
      return new Reject(RejectionReason.BEFORE_START);
    }
    if (current.publication().isEmpty()) {
      return new Write(current.withPublication(next));
    }
    Publication previous = current.publication().orElseThrow();
    return next.checkpointTs() > previous.checkpointTs()
        ? new Write(current.withPublication(next))
        : new AlreadyApplied();
  }

  private static TransitionPlan decideLifecycle(Checkpoint current, Lifecycle next) {
    if (current.lifecycle().satisfiesRequest(next)) {
      return new AlreadyApplied();
    }
    return current.getState().canChangeTo(next.state())
        ? new Write(current.withLifecycle(next))
        : new Reject(RejectionReason.ILLEGAL_STATE);
  }

  /** As {@link #closeCheckpoint(Checkpoint, Checkpoint, EndCause)}, for {@link EndCause#CLOSE}. */
  public static Checkpoint closeCheckpoint(Checkpoint current, Checkpoint observed) {
    return closeCheckpoint(current, observed, EndCause.CLOSE);
  }

  /**
   * Removes an incarnation without its cluster. No claim or publish can follow.
   *
   * @throws InvalidInputException if {@code current} is a later version than {@code observed}
   */
  public static Checkpoint closeCheckpoint(
      Checkpoint current, Checkpoint observed, EndCause cause) {
    if (current.getState() == CheckpointState.REMOVED) {
      return current;
    }
    if (current.revision() != observed.revision()) {
      throw new InvalidInputException(
          "the cluster of incarnation %s is still writing its checkpoint (revision %d, then %d); use 'tidemark task remove' on that cluster"
              .formatted(current.getIncarnation(), observed.revision(), current.revision()));
    }
    return current.withLifecycle(
        new Lifecycle(
            CheckpointState.REMOVED,
            current.lifecycle().intentVersion() + 1,
            Optional.empty(),
            Optional.of(cause)));
  }

  /** Removes the incarnation if it is not removed yet, and names {@code successor}. */
  public static Checkpoint recordSuccessor(Checkpoint current, Successor successor) {
    Lifecycle lifecycle = current.lifecycle();
    return current.withLifecycle(
        new Lifecycle(
            CheckpointState.REMOVED,
            lifecycle.intentVersion() + 1,
            Optional.empty(),
            lifecycle.endCause(),
            Optional.of(successor)));
  }

  /** Raises a copy of a lost checkpoint to {@code proven}, unless the copy is later. */
  public static Checkpoint raiseLostCheckpoint(Checkpoint copy, Publication proven) {
    return proven.checkpointTs() < copy.getBaselineTs() ? copy : copy.withPublication(proven);
  }

  /** Records {@code steps}, unless nothing is published yet or the incarnation is removed. */
  public static Checkpoint addClockSteps(Checkpoint current, List<ClockStep> steps) {
    if (current.publication().isEmpty() || current.getState() == CheckpointState.REMOVED) {
      return current;
    }
    Publication previous = current.publication().orElseThrow();
    Publication next = previous.addClockSteps(steps);
    return next.equals(previous) ? current : current.withPublication(next);
  }

  /**
   * Sets the retention, or throws {@link InvalidInputException} after a removal. It raises the
   * revision even for the same retention, so that no delayed write of another one can land.
   */
  public static Checkpoint changeRetention(Checkpoint current, Optional<Duration> retention) {
    if (current.getState() == CheckpointState.REMOVED) {
      throw new InvalidInputException(
          "incarnation %s has been removed".formatted(current.getIncarnation()));
    }
    return current.withTask(current.task().withRetention(retention));
  }

  /** Sets the list of the task's destinations. That of a removed incarnation is final. */
  public static Checkpoint changeDestinations(Checkpoint current, List<Destination> destinations) {
    TaskDescriptor task = current.task().withDestinations(destinations);
    return current.getState() == CheckpointState.REMOVED || task.equals(current.task())
        ? current
        : current.withTask(task);
  }
}
