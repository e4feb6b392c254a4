package io.tidemark.archive.checkpoint;

import io.tidemark.archive.checkpoint.Decision.AlreadyApplied;
import io.tidemark.archive.checkpoint.Decision.Reject;
import io.tidemark.archive.checkpoint.Decision.Write;
import io.tidemark.archive.checkpoint.Transition.ChangeLifecycle;
import io.tidemark.archive.checkpoint.Transition.Claim;
import io.tidemark.archive.checkpoint.Transition.Publish;
import io.tidemark.archive.checkpoint.Transition.RecordOffsets;

/**
 * The pure function that decides every change to a checkpoint.
 *
 * <p>Each write is conditional on the version that it was decided from, so the stored versions form
 * one chain of these decisions, however late a write arrives. Along that chain the epoch, the
 * published timestamp, the stream offsets and the intent version never fall, only the latest
 * claimant writes, and nothing follows removal.
 */
public final class CheckpointTransitions {
  private CheckpointTransitions() {}

  public static Decision decideTransition(Checkpoint current, Transition transition) {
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
      return transition instanceof Claim
          ? decideClaim(current, owner)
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

  private static Decision decideClaim(Checkpoint current, Owner owner) {
    return current.getState() == CheckpointState.REMOVED
        ? new Reject(RejectionReason.ILLEGAL_STATE)
        : new Write(current.withOwner(owner));
  }

  private static Decision decidePublish(Checkpoint current, Publication next) {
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

  private static Decision decideLifecycle(Checkpoint current, Lifecycle next) {
    if (current.lifecycle().satisfiesRequest(next)) {
      return new AlreadyApplied();
    }
    return current.getState().canChangeTo(next.state())
        ? new Write(current.withLifecycle(next))
        : new Reject(RejectionReason.ILLEGAL_STATE);
  }
}
