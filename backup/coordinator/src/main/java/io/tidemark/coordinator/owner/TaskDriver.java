package io.tidemark.coordinator.owner;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.ProbeDutiesRequest.MissingUploads;
import io.tidemark.api.proto.TaskBlocker.Reason;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.store.SourceStore;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.Destination;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.LifecycleCheck;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.diagnosis.ProgressReporter;
import io.tidemark.coordinator.diagnosis.TaskBlockers;
import io.tidemark.coordinator.failover.OwnerHealthChecks;
import io.tidemark.coordinator.statemachine.RejoinBarrier;
import io.tidemark.coordinator.statemachine.TaskEvent;
import io.tidemark.coordinator.statemachine.TaskStateMachine;
import io.tidemark.coordinator.subscription.NodeCondition;
import io.tidemark.coordinator.subscription.SubscriptionSet;
import io.tidemark.coverage.RunUploads;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.Member;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link TaskStateMachine} of one term, incarnation and storage handle. It is never
 * reused, so no report, found object or write can pass from one of those to another. Thread-safe.
 *
 * <p>The machine runs on platform threads. A rebuild takes seconds of CPU time, and on virtual
 * threads several of them would keep the owner from its storage requests until it resigned. Tasks
 * share only the event loops, which never block, so a fault in one task's storage does not delay
 * another task.
 */
final class TaskDriver implements AutoCloseable {
  private static final Duration HANDLE_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration KEY_RECORD_INTERVAL = Duration.ofSeconds(10);
  private static final String SUSPENSION_DETAIL =
      "the regions of all tasks do not fit in the owner's heap; remove a task or raise -Xmx on every coordinator";
  private static final Logger logger = LoggerFactory.getLogger(TaskDriver.class);

  private final TaskSpec spec;
  private final LifecycleCheck lifecycleCheck;
  private final boolean isSuspended;
  private final Queue<TaskEvent> pendingEvents = new ConcurrentLinkedQueue<>();
  private final Map<String, String> newestObjectsByNode = new ConcurrentHashMap<>();

  /** Guarded by its own monitor. */
  private final TaskStateMachine machine;

  private final EffectExecutor executor;
  private final SubscriptionSet subscriptions;
  private final ProgressReporter progressReporter;
  private final SourceStore sourceStore;
  private final PeriodicTask ticker;
  private final PeriodicTask handleChecker;
  private final PeriodicTask keyRecorder;
  private volatile TaskRecord task;
  private volatile Optional<Checkpoint> storedCheckpoint = Optional.empty();
  private volatile boolean hasStaleHandle;
  private volatile boolean hasUnconfirmedLifecycle;
  private volatile Optional<TaskProgress.UploadFailure> keysetFailure = Optional.empty();
  private @Nullable Lifecycle confirmedLifecycle;

  /** A suspended driver follows task commands, but receives no reports and publishes nothing. */
  TaskDriver(CoordinatorContext context, Term term, TaskRecord task, boolean isSuspended) {
    this.task = task;
    this.isSuspended = isSuspended;
    sourceStore = context.sourceStore();
    spec = task.spec();
    lifecycleCheck = new LifecycleCheck(context);
    if (isSuspended && task.isLive()) {
      logger.warn("Suspending task {}: {}", spec.name(), SUSPENSION_DETAIL);
    }
    machine =
        new TaskStateMachine(
            task,
            new Owner(context.name(), term.getEpoch()),
            context.metadata().getClusterId(),
            isSuspended,
            System.nanoTime());
    executor =
        new EffectExecutor(
            context, term, () -> this.task, machine.getCoverage(), this::handleEvent);
    subscriptions =
        new SubscriptionSet(
            context.channels(),
            spec.incarnation(),
            context.sourceStore()::fetchTimestampBound,
            this::handleUploads);
    progressReporter =
        new ProgressReporter(
            spec, machine.getCoverage(), context.sourceStore().getMaxBacklogBytes());
    // The first run must wait for the assignment, because the results of its effects use the field.
    synchronized (machine) {
      ticker =
          PeriodicTask.start(
              Thread.ofPlatform().name("checkpoint-" + spec.name()).daemon(),
              TaskStateMachine.TICK_INTERVAL,
              this::runMachine);
    }
    // It has its own thread, because a hung mount blocks it.
    handleChecker = PeriodicTask.start("check-handle", HANDLE_CHECK_INTERVAL, this::checkHandle);
    keyRecorder =
        PeriodicTask.start(
            "restore-key-record", KEY_RECORD_INTERVAL, () -> maintainRecords(context));
  }

  /** Applies the latest registry record and node list. Never blocks. */
  void updateTask(TaskRecord newTask, Set<Member> nodes) {
    task = newTask;
    Set<String> names = nodes.stream().map(Member::name).collect(toSet());
    handleEvent(new TaskEvent.TaskUpdated(newTask, names));
    subscriptions.setNodes(newTask.isLive() && !isSuspended ? nodes : Set.of());
  }

  TaskRecord getTask() {
    return task;
  }

  /** Returns false if {@code newTask} has other intervals, which need a new driver. */
  boolean canRunTask(TaskRecord newTask) {
    return spec.hasSameIntervals(newTask.spec());
  }

  /** Returns the highest checkpoint that this driver has seen in storage. */
  OptionalLong findPublishedTs() {
    return storedCheckpoint.map(Checkpoint::findCheckpointTs).orElse(OptionalLong.empty());
  }

  /**
   * Returns the duties of this task that make no progress, as {@link OwnerHealthChecks} names them.
   */
  Stream<String> streamStalledChecks() {
    Stream.Builder<String> duties = Stream.builder();
    synchronized (machine) {
      if (machine.isStorageStalled(System.nanoTime()) || executor.isSnapshotBlockedByKeyset()) {
        duties.add(OwnerHealthChecks.nameWriteCheck(spec));
      }
    }
    if (findMissingUploads().isPresent()) {
      duties.add(OwnerHealthChecks.nameLocationCheck(spec));
    }
    if (hasUnconfirmedLifecycle) {
      duties.add(OwnerHealthChecks.nameLifecycleCheck(spec));
    }
    if (task.intent() == TaskIntent.RUN && subscriptions.areAllNodesUnresponsive()) {
      duties.add(OwnerHealthChecks.REPORT_CHECK);
    }
    return duties.build();
  }

  /** Returns whether the task's URL now leads to another location, which needs a new driver. */
  boolean hasStaleHandle() {
    return hasStaleHandle;
  }

  /** Returns whether the nodes have failed to confirm the stored pause, failure or removal. */
  boolean hasUnconfirmedLifecycle() {
    return hasUnconfirmedLifecycle;
  }

  /** Returns empty unless most leaders' uploads are missing. A minority hands off its groups. */
  Optional<MissingUploads> findMissingUploads() {
    Map<String, String> objectsByNode = listMissingObjects();
    Set<String> leaders = objectsByNode.isEmpty() ? Set.of() : subscriptions.listConnectedLeaders();
    // An outdated copy can hold an older object that the compactor has deleted from the original.
    List<String> names =
        Maps.filterKeys(objectsByNode, leaders::contains).entrySet().stream()
            .map(missing -> newestObjectsByNode.getOrDefault(missing.getKey(), missing.getValue()))
            .toList();
    return Optional.of(
            MissingUploads.newBuilder()
                .setIncarnation(spec.incarnation().value())
                .addAllObjectNames(names)
                .setFoundLeaderCount(leaders.size() - names.size())
                .build())
        .filter(missing -> names.size() > missing.getFoundLeaderCount());
  }

  /** Returns empty until the coverage is complete, because its size is unknown before that. */
  OptionalLong countHeapBytes() {
    return machine
        .getCoverage()
        .queryAdvancer(
            advancer ->
                advancer.findMinimumTs().isPresent()
                    ? OptionalLong.of(advancer.countHeapBytes())
                    : OptionalLong.empty());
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
    Map<String, NodeCondition> conditions = new HashMap<>(subscriptions.getConditions());
    listMissingObjects()
        .forEach(
            (node, name) ->
                conditions.computeIfPresent(node, (_, known) -> known.withMissingObject(name)));
    ProgressReporter.Observation observation;
    synchronized (machine) {
      Optional<RejoinBarrier> barrier = machine.findBarrier();
      observation =
          new ProgressReporter.Observation(
              Instant.now(),
              storedCheckpoint,
              machine.findStorageError(System.nanoTime()),
              minimumTs -> barrier.filter(known -> !known.admitsTimestamp(minimumTs)).isPresent(),
              machine.findAwaitedGroup(),
              executor.findSnapshotProgress(),
              conditions);
    }
    TaskProgress.Builder progress = progressReporter.reportProgress(observation).toBuilder();
    keysetFailure.ifPresent(progress::addUploadFailures);
    progress.addAllWarnings(sourceStore.listWarnings());
    return progress.build();
  }

  KeySpaceSummary summarizeKeySpace() {
    return progressReporter.summarizeKeySpace(Instant.now());
  }

  @Override
  public void close() {
    executor.close();
    subscriptions.close();
    ticker.close();
    Thread.startVirtualThread(handleChecker::close);
    Thread.startVirtualThread(keyRecorder::close);
  }

  private Map<String, String> listMissingObjects() {
    synchronized (machine) {
      return machine.listMissingObjects();
    }
  }

  private void maintainRecords(CoordinatorContext context) {
    TaskStorage storage = context.storages().getStorage(spec);
    // Finishes a change of the destinations whose command could not reach this one.
    List<Destination> destinations =
        storage.listDestinations(context.getRegistry().getCachedState());
    if (storedCheckpoint
        .filter(stored -> !stored.task().equals(stored.task().withDestinations(destinations)))
        .isPresent()) {
      var _ = storage.recordDestinations(context.getRegistry()::readState);
    }
    try {
      storage.restoreKeyRecord();
      storage.createKeySelector().checkKey();
      keysetFailure = Optional.empty();
    } catch (KeysetException e) {
      keysetFailure =
          Optional.of(
              TaskProgress.UploadFailure.newBuilder()
                  .setNode(context.name())
                  .setDetail(String.valueOf(e.getMessage()))
                  .build());
      throw e;
    }
  }

  private void checkHandle() {
    hasStaleHandle = executor.hasStaleHandle();
    storedCheckpoint.map(Checkpoint::lifecycle).ifPresent(this::confirmLifecycle);
  }

  /** A running task needs no confirmation, because its missing uploads reveal a wrong location. */
  private void confirmLifecycle(Lifecycle lifecycle) {
    try {
      if (lifecycle.state() != CheckpointState.RUNNING && !lifecycle.equals(confirmedLifecycle)) {
        lifecycleCheck.confirmLifecycle(spec, lifecycle);
        confirmedLifecycle = lifecycle;
      }
      hasUnconfirmedLifecycle = false;
    } catch (UnavailableException e) {
      if (!hasUnconfirmedLifecycle) {
        logger.warn("Task {}: {}", spec.name(), e.getMessage());
      }
      hasUnconfirmedLifecycle = true;
    }
  }

  private void handleUploads(List<RunUploads> batch) {
    for (RunUploads uploads : batch) {
      if (!uploads.segments().isEmpty()) {
        newestObjectsByNode.put(uploads.node(), uploads.segments().getLast().getObjectName());
      }
    }
    pendingEvents.addAll(Lists.transform(batch, TaskEvent.UploadsReported::new));
    runMachine();
  }

  private void handleEvent(TaskEvent event) {
    pendingEvents.add(event);
    ticker.requestRun();
  }

  /** Passes on all pending events, so those that arrive during one call form the next batch. */
  private void runMachine() {
    synchronized (machine) {
      List<TaskEvent> events = ImmutableList.copyOf(Iterables.consumingIterable(pendingEvents));
      machine.handleEvents(events, System.nanoTime()).forEach(executor::startEffect);
      storedCheckpoint = machine.findStoredCheckpoint();
    }
  }
}
