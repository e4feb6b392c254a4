package io.tidemark.coordinator.admin;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.heap.HeapMonitor;
import io.tidemark.registry.task.GapRecords;
import io.tidemark.registry.task.HistoryGap;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a task that failed because its source discarded history by a new incarnation. */
public final class TaskRestarter {
  private static final Logger logger = LoggerFactory.getLogger(TaskRestarter.class);

  /**
   * Each attempt can leave a partial snapshot, if the source keeps less history than a scan takes.
   */
  private static final Duration UNPUBLISHED_RETRY_DELAY = Duration.ofMinutes(2);

  private final CoordinatorContext context;
  private final TaskStarter starter;
  private final GapRecords gaps;

  public TaskRestarter(CoordinatorContext context, HeapMonitor heapMonitor) {
    this.context = context;
    gaps = new GapRecords(context.metadata());
    starter = new TaskStarter(context, heapMonitor);
  }

  public void restartTasks() {
    context.getRegistry().getCachedState().tasks().stream()
        .filter(task -> HistoryGap.isRestartable(task) && gaps.hasRestartsEnabled(task.spec()))
        .forEach(this::tryRestartTask);
  }

  /** One destination's storage must not prevent the restart of another. */
  private void tryRestartTask(TaskRecord failed) {
    try {
      restartTask(failed);
    } catch (TidemarkException e) {
      logger.warn(
          "Cannot restart incarnation {} of task {} yet: {}",
          failed.getIncarnation(),
          failed.getName(),
          e.getMessage());
    }
  }

  private void restartTask(TaskRecord failed) {
    TaskSpec old = failed.spec();
    Checkpoint checkpoint = context.storages().getStorage(old).readCheckpoint();
    if (checkpoint.getState() != CheckpointState.FAILED) {
      return; // The checkpoint is final only once the owner has stored the failure.
    }
    long startTs = context.sourceStore().chooseStartTimestamp();
    if (checkpoint.publication().isEmpty()
        && startTs < Timestamps.plus(old.startTs(), UNPUBLISHED_RETRY_DELAY)) {
      return;
    }

    var gap =
        HistoryGap.of(
            failed,
            checkpoint
                .findCheckpointTs()
                .orElseGet(() -> gaps.readGap(old).map(HistoryGap::afterTs).orElse(old.startTs())));
    TaskSpec spec = createSuccessor(old, startTs);
    starter.replaceTask(failed.getIncarnation(), spec, () -> gaps.recordGap(spec, gap));
    String outcome =
        "replaces incarnation %s; no time from %s to the new base snapshot is restorable"
            .formatted(old.incarnation(), Timestamps.format(gap.afterTs()));
    logger.warn(
        "Incarnation {} of task {} {}: {}", spec.incarnation(), spec.name(), outcome, gap.reason());
    context
        .storages()
        .getStorage(spec)
        .openAuditLog()
        .recordCommand(context.name(), "task start", outcome);
  }

  private TaskSpec createSuccessor(TaskSpec old, long startTs) {
    IncarnationId incarnation = IncarnationId.generate();
    var destinations =
        new TaskDestinations(
            context.getRegistry().readState().setIntent(old.incarnation(), TaskIntent.REMOVE));
    return destinations.listCurrent(old).isEmpty()
        ? new TaskSpec(
            old.name(),
            incarnation,
            old.storageUrl(),
            startTs,
            old.ranges(),
            old.flushInterval(),
            old.retention(),
            old.keysetPath(),
            old.idleFlushInterval())
        : destinations
            .getTemplate(old)
            .spec()
            .createDestination(incarnation, old.storageUrl(), startTs);
  }
}
