package io.tidemark.archive.checkpoint;

import io.tidemark.api.IncarnationId;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The contents of an incarnation's {@code checkpoint.json}. Only {@link CheckpointTransitions}
 * derives one checkpoint from another.
 *
 * @param revision rises with every write, so that neither a body nor its ETag ever repeats
 * @param owner the latest claimant; empty before the first claim
 * @param publication empty before the first publish
 */
public record Checkpoint(
    TaskDescriptor task,
    long revision,
    Optional<Owner> owner,
    Lifecycle lifecycle,
    Optional<Publication> publication) {

  /** Returns the unclaimed, unpublished checkpoint of a new incarnation. */
  public static Checkpoint createInitial(TaskDescriptor task) {
    return new Checkpoint(task, 0, Optional.empty(), Lifecycle.INITIAL, Optional.empty());
  }

  public IncarnationId getIncarnation() {
    return task.incarnation();
  }

  public CheckpointState getState() {
    return lifecycle.state();
  }

  /** Returns the published timestamp, or empty before the first publish. */
  public OptionalLong findCheckpointTs() {
    return publication.stream().mapToLong(Publication::checkpointTs).findFirst();
  }

  /** Returns the published timestamp, or the task's start time before the first publish. */
  public long getFloorTs() {
    return findCheckpointTs().orElse(task.startTs());
  }

  Checkpoint withOwner(Owner newOwner) {
    return new Checkpoint(task, revision + 1, Optional.of(newOwner), lifecycle, publication);
  }

  Checkpoint withLifecycle(Lifecycle newLifecycle) {
    return new Checkpoint(task, revision + 1, owner, newLifecycle, publication);
  }

  Checkpoint withPublication(Publication newPublication) {
    return new Checkpoint(task, revision + 1, owner, lifecycle, Optional.of(newPublication));
  }
}
