package io.tidemark.agent;

import static java.util.Objects.requireNonNull;

import io.grpc.stub.ServerCallStreamObserver;
import io.tidemark.agent.check.FeedViolationFlag;
import io.tidemark.agent.flush.FlushLoop;
import io.tidemark.agent.flush.FlushRun;
import io.tidemark.agent.upload.SegmentCombiner;
import io.tidemark.agent.upload.SegmentRouter;
import io.tidemark.agent.upload.Uploader;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.BackupConfig;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Everything that one node does for one incarnation. It shares no thread, buffer or storage
 * connection with another incarnation, so one task's fault cannot delay another. Thread-safe.
 */
final class TaskAgent implements AutoCloseable {

  private final Uploader uploader;
  private final SegmentCombiner combiner;
  private final ReportPublisher publisher;
  private final SnapshotWriter snapshotWriter;
  private final FlushLoop flushLoop;
  private final ExecutorService callExecutor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<TaskRecord> task;

  TaskAgent(
      AgentEnvironment environment,
      TaskRecord initialTask,
      SnapshotScanner snapshotScanner,
      TaskBufferShare bufferShare) {
    task = new AtomicReference<>(initialTask);
    TaskSpec spec = initialTask.spec();
    BackupConfig config = environment.config();
    uploader = new Uploader(spec, config, environment.storeFactory());
    combiner =
        new SegmentCombiner(
            environment.node(),
            spec.flushInterval(),
            uploader,
            bufferShare::getRelayBytes,
            environment.feed()::isOverloaded);
    publisher = new ReportPublisher(config);
    var violationLatch =
        new FeedViolationFlag(
            reason -> environment.taskFailer().accept(spec.incarnation(), reason));
    snapshotWriter =
        new SnapshotWriter(spec, uploader, violationLatch, snapshotScanner, bufferShare);
    var settings =
        new FlushRun.Settings(
            spec.incarnation(),
            spec.ranges(),
            spec.startTs(),
            environment.node(),
            environment.maxObjectBytes(),
            config.deltaReports() ? chooseFullReportInterval(spec) : 1);
    flushLoop =
        new FlushLoop(
            environment.feed(),
            config,
            task::get,
            settings,
            bufferShare::getObjectBytes,
            uploader,
            new SegmentRouter(
                environment.node(), config, environment.relayPeers(), uploader, combiner),
            violationLatch,
            publisher::publishUploads);
  }

  /** Returns false if {@code newTask} has other intervals, which need a new agent. */
  boolean canRunTask(TaskRecord newTask) {
    return requireNonNull(task.get()).spec().hasSameIntervals(newTask.spec());
  }

  /** Applies a newer record of the same incarnation. */
  void updateTask(TaskRecord newTask) {
    if (task.getAndSet(newTask).intent() != newTask.intent()) {
      // Other nodes may have led the groups during a pause.
      flushLoop.handleNewLeadership();
    }
  }

  String getTaskName() {
    return uploader.getLayout().task().value();
  }

  SegmentCombiner getCombiner() {
    return combiner;
  }

  FlushLoop getFlushLoop() {
    return flushLoop;
  }

  /** Returns the age of the oldest pending upload, or zero if there is none. */
  Duration getUploadAge() {
    return Duration.ofMillis(uploader.describeUploads().getPendingUploadMillis());
  }

  /** Tests this node's access to the incarnation's storage and keyset. */
  void probeStorage() {
    uploader.probeDestination();
  }

  void serveSubscription(ServerCallStreamObserver<AgentUpdate> call) {
    serveCall(call, () -> publisher.streamUpdates(call, this::describeStatus));
  }

  void serveSnapshot(
      GroupId group, List<KeyRange> ranges, ServerCallStreamObserver<SnapshotRangesResponse> call) {
    serveCall(call, () -> snapshotWriter.writeFiles(group, ranges, call::onNext));
  }

  AgentStatusMessage describeStatus() {
    return uploader.describeUploads().toBuilder()
        .addAllStreams(flushLoop.describeStreams())
        .build();
  }

  /** Cancels uploads and calls without waiting for storage or for a subscriber. */
  @Override
  public void close() {
    callExecutor.shutdownNow();
    flushLoop.close();
    combiner.close();
    uploader.close();
  }

  /**
   * Differs between nodes, so that their full reports do not all enlarge the objects of one tick.
   */
  private static int chooseFullReportInterval(TaskSpec spec) {
    int maxInterval = FlushRun.computeFullReportInterval(spec.flushInterval());
    return maxInterval - ThreadLocalRandom.current().nextInt(maxInterval / 4);
  }

  /** Runs {@code handler} on a thread that is interrupted when the call or the task ends. */
  private void serveCall(ServerCallStreamObserver<?> call, PeriodicTask.Action handler) {
    Future<?> execution =
        callExecutor.submit(
            () -> {
              try {
                handler.run();
                call.onCompleted();
              } catch (Exception e) {
                call.onError(RpcErrors.toStatusException(e));
              }
            });
    call.setOnCancelHandler(() -> execution.cancel(true));
  }
}
