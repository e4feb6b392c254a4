package io.tidemark.coordinator.context;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.store.ClockStep;
import io.tidemark.api.store.SourceStore;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies {@link SourceStore#readClockSteps} to the checkpoints, where a restore finds them. It
 * writes only while the object names this coordinator as its owner. Not thread-safe.
 */
public final class ClockStepRecorder implements PeriodicTask.Action {
  private static final Logger logger = LoggerFactory.getLogger(ClockStepRecorder.class);

  private final String coordinatorName;
  private final SourceStore sourceStore;
  private final Supplier<RegistryState> registry;
  private final StorageCache storages;
  private final Map<IncarnationId, List<ClockStep>> recordedSteps = new HashMap<>();

  public ClockStepRecorder(
      String coordinatorName,
      SourceStore sourceStore,
      Supplier<RegistryState> registry,
      StorageCache storages) {
    this.coordinatorName = coordinatorName;
    this.sourceStore = sourceStore;
    this.registry = registry;
    this.storages = storages;
  }

  @Override
  public void run() {
    List<ClockStep> steps = sourceStore.readClockSteps();
    if (!steps.isEmpty()) {
      for (TaskRecord task : registry.get().tasks()) {
        TaskSpec spec = task.spec();
        recordSteps(spec, steps.stream().filter(step -> step.untilTs() > spec.startTs()).toList());
      }
    }
  }

  private boolean isOwner(Checkpoint checkpoint) {
    return checkpoint.owner().filter(owner -> owner.name().equals(coordinatorName)).isPresent();
  }

  private void recordSteps(TaskSpec spec, List<ClockStep> steps) {
    if (steps.equals(recordedSteps.getOrDefault(spec.incarnation(), List.of()))) {
      return;
    }
    try {
      Checkpoint stored =
          storages
              .getStorage(spec)
              .openCheckpointStore()
              .updateCheckpoint(
                  current ->
                      isOwner(current)
                          ? CheckpointTransitions.addClockSteps(current, steps)
                          : current);
      if (stored.publication().isPresent()
          && CheckpointTransitions.addClockSteps(stored, steps).equals(stored)) {
        recordedSteps.put(spec.incarnation(), steps);
      }
    } catch (TidemarkException e) {
      logger.debug("Cannot record a clock step for task {}: {}", spec.name(), e.getMessage());
    }
  }
}
