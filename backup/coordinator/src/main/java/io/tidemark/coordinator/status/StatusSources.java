package io.tidemark.coordinator.status;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskBlocker.Reason;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.api.proto.TaskStatus.State;
import io.tidemark.api.store.ClockStep;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.coordinator.diagnosis.Lag;
import io.tidemark.coordinator.diagnosis.TaskBlockers;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What the registry, storage and the owner say about one task. A status built from it has no
 * blockers only if the task is running, has an owner, and has a recent checkpoint in storage.
 */
record StatusSources(
    TaskRecord task, ReadResult<Checkpoint> checkpoint, ReadResult<TaskProgress> progress) {

  TaskStatus buildStatus(Instant now) {
    TaskSpec spec = task.spec();
    TaskStatus.Builder status =
        describeSpec(spec)
            .setState(getState())
            .setLagSeconds(Lag.computeSeconds(findCheckpointTs().orElse(spec.startTs()), now))
            .addAllBlockers(listBlockers(now));
    checkpoint
        .findValue()
        .flatMap(stored -> stored.findClockStep(Timestamps.fromInstant(now)))
        .ifPresent(step -> addClockStep(status, step, now));
    findCheckpointTs().ifPresent(status::setCheckpointTs);
    progress.findValue().ifPresent(status::setProgress);
    findOwner().ifPresent(owner -> status.setOwner(owner.name()).setOwnerEpoch(owner.epoch()));
    return status.build();
  }

  /** The checkpoint is ahead of the clock and would hide a stall, so the lag is an upper bound. */
  private void addClockStep(TaskStatus.Builder status, ClockStep step, Instant now) {
    status
        .setLagSeconds(Math.max(status.getLagSeconds(), Lag.computeSeconds(step.afterTs(), now)))
        .addBlockers(
            createBlocker(
                Reason.CLOCK_STEP,
                "the clock has stepped back, so the checkpoint shows no stall until the clock reaches it, and no wall time since %s is restorable"
                    .formatted(Timestamps.toInstant(step.afterTs()))));
  }

  /** Describes a task that the metadata has lost, and that no node could register again. */
  static TaskStatus buildWaitingStatus(TaskRecord task, Instant now) {
    String detail =
        "the metadata has lost this incarnation, which keeps its history until its name is free and its checkpoint is readable. If it is the current backup, remove the other incarnation of the name, with --force if that has no files; otherwise run 'tidemark task remove %s --incarnation %s'"
            .formatted(task.getName(), task.getIncarnation());
    return describeSpec(task.spec())
        .setState(State.WAITING)
        .setLagSeconds(Lag.computeSeconds(task.holdTs(), now))
        .addBlockers(TaskBlockers.createTaskBlocker(task.spec(), Reason.NO_OWNER, detail))
        .build();
  }

  private static TaskStatus.Builder describeSpec(TaskSpec spec) {
    return TaskStatus.newBuilder()
        .setName(spec.name().value())
        .setIncarnation(spec.incarnation().value())
        .setStartTs(spec.startTs())
        .setStorageUrl(spec.storageUrl())
        .addAllRanges(spec.ranges().toMessages())
        .setFlushIntervalMillis(spec.flushInterval().toMillis())
        .setEncrypted(spec.keysetPath() != null);
  }

  private Optional<Owner> findOwner() {
    if (progress
        .findFailure()
        .filter(OwnerClient.NoElectedOwnerException.class::isInstance)
        .isPresent()) {
      return Optional.empty();
    }
    return checkpoint
        .findValue()
        .flatMap(Checkpoint::owner)
        .or(
            () ->
                progress
                    .findValue()
                    .filter(TaskProgress::hasOwner)
                    .map(known -> new Owner(known.getOwner(), known.getOwnerEpoch())));
  }

  /** If storage cannot be read, returns what the owner last saw there. */
  private OptionalLong findCheckpointTs() {
    return checkpoint
        .findValue()
        .map(Checkpoint::findCheckpointTs)
        .orElseGet(
            () ->
                progress.findValue().filter(TaskProgress::hasCheckpointTs).stream()
                    .mapToLong(TaskProgress::getCheckpointTs)
                    .findFirst());
  }

  private State getState() {
    if (task.intent() == TaskIntent.REMOVE) {
      return State.REMOVING;
    }
    if (task.hasFailed()) {
      return State.FAILED;
    }
    if (task.intent() == TaskIntent.PAUSE) {
      return State.PAUSED;
    }
    boolean isSnapshotting =
        checkpoint
            .findValue()
            .map(stored -> stored.publication().isEmpty())
            .orElseGet(() -> progress.findValue().filter(TaskProgress::hasSnapshot).isPresent());
    return isSnapshotting ? State.SNAPSHOTTING : State.RUNNING;
  }

  private List<TaskBlocker> listBlockers(Instant now) {
    State state = getState();
    if (state == State.FAILED) {
      return List.of(createBlocker(Reason.FAILED, requireNonNull(task.failureReason())));
    }
    List<TaskBlocker> blockers = new ArrayList<>();
    progress
        .findFailure()
        .ifPresent(
            failure ->
                blockers.add(createBlocker(Reason.NO_OWNER, String.valueOf(failure.getMessage()))));
    if (state == State.PAUSED) {
      blockers.add(
          createBlocker(Reason.PAUSED, "the task is paused, and the store retains its backlog"));
    }
    // Agents do not flush for a paused or removed task, so its ranges are expected to be behind.
    progress.findValue().stream()
        .flatMap(known -> known.getBlockersList().stream())
        .filter(
            blocker ->
                task.intent() == TaskIntent.RUN || blocker.getReason() == Reason.PUBLISH_FAILING)
        .forEach(blockers::add);
    if (!hasReason(blockers, Reason.PUBLISH_FAILING)) {
      findStorageProblem(blockers, now)
          .ifPresent(problem -> blockers.add(createBlocker(Reason.PUBLISH_FAILING, problem)));
    }
    if (state == State.SNAPSHOTTING && !hasReason(blockers, Reason.SNAPSHOT)) {
      blockers.add(
          createBlocker(
              Reason.SNAPSHOT, "nothing is restorable until the base snapshot completes"));
    }
    return blockers;
  }

  private Optional<String> findStorageProblem(List<TaskBlocker> blockers, Instant now) {
    boolean isStalled =
        findCheckpointTs().orElse(task.spec().startTs()) < Lag.computeStallTs(task.spec(), now);
    if (!isStalled) {
      return Optional.empty();
    }
    return checkpoint
        .findFailure()
        .map(failure -> "cannot read the checkpoint: " + failure.getMessage())
        .or(
            () ->
                blockers.isEmpty() && getState() == State.RUNNING
                    ? Optional.of("storage does not show the owner's latest publish yet")
                    : Optional.empty());
  }

  private static boolean hasReason(List<TaskBlocker> blockers, Reason reason) {
    return blockers.stream().anyMatch(blocker -> blocker.getReason() == reason);
  }

  private TaskBlocker createBlocker(Reason reason, String detail) {
    return TaskBlockers.createTaskBlocker(task.spec(), reason, detail);
  }
}
