package io.tidemark.coordinator.owner;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.TaskBlocker.Reason;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.diagnosis.ProgressReporter;
import io.tidemark.coordinator.diagnosis.TaskBlockers;
import io.tidemark.coordinator.snapshot.BaseSnapshotDriver;
import io.tidemark.coordinator.subscription.SubscriptionSet;
import io.tidemark.coordinator.subscription.TaskCoverage;
import io.tidemark.coverage.ForkDetector;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.task.TaskIntent;
import io.tidemark.metadata.task.TaskRecord;
import io.tidemark.metadata.task.TaskSpec;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that one term does for one incarnation. It is created empty and is never reused, so no
 * report, snapshot file or write can pass from one epoch or incarnation to another.
 *
 * <p>One thread claims the checkpoint, makes it follow the registry's intent, and publishes. Tasks
 * share only the event loops, which never block, so a fault in one task's storage does not delay
 * another task.
 */
final class TaskDriver implements AutoCloseable {
  private static final Duration WRITER_STALL_TIMEOUT = Duration.ofMillis(1500);
  private static final String SUSPENSION_DETAIL =
      "the regions of all tasks do not fit in the owner's heap; remove a task or raise -Xmx on every coordinator";
  private static final Logger logger = LoggerFactory.getLogger(TaskDriver.class);

  private final CoordinatorContext context;
  private final TaskSpec spec;
  private final boolean isSuspended;
  private final TaskCoverage coverage;
  private final SubscriptionSet subscriptions;
  private final CheckpointWriter writer;
  private final PublishPacer pacer = new PublishPacer();
  private final ProgressReporter progressReporter;
  private final PeriodicTask writerTask;
  private volatile TaskRecord task;
  private volatile @Nullable BaseSnapshotDriver snapshotDriver;
  private volatile @Nullable LineageRecovery lineageRecovery;
  private volatile @Nullable String manifestName;
  private volatile @Nullable String writeError;
  private volatile long lastSuccessNanos = System.nanoTime();

  /** A suspended driver follows task commands, but receives no reports and publishes nothing. */
  TaskDriver(CoordinatorContext context, Term term, TaskRecord task, boolean isSuspended) {
    this.context = context;
    this.task = task;
    this.isSuspended = isSuspended;
    spec = task.spec();
    if (isSuspended && task.isLive()) {
      logger.warn("Suspending task {}: {}", spec.name(), SUSPENSION_DETAIL);
    }
    coverage = new TaskCoverage(spec);
    subscriptions =
        new SubscriptionSet(
            context.channels(),
            spec.incarnation(),
            context.metadata().getTimestampBound()::readBound,
            coverage::mergeReports);
    writer = new CheckpointWriter(context, term, spec);
    progressReporter =
        new ProgressReporter(spec, coverage, context.config().store().maxBacklogBytes());
    writerTask =
        PeriodicTask.start("checkpoint-" + spec.name(), PublishPacer.THRESHOLD, this::runWriter);
    coverage.setMinimumListener(writerTask::requestRun);
  }

  /** Applies the latest registry record and node list. Never blocks. */
  void updateTask(TaskRecord newTask, Set<Member> nodes) {
    task = newTask;
    writerTask.requestRun();
    subscriptions.setNodes(newTask.isLive() && !isSuspended ? nodes : Set.of());
  }

  /** Returns the highest checkpoint that this term has seen in storage. */
  OptionalLong findPublishedTs() {
    return writer
        .findStoredCheckpoint()
        .map(Checkpoint::findCheckpointTs)
        .orElse(OptionalLong.empty());
  }

  /** Returns whether a checkpoint write has been failing or pending for too long. */
  boolean isWriterStalled() {
    return System.nanoTime() - lastSuccessNanos > WRITER_STALL_TIMEOUT.toNanos();
  }

  /** Returns the subscriptions if the task is running and one of its nodes is silent. */
  Optional<SubscriptionSet> findStalledSubscriptions() {
    return task.intent() == TaskIntent.RUN && !subscriptions.listSilentNodes().isEmpty()
        ? Optional.of(subscriptions)
        : Optional.empty();
  }

  boolean isSuspended() {
    return isSuspended;
  }

  TaskProgress reportProgress() {
    if (isSuspended) {
      return TaskProgress.newBuilder()
          .addBlockers(TaskBlockers.createTaskBlocker(spec, Reason.OWNER_HEAP, SUSPENSION_DETAIL))
          .build();
    }
    return progressReporter.reportProgress(
        new ProgressReporter.Observation(
            Instant.now(),
            writer.findStoredCheckpoint(),
            Optional.ofNullable(writeError),
            minimumTs -> lineageRecovery != null && lineageRecovery.refusesTimestamp(minimumTs),
            Optional.ofNullable(snapshotDriver).flatMap(BaseSnapshotDriver::findProgress),
            subscriptions.getConditions()));
  }

  KeySpaceSummary summarizeKeySpace() {
    return progressReporter.summarizeKeySpace(Instant.now());
  }

  @Override
  public void close() {
    subscriptions.close();
    writerTask.close();
    Optional.ofNullable(lineageRecovery).ifPresent(LineageRecovery::close);
    stopSnapshot();
  }

  private void runWriter() {
    try {
      updateCheckpoint();
      writeError = null;
      lastSuccessNanos = System.nanoTime();
    } catch (RuntimeException e) {
      writeError = e.getMessage();
      throw e;
    }
  }

  private void updateCheckpoint() {
    Checkpoint checkpoint = writer.findStoredCheckpoint().orElseGet(this::claimCheckpoint);
    coverage.raiseFloor(checkpoint.getFloorTs());
    TaskLifecycles.recoverRegistry(context.getRegistry(), task, checkpoint.lifecycle());
    Lifecycle intended = TaskLifecycles.getIntendedLifecycle(task);
    if (!checkpoint.lifecycle().satisfiesRequest(intended)) {
      checkpoint = writer.changeLifecycle(intended);
      logger.info(
          "Task {} (incarnation {}) is {}", spec.name(), spec.incarnation(), checkpoint.getState());
    }
    switch (checkpoint.getState()) {
      case RUNNING -> advanceCheckpoint(checkpoint);
      case PAUSED, FAILED -> stopSnapshot();
      case REMOVED -> finishRemoval();
    }
  }

  private Checkpoint claimCheckpoint() {
    Checkpoint checkpoint = writer.claimCheckpoint();
    startLineageRecovery(checkpoint, /* followsRejoin= */ false);
    return checkpoint;
  }

  private void startLineageRecovery(Checkpoint checkpoint, boolean followsRejoin) {
    lineageRecovery =
        new LineageRecovery(
            context.storages().getStorage(spec),
            checkpoint,
            coverage,
            () -> RejoinBarrier.read(context, checkpoint.getFloorTs(), followsRejoin));
  }

  private void advanceCheckpoint(Checkpoint checkpoint) {
    if (isSuspended) {
      return;
    }
    RejoinBarrier barrier = requireNonNull(lineageRecovery).awaitBarrier();
    Optional<ForkDetector.Fork> fork = coverage.findFork();
    if (fork.isPresent()) {
      context
          .getRegistry()
          .failTask(spec.incarnation(), fork.get().describeCause() + "; start a new task");
      return;
    }
    String manifest = checkpoint.publication().map(Publication::snapshot).orElse(manifestName);
    if (manifest == null) {
      startSnapshot();
      return;
    }
    stopSnapshot();
    OptionalLong minimumTs = coverage.findMinimumTs();
    if (minimumTs.isPresent()
        && minimumTs.getAsLong() >= spec.startTs()
        && pacer.shouldPublish(
            checkpoint.findCheckpointTs(), minimumTs.getAsLong(), System.nanoTime())) {
      TaskCoverage.Proof proof = coverage.findProof().orElseThrow();
      if (barrier.admitsTimestamp(proof.minimumTs())) {
        writer
            .publishCheckpoint(
                new Publication(proof.minimumTs(), manifest, proof.streams(), proof.lineages()),
                () -> barrier.isCurrent(context))
            .ifPresentOrElse(
                published -> coverage.raiseFloor(published.getFloorTs()),
                () -> startLineageRecovery(checkpoint, /* followsRejoin= */ true));
      }
    }
  }

  private void finishRemoval() {
    if (task.intent() == TaskIntent.REMOVE) {
      context.getRegistry().finishRemoval(spec.incarnation());
    }
  }

  private void startSnapshot() {
    if (snapshotDriver == null) {
      snapshotDriver =
          new BaseSnapshotDriver(
              context,
              spec,
              coverage,
              name -> {
                manifestName = name;
                writerTask.requestRun();
              });
    }
  }

  private void stopSnapshot() {
    Optional.ofNullable(snapshotDriver).ifPresent(BaseSnapshotDriver::close);
    snapshotDriver = null;
  }
}
