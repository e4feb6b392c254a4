package io.tidemark.archive.checkpoint;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.OffsetRange;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** One task, two successive owners, and their transitions. */
final class CheckpointFixtures {
  static final IncarnationId INCARNATION = new IncarnationId("first");
  static final TaskDescriptor TASK =
      new TaskDescriptor(
          new TaskName("payments"),
          INCARNATION,
          "cluster",
          100,
          Optional.of(Duration.ofDays(35)),
          /* encrypted= */ false);
  static final Owner OWNER = new Owner("coordinator-1", 10);
  static final Owner SUCCESSOR = new Owner("coordinator-2", 20);

  private CheckpointFixtures() {}

  static Transition createClaim(Owner owner) {
    return new Transition.Claim(INCARNATION, owner, TASK.clusterId());
  }

  static Transition createPublish(Owner owner, long checkpointTs) {
    return createPublish(owner, checkpointTs, Map.of(new GroupId(1), new OffsetRange(0, 5)));
  }

  static Transition createPublish(
      Owner owner, long checkpointTs, Map<GroupId, OffsetRange> streams) {
    return new Transition.Publish(
        INCARNATION, owner, new Publication(checkpointTs, "snapshot/100/manifest", streams));
  }

  static Transition createChange(Owner owner, CheckpointState state, long intentVersion) {
    return new Transition.ChangeLifecycle(INCARNATION, owner, new Lifecycle(state, intentVersion));
  }

  /** Returns the checkpoint after {@code transitions}, each of which must cause a write. */
  static Checkpoint applyTransitions(Transition... transitions) {
    Checkpoint checkpoint = Checkpoint.createInitial(TASK);
    for (Transition transition : transitions) {
      checkpoint =
          ((TransitionPlan.Write) CheckpointTransitions.decideTransition(checkpoint, transition))
              .next();
    }
    return checkpoint;
  }
}
