package io.tidemark.registry.task;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * One registered incarnation.
 *
 * @param registryVersion the first version of the registry that contains it
 * @param intentVersion the version of the registry at which {@code intent}, {@code failureReason}
 *     or the settings were last set
 * @param failureReason why the task has failed, which is final, or null
 * @param holdTs the time from which the task needs the changelog: its start time, or a checkpoint
 *     that it has published
 */
public record TaskRecord(
    TaskSpec spec,
    long registryVersion,
    TaskIntent intent,
    long intentVersion,
    @Nullable String failureReason,
    long holdTs) {
  public TaskName getName() {
    return spec.name();
  }

  public IncarnationId getIncarnation() {
    return spec.incarnation();
  }

  public boolean hasFailed() {
    return failureReason != null;
  }

  /** Returns whether the task holds history. A task that is not live never becomes live again. */
  public boolean isLive() {
    return intent != TaskIntent.REMOVE && !hasFailed();
  }

  /** A checkpoint above the start time proves that the base snapshot needs no more versions. */
  public boolean holdsOldVersions() {
    return holdTs == spec.startTs();
  }

  TaskRecord withLifecycle(TaskIntent newIntent, @Nullable String newFailureReason, long version) {
    return new TaskRecord(spec, registryVersion, newIntent, version, newFailureReason, holdTs);
  }

  TaskRecord withSpec(TaskSpec newSpec) {
    return new TaskRecord(newSpec, registryVersion, intent, intentVersion, failureReason, holdTs);
  }

  TaskRecord withHoldAtLeast(long checkpointTs) {
    return new TaskRecord(
        spec,
        registryVersion,
        intent,
        intentVersion,
        failureReason,
        Math.max(holdTs, checkpointTs));
  }
}
