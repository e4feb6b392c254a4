package io.tidemark.coordinator.owner;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.api.GroupId;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.api.store.ClockStep;
import io.tidemark.api.store.RejoinVersion;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.LifecycleCheck;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.snapshot.BaseSnapshotDriver;
import io.tidemark.coordinator.snapshot.SnapshotProgress;
import io.tidemark.coordinator.statemachine.RejoinBarrier;
import io.tidemark.coordinator.statemachine.TaskCoverage;
import io.tidemark.coordinator.statemachine.TaskEffect;
import io.tidemark.coordinator.statemachine.TaskEvent;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.LatencyHistograms;
import io.tidemark.storage.RequestDuplicator;
import io.tidemark.storage.RequestHedger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Performs the I/O of one {@link TaskStateMachine}, through one storage handle, and reports each
 * result as an event. Thread-safe.
 */
final class EffectExecutor implements AutoCloseable {
  private static final Duration FEEDBACK_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_CHECK_THREAD_COUNT = 32;
  private static final double FAILURE_LOGS_PER_SECOND = 0.2;
  private static final Logger logger = LoggerFactory.getLogger(EffectExecutor.class);
  private static final Histogram CHECK_SECONDS =
      LatencyHistograms.createBuilder("tidemark_coordinator_object_check_seconds")
          .help("Duration of the owner's check that a reported object exists")
          .register();

  private final CoordinatorContext context;
  private final Term term;
  private final Supplier<TaskRecord> currentTask;
  private final TaskSpec spec;
  private final TaskCoverage coverage;
  private final Consumer<TaskEvent> eventConsumer;
  private final Supplier<TaskStorage> storage;
  private final CheckpointWriter writer;
  private final LogScanner logScanner = new LogScanner();

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * A request on a virtual thread also wakes the JDK's poller and timer threads, several times. So
   * checks use those only beyond a few platform threads, as while storage hangs.
   */
  private final ExecutorService checkExecutor =
      new ThreadPoolExecutor(
          /* corePoolSize= */ 0,
          MAX_CHECK_THREAD_COUNT,
          /* keepAliveTime= */ 1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("check-object").daemon().factory(),
          (check, _) -> executor.execute(check));

  private final RequestDuplicator checkDuplicator =
      new RequestDuplicator(new RequestHedger(checkExecutor));
  private final RateLimiter failureLogLimiter = RateLimiter.create(FAILURE_LOGS_PER_SECOND);
  private volatile @Nullable BaseSnapshotDriver snapshotDriver;
  private Map.@Nullable Entry<TaskRecord, ByteString> encodedTask;

  EffectExecutor(
      CoordinatorContext context,
      Term term,
      Supplier<TaskRecord> currentTask,
      TaskCoverage coverage,
      Consumer<TaskEvent> eventConsumer) {
    this.context = context;
    this.term = term;
    this.currentTask = currentTask;
    this.spec = currentTask.get().spec();
    this.coverage = coverage;
    this.eventConsumer = eventConsumer;
    // Opening can fail, which must stall this task only and be retried like a failed write.
    storage = Suppliers.memoize(() -> context.storages().getStorage(spec));
    writer =
        new CheckpointWriter(
            term::confirmLeadership,
            storage,
            () -> context.getRegistry().getActiveVersion().isAtLeast(ProtocolVersion.V4),
            Ticker.systemTicker());
  }

  /** Starts {@code effect}, or drops it after {@link #close}. Never blocks. */
  synchronized void startEffect(TaskEffect effect) {
    if (executor.isShutdown()) {
      return;
    }
    switch (effect) {
      case TaskEffect.WriteCheckpoint write ->
          runAsync(() -> writeCheckpoint(write), TaskEvent.WriteFailed::new);
      case TaskEffect.FindObject(String name) ->
          checkExecutor.execute(
              () ->
                  runOperation(
                      () -> findObject(name),
                      error -> new TaskEvent.ObjectCheckFailed(name, error)));
      case TaskEffect.ScanLog(long baselineTs) ->
          runAsync(
              () -> new TaskEvent.LogScanned(logScanner.readNewFooters(storage.get(), baselineTs)),
              TaskEvent.LogScanFailed::new);
      case TaskEffect.RecoverLineages recovery ->
          runAsync(() -> recoverLineages(recovery), TaskEvent.RecoveryFailed::new);
      case TaskEffect.RegistryUpdate update ->
          runAsync(() -> updateRegistry(update), _ -> new TaskEvent.RegistryUpdateEnded());
      case TaskEffect.SendFeedback(String node, UploadFeedback feedback) ->
          sendFeedback(node, feedback);
      case TaskEffect.StartSnapshot _ ->
          snapshotDriver =
              new BaseSnapshotDriver(
                  context,
                  storage.get(),
                  coverage,
                  name -> eventConsumer.accept(new TaskEvent.SnapshotCompleted(name)));
      case TaskEffect.StopSnapshot _ -> stopSnapshot();
      case TaskEffect.Resign _ -> executor.execute(term::resignLeadership);
    }
  }

  boolean isSnapshotBlockedByKeyset() {
    BaseSnapshotDriver driver = snapshotDriver;
    return driver != null && driver.hasWrongKeyset();
  }

  Optional<SnapshotProgress> findSnapshotProgress() {
    return Optional.ofNullable(snapshotDriver).flatMap(BaseSnapshotDriver::findProgress);
  }

  /**
   * Returns whether the task's URL has come to lead to another location, or to an earlier state.
   * May block.
   */
  boolean hasStaleHandle() {
    return writer.isStorageReverted()
        || !storage.get().store().equals(context.storages().getStorage(spec).store());
  }

  @Override
  public synchronized void close() {
    executor.shutdownNow();
    checkExecutor.shutdownNow();
    stopSnapshot();
  }

  private void runAsync(Supplier<TaskEvent> operation, Function<String, TaskEvent> failureEvent) {
    executor.execute(() -> runOperation(operation, failureEvent));
  }

  private void runOperation(
      Supplier<TaskEvent> operation, Function<String, TaskEvent> failureEvent) {
    TaskEvent event;
    try {
      event = operation.get();
    } catch (RuntimeException e) {
      logFailure(e);
      event = failureEvent.apply(String.valueOf(e.getMessage()));
    }
    eventConsumer.accept(event);
  }

  private void logFailure(RuntimeException failure) {
    if (!executor.isShutdown() && failureLogLimiter.tryAcquire()) {
      logger
          .atWarn()
          .setCause(failure instanceof TidemarkException ? null : failure)
          .log("Retrying a request of task {}: {}", spec.name(), failure.getMessage());
    }
  }

  private TaskEvent writeCheckpoint(TaskEffect.WriteCheckpoint write) {
    TaskEvent result =
        writer.writeCheckpoint(
            addClockSteps(write.transition()),
            () -> write.barrier().map(this::isCurrent).orElse(true));
    Duration interval = storage.get().store().getMinWriteInterval();
    if (result instanceof TaskEvent.WriteCompleted && interval.isPositive()) {
      eventConsumer.accept(new TaskEvent.WritesLimited(interval));
    }
    return result;
  }

  /** A step is recorded before any later time is closed, so no published time lacks its step. */
  private Transition addClockSteps(Transition transition) {
    if (!(transition instanceof Transition.Publish publish)) {
      return transition;
    }
    List<ClockStep> steps =
        context.sourceStore().readClockSteps().stream()
            .filter(step -> step.untilTs() > spec.startTs())
            .toList();
    return new Transition.Publish(
        publish.incarnation(), publish.owner(), publish.publication().addClockSteps(steps));
  }

  private boolean isCurrent(RejoinBarrier barrier) {
    return context.sourceStore().readLastRejoin().equals(barrier.markerVersion());
  }

  private TaskEvent findObject(String name) {
    try (var _ = CHECK_SECONDS.startTimer()) {
      boolean isFound =
          checkDuplicator.sendRequest(
              () -> storage.get().containsObject(name), _ -> true, () -> {});
      if (isFound) {
        writer.recordFoundObject(name);
      }
      return new TaskEvent.ObjectChecked(name, isFound);
    }
  }

  private TaskEvent recoverLineages(TaskEffect.RecoverLineages recovery) {
    Optional<RejoinVersion> version = context.sourceStore().readLastRejoin();
    var barrier =
        new RejoinBarrier(
            version,
            recovery.followsRejoin() || RejoinBarrier.isRequired(version, recovery.baselineTs())
                ? OptionalLong.of(context.sourceStore().fetchTimestamp())
                : OptionalLong.empty());
    var search = new LineageRecovery(storage.get(), recovery.baselineTs(), barrier);
    var event = new TaskEvent.LineagesRecovered(barrier, search.recoverLineages());
    Consumer<List<Map<GroupId, Lineage>>> listener =
        lineages -> eventConsumer.accept(new TaskEvent.LateLineagesFound(lineages));
    if (barrier.barrierTs().isPresent()) {
      executor.execute(new LateSegmentWatch(search, listener));
    }
    version
        .filter(_ -> !recovery.followsRejoin())
        .flatMap(
            rejoin ->
                LateSegmentWatch.findUnfinishedWatch(
                    storage.get(), rejoin, recovery.baselineTs(), listener))
        .ifPresent(executor::execute);
    return event;
  }

  private TaskEvent updateRegistry(TaskEffect.RegistryUpdate update) {
    TaskRegistry registry = context.getRegistry();
    switch (update) {
      case TaskEffect.FailTask(String reason) -> registry.failTask(spec.incarnation(), reason);
      case TaskEffect.RecoverIntent(TaskIntent intent, long intentVersion) ->
          registry.recoverIntent(spec.incarnation(), intent, intentVersion);
      case TaskEffect.FinishRemoval _ -> {
        // Without the record, no owner would write the removal to the nodes' location.
        new LifecycleCheck(context)
            .confirmLifecycle(spec, new Lifecycle(CheckpointState.REMOVED, 0));
        storage.get().createFinalCheckpoint(storage.get().readCheckpoint());
        registry.finishRemoval(spec.incarnation());
      }
    }
    return new TaskEvent.RegistryUpdateEnded();
  }

  /** A failed call needs no handling, because the next feedback replaces this one. */
  private void sendFeedback(String node, UploadFeedback feedback) {
    UploadFeedback.Builder request = feedback.toBuilder().setTaskRecord(encodeTaskRecord());
    if (!context.getRegistry().getActiveVersion().isAtLeast(ProtocolVersion.V4)) {
      request.clearDependencyListingTs(); // The next owner may expect every dependency.
    }
    context
        .metadata()
        .getMembership()
        .findCachedMember(node)
        .ifPresent(
            member -> {
              var _ =
                  AgentGrpc.newFutureStub(
                          context.channels().getChannel(member.name(), member.address()))
                      .withExecutor(MoreExecutors.directExecutor())
                      .withDeadlineAfter(FEEDBACK_TIMEOUT)
                      .acknowledgeUploads(request.build());
            });
  }

  private ByteString encodeTaskRecord() {
    TaskRecord task = currentTask.get();
    if (encodedTask == null || !encodedTask.getKey().equals(task)) {
      encodedTask =
          Map.entry(task, ByteString.copyFrom(DocumentCodec.encodeDocument("task_record", task)));
    }
    return encodedTask.getValue();
  }

  /** Closes on another thread, because the driver's own thread may be waiting for this one. */
  private void stopSnapshot() {
    Optional.ofNullable(snapshotDriver)
        .ifPresent(driver -> Thread.startVirtualThread(driver::close));
    snapshotDriver = null;
  }
}
