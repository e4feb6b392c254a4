package io.tidemark.simulation.backup;

import com.google.common.collect.ImmutableSet;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.RejectionReason;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.checkpoint.TransitionResult;
import io.tidemark.coordinator.statemachine.RejoinBarrier;
import io.tidemark.coordinator.statemachine.TaskEffect;
import io.tidemark.coordinator.statemachine.TaskEvent;
import io.tidemark.coordinator.statemachine.TaskStateMachine;
import io.tidemark.coverage.RunUploads;
import io.tidemark.coverage.Span;
import io.tidemark.coverage.UploadCodec;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Replica;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Fault;
import io.tidemark.simulation.environment.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Performs the effects of one production {@link TaskStateMachine}, each after a delay. It does not
 * check its election before a write, so fencing rests on storage alone.
 */
final class SimulatedDriver {
  private static final int MAX_LATENCY_MILLIS = 60;

  private final Environment environment;
  private final Cluster cluster;
  private final Tasks tasks;
  private final Coordinators coordinators;
  private final Backup backup;
  private final StorageLocation location;
  private final Owner owner;
  private final TaskStateMachine machine;
  private final CheckpointStore store;
  private final Map<String, Subscription> subscriptions = new HashMap<>();
  private boolean isSnapshotRunning;
  private boolean isClosed;

  /** The last uploads that the two ends of one report stream have handled. */
  private static final class Subscription {
    RunUploads sentUploads;
    RunUploads receivedUploads;
  }

  SimulatedDriver(
      Environment environment,
      Cluster cluster,
      Tasks tasks,
      Coordinators coordinators,
      TaskRecord task,
      Coordinators.Term term) {
    this.environment = environment;
    this.cluster = cluster;
    this.tasks = tasks;
    this.coordinators = coordinators;
    owner = term.owner();
    backup = tasks.getBackup(task);
    location = term.hasWrongLocation() ? backup.copyCheckpoint() : backup.getLocation();
    machine =
        new TaskStateMachine(task, owner, Backup.CLUSTER_ID, /* isSuspended= */ false, getNanos());
    store =
        new CheckpointStore(
            new UnreliableObjectStore(environment, location, owner), backup.getLayout());
  }

  /** Sends {@code uploads} over the subscription to its node, which a lost update breaks. */
  void sendUploads(RunUploads uploads) {
    Subscription stream = subscriptions.computeIfAbsent(uploads.node(), _ -> new Subscription());
    AgentUpdate update =
        UploadCodec.encodeUploads(uploads, stream.sentUploads, /* usesDeltas= */ true).build();
    stream.sentUploads = uploads;
    if (environment.drawFault(Fault.MESSAGE_LOSS)) {
      return;
    }
    try {
      UploadCodec.decodeUploads(update, stream.receivedUploads)
          .ifPresent(
              decoded -> {
                stream.receivedUploads = decoded;
                new Network(environment)
                    .sendMessage(() -> handleEvent(new TaskEvent.UploadsReported(decoded)));
              });
    } catch (InvalidInputException _) {
      subscriptions.remove(uploads.node());
    }
  }

  /** Passes on the registry's record, and continues the base snapshot. */
  void updateTask(TaskRecord task) {
    handleEvent(new TaskEvent.TaskUpdated(task, ImmutableSet.copyOf(Cluster.NODES)));
    // The files of the base snapshot are always in the original location.
    if (isSnapshotRunning && location.equals(backup.getLocation())) {
      cluster.listReplicas().forEach(this::scanSnapshot);
      if (backup.getMissingSnapshotRanges().isEmpty()) {
        handleEvent(new TaskEvent.SnapshotCompleted("snapshot/manifest"));
      }
    }
  }

  void closeDriver() {
    isClosed = true;
  }

  private void handleEvent(TaskEvent event) {
    if (isClosed) {
      return;
    }
    machine.handleEvents(List.of(event), getNanos()).forEach(this::startEffect);
    if (event instanceof TaskEvent.UploadsReported || event instanceof TaskEvent.ObjectChecked) {
      // Every span is checked, not only the minimum, which would hide most premature timestamps.
      for (Span span :
          machine
              .getCoverage()
              .queryAdvancer(advancer -> advancer.streamSpans(KeyRange.ALL).toList())) {
        span.timestamp()
            .ifPresent(timestamp -> backup.getChecker().checkLogComplete(span.range(), timestamp));
      }
    }
  }

  private void startEffect(TaskEffect effect) {
    switch (effect) {
      case TaskEffect.WriteCheckpoint(Transition transition, _) ->
          scheduleResult(() -> writeCheckpoint(transition));
      case TaskEffect.FindObject(String name) -> scheduleResult(() -> findObject(name));
      case TaskEffect.ScanLog _ ->
          scheduleResult(() -> new TaskEvent.LogScanned(location.listFooters()));
      case TaskEffect.RecoverLineages _ ->
          scheduleResult(
              () ->
                  new TaskEvent.LineagesRecovered(
                      new RejoinBarrier(Optional.empty(), OptionalLong.empty()), List.of()));
      case TaskEffect.RegistryUpdate update ->
          scheduleResult(
              () -> {
                tasks.updateRegistry(backup.getSpec().incarnation(), update);
                return new TaskEvent.RegistryUpdateEnded();
              });
      case TaskEffect.SendFeedback(String node, UploadFeedback feedback) ->
          coordinators.sendFeedback(node, feedback);
      case TaskEffect.StartSnapshot _ -> isSnapshotRunning = true;
      case TaskEffect.StopSnapshot _ -> isSnapshotRunning = false;
      case TaskEffect.Resign _ -> throw new AssertionError(owner + " resigned without a successor");
    }
  }

  private void scheduleResult(Supplier<TaskEvent> operation) {
    environment.scheduleWithin(MAX_LATENCY_MILLIS, () -> handleEvent(operation.get()));
  }

  private TaskEvent writeCheckpoint(Transition transition) {
    return switch (store.applyTransition(transition)) {
      case TransitionResult.Applied(Checkpoint applied) -> new TaskEvent.WriteCompleted(applied);
      case TransitionResult.Rejected(_, Checkpoint current)
          when current.getState() == CheckpointState.REMOVED ->
          new TaskEvent.WriteCompleted(current);
      case TransitionResult.Rejected(RejectionReason reason, Checkpoint current)
          when reason == RejectionReason.DEPOSED && coordinators.isElected(owner) ->
          new TaskEvent.HigherEpochFound(current.owner().orElseThrow());
      case TransitionResult failure -> new TaskEvent.WriteFailed(failure.getClass().getName());
    };
  }

  private TaskEvent findObject(String name) {
    if (environment.drawFault(Fault.STORAGE_READ_FAILURE)) {
      return new TaskEvent.ObjectCheckFailed(name, "timed out");
    }
    boolean isFound = location.containsObject(name);
    environment.incrementCounter(isFound ? "found objects" : "missing objects");
    return new TaskEvent.ObjectChecked(name, isFound);
  }

  private void scanSnapshot(Replica replica) {
    if (backup.getMissingSnapshotRanges().isEmpty() || environment.drawChance(0.3)) {
      return;
    }
    try {
      backup.storeSnapshotPage(
          replica
              .getMachine()
              .scanSnapshot(
                  backup.getMissingSnapshotRanges(),
                  backup.getSpec().startTs(),
                  replica.getFloors(),
                  /* maxBytes= */ 150));
    } catch (HistoryUnavailableException _) {
      // Correct for an ended task. For a live one, the stall fails the liveness check.
      environment.incrementCounter("refused snapshot scans");
    }
  }

  private long getNanos() {
    return TimeUnit.MILLISECONDS.toNanos(environment.getNowMillis());
  }
}
