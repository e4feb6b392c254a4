package io.tidemark.coordinator.statemachine;

import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import java.util.Optional;

/** Relates a task's record in the registry to the lifecycle in its checkpoint object. */
public final class TaskLifecycles {
  private TaskLifecycles() {}

  public static Lifecycle getIntendedLifecycle(TaskRecord task) {
    CheckpointState state =
        switch (task.intent()) {
          case REMOVE -> CheckpointState.REMOVED;
          case PAUSE -> task.hasFailed() ? CheckpointState.FAILED : CheckpointState.PAUSED;
          case RUN -> task.hasFailed() ? CheckpointState.FAILED : CheckpointState.RUNNING;
        };
    return new Lifecycle(state, task.intentVersion(), Optional.ofNullable(task.failureReason()));
  }

  /**
   * Returns the update that finishes a stored removal, or that copies {@code stored} into a
   * registry that lacks it: ZooKeeper has restarted from an old disk, or a delayed start request
   * has registered a removed incarnation again. Storage prevails, because it holds every
   * acknowledged command.
   */
  static Optional<TaskEffect.RegistryUpdate> selectRegistryUpdate(
      TaskRecord task, Lifecycle stored) {
    if (task.intent() == TaskIntent.REMOVE && stored.state() == CheckpointState.REMOVED) {
      return Optional.of(new TaskEffect.FinishRemoval());
    }
    Lifecycle intended = getIntendedLifecycle(task);
    if (!task.isLive() || stored.equals(intended)) {
      return Optional.empty();
    }
    return switch (stored.state()) {
      case FAILED, REMOVED ->
          Optional.of(
              new TaskEffect.FailTask(
                  stored
                      .failureReason()
                      .orElse("its checkpoint object is marked as " + stored.state())));
      case RUNNING, PAUSED -> {
        TaskIntent intent =
            stored.state() == CheckpointState.PAUSED ? TaskIntent.PAUSE : TaskIntent.RUN;
        yield stored.satisfiesRequest(intended)
            ? Optional.of(new TaskEffect.RecoverIntent(intent, stored.intentVersion()))
            : Optional.empty();
      }
    };
  }
}
