package io.tidemark.agent.flush;

import static java.util.stream.Collectors.toMap;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.agent.check.FeedViolationFlag;
import io.tidemark.agent.flush.WatermarkCollector.ClosedStream;
import io.tidemark.agent.metrics.AgentCounters;
import io.tidemark.agent.metrics.FlushStage;
import io.tidemark.agent.upload.SegmentRouter;
import io.tidemark.agent.upload.Uploader;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.api.proto.StreamStatusMessage;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.coverage.RunUploads;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.BackupConfig;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the {@link FlushRun} of one incarnation on its own thread. Public methods are thread-safe.
 *
 * <p>A flush may begin while earlier ones are being uploaded, so that a slow upload does not take
 * the node off its ticks. During a storage outage the loop holds a few sealed segments and the rest
 * of the backlog stays in the changelog, so memory is bounded and the store is never blocked.
 */
public final class FlushLoop implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(FlushLoop.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration FEEDBACK_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_PARALLEL_UPLOADS = 4;

  private final ChangeFeed feed;
  private final Supplier<TaskRecord> currentTask;
  private final FlushRun.Settings settings;
  private final IntSupplier segmentBytes;
  private final FlushSchedule schedule;
  private final IdleSchedule idleSchedule;
  private final Uploader uploader;
  private final SegmentRouter router;
  private final boolean allowsStaggering;
  private final FeedViolationFlag violationLatch;
  private final Consumer<RunUploads> uploadConsumer;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore flushRequests = new Semaphore(0);
  private final WatermarkCollector collector;
  private final CursorCommitter cursorCommitter;
  private final PeriodicTask runTask;
  private volatile UnconfirmedUploads ledger;
  private volatile @Nullable String runError;

  /** Until then, an owner is taken to be present. */
  private volatile long ownerDeadlineNanos = System.nanoTime();

  /** Reports list the dependencies on entries up to this time, as the owner last requested. */
  private volatile long dependencyListingTs = Long.MAX_VALUE;

  /**
   * Starts to flush. {@code uploadConsumer} receives each new state in order, and must not block.
   * {@code segmentBytes} returns the size at which the next segment is sealed.
   */
  public FlushLoop(
      ChangeFeed feed,
      BackupConfig config,
      Supplier<TaskRecord> currentTask,
      FlushRun.Settings settings,
      IntSupplier segmentBytes,
      Uploader uploader,
      SegmentRouter router,
      FeedViolationFlag violationLatch,
      Consumer<RunUploads> uploadConsumer) {
    this.feed = feed;
    this.currentTask = currentTask;
    this.settings = settings;
    this.segmentBytes = segmentBytes;
    this.uploader = uploader;
    this.router = router;
    allowsStaggering = config.staggeredFlushes();
    this.violationLatch = violationLatch;
    this.uploadConsumer = uploadConsumer;
    ledger = new UnconfirmedUploads(settings.node(), /* runId= */ 0, null);
    TaskSpec spec = currentTask.get().spec();
    schedule = FlushSchedule.createWithRandomPhase(spec.flushInterval());
    idleSchedule = new IdleSchedule(feed, spec.getMaxFlushInterval());
    collector = new WatermarkCollector(feed, currentTask, executor, config.storedLocks());
    cursorCommitter = new CursorCommitter(feed, spec.incarnation());
    // Sealing a backlog on a virtual thread would occupy one of the node's few carriers for
    // seconds.
    runTask =
        PeriodicTask.start(
            Thread.ofPlatform().name("flush-" + spec.name()).daemon(),
            RETRY_DELAY,
            this::executeRun);
  }

  /** Makes a flush begin after this call, without waiting for a tick. Requests coalesce. */
  public void requestFlush() {
    flushRequests.release();
  }

  /** Resumes from the committed cursors and flushes at once. Never blocks. */
  public void handleNewLeadership() {
    collector.invalidateCursors();
    requestFlush();
  }

  /** Commits the offsets that the owner has recorded, and ends a run that it rejects. */
  public void applyFeedback(UploadFeedback feedback) {
    ownerDeadlineNanos = System.nanoTime() + FEEDBACK_TIMEOUT.toNanos();
    uploader.getOwnerLocation().recordFeedback(feedback);
    cursorCommitter.raiseCursors(
        feedback.getRecordedOffsetsMap().entrySet().stream()
            .collect(toMap(entry -> new GroupId(entry.getKey()), Map.Entry::getValue)));
    boolean endsIdlePeriod = idleSchedule.setIdle(feedback.getIsIdle());
    long previousListingTs = dependencyListingTs;
    dependencyListingTs =
        feedback.hasDependencyListingTs() ? feedback.getDependencyListingTs() : Long.MAX_VALUE;
    if (ledger.applyFeedback(feedback)
        || endsIdlePeriod
        || dependencyListingTs > previousListingTs) {
      requestFlush();
    }
  }

  /** Returns the backlog and the latest error of each led group. */
  public List<StreamStatusMessage> describeStreams() {
    return feed.listLedGroups().stream().sorted().map(this::describeStream).toList();
  }

  @Override
  public void close() {
    runTask.close();
    executor.shutdownNow();
    cursorCommitter.close();
  }

  /** Flushes until a failure, a rejection or an interrupt. The next call starts a new run. */
  private void executeRun() throws InterruptedException, ExecutionException {
    violationLatch.checkNoViolation();
    if (ledger.isRejected()) {
      logger.warn(
          "Uploading incarnation {} again, because the owner has not found all of its segments",
          settings.incarnation());
      uploader.awaitOwnerLocation();
    }
    long runId = new SecureRandom().nextLong();
    var run = new FlushRun(settings, runId);
    ledger = new UnconfirmedUploads(settings.node(), runId, ledger);
    collector.invalidateCursors();
    // Opening storage takes up to a second in a new process; no watermark should age meanwhile.
    uploader.awaitDestination();
    // Loading the compression library takes as long, and would delay the node's first leadership.
    var _ = uploader.createWriter().sealSegment(SegmentFooter.getDefaultInstance());
    try (var uploads = new PendingUploads(run, executor, this::recordProgress)) {
      while (!Thread.currentThread().isInterrupted() && awaitLedgerSpace(uploads)) {
        flushAndAwaitNextFlush(run, uploads);
      }
    } catch (RuntimeException | ExecutionException e) {
      violationLatch.recordFailure(e);
      runError = Throwables.getRootCause(e).getMessage();
      throw e;
    }
  }

  /**
   * Returns false if the run must end. One flush of a backlog can fill the ledger, and a new run
   * would upload it all again unless the owner has had the time to record it.
   */
  private boolean awaitLedgerSpace(PendingUploads uploads)
      throws InterruptedException, ExecutionException {
    if (!ledger.acceptsFlush() && !ledger.isRejected()) {
      uploads.awaitUploads(0);
    }
    while (!ledger.acceptsFlush()
        && !ledger.isRejected()
        && System.nanoTime() - ownerDeadlineNanos < 0) {
      Thread.sleep(RETRY_DELAY);
    }
    return ledger.acceptsFlush();
  }

  /** Flushes every led group, and retries those that fail, until a flush is due or requested. */
  private void flushAndAwaitNextFlush(FlushRun run, PendingUploads uploads)
      throws InterruptedException, ExecutionException {
    uploads.awaitUploads(MAX_PARALLEL_UPLOADS - 1);
    beginTick();
    flushRequests.drainPermits();
    Set<GroupId> failedGroups = flushGroups(run, uploads, listActiveGroups());
    while (!failedGroups.isEmpty()
        && ledger.acceptsFlush()
        && schedule.getDelay(System.nanoTime()).compareTo(RETRY_DELAY) > 0) {
      if (awaitFlushRequest(RETRY_DELAY)) {
        return;
      }
      failedGroups = flushGroups(run, uploads, failedGroups);
    }
    while (ledger.acceptsFlush()
        && !awaitFlushRequest(schedule.getDelay(System.nanoTime()))
        && idleSchedule.canSkipTick(Instant.now())) {
      beginTick();
    }
  }

  private void beginTick() {
    schedule.beginFlush(
        System.nanoTime(), Instant.now(), allowsStaggering && !router.isCombining());
  }

  private boolean awaitFlushRequest(Duration timeout) throws InterruptedException {
    return flushRequests.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Flushes if any of {@code dueGroups} yields a watermark, and returns the led groups that did
   * not. The other led groups join that flush, because each report is the node's whole state.
   */
  private Set<GroupId> flushGroups(FlushRun run, PendingUploads uploads, Set<GroupId> dueGroups)
      throws InterruptedException, ExecutionException {
    Map<GroupId, ClosedStream> streams;
    try (var _ = FlushStage.CLOSE.startTimer()) {
      streams = collector.closeStreams(dueGroups);
      if (streams.isEmpty()) {
        router.leaveUploader();
        return Sets.intersection(listActiveGroups(), dueGroups).immutableCopy();
      }
      streams.putAll(collector.closeStreams(Sets.difference(listActiveGroups(), dueGroups)));
    }
    streams.forEach(
        (group, stream) ->
            run.resumeStream(group, ledger.limitStoredOffsets(group, stream.storedOffsets())));
    List<WatermarkWithLocks> closed =
        streams.values().stream().map(ClosedStream::closed).map(this::omitDependencies).toList();
    run.beginFlushWithLocks(closed);
    idleSchedule.recordFlush(
        closed.stream().map(WatermarkWithLocks::watermark).toList(), Instant.now());
    uploadSegments(run, uploads);
    runError = null;
    return Sets.difference(listActiveGroups(), streams.keySet()).immutableCopy();
  }

  /** Without an owner nobody would request them, and a repair of the checkpoint needs them. */
  private WatermarkWithLocks omitDependencies(WatermarkWithLocks closed) {
    return System.nanoTime() - ownerDeadlineNanos < 0
        ? new WatermarkWithLocks(
            closed.watermark().omitDependenciesAfter(dependencyListingTs), closed.locks())
        : closed;
  }

  private Set<GroupId> listActiveGroups() {
    return currentTask.get().intent() == TaskIntent.RUN ? feed.listLedGroups() : Set.of();
  }

  private void uploadSegments(FlushRun run, PendingUploads uploads)
      throws InterruptedException, ExecutionException {
    for (boolean isBacklog = false; run.isFlushing() && !ledger.isRejected(); isBacklog = true) {
      LongSupplier upload = sealSegment(uploads);
      // The last segment of a backlog waits for the others, which its report cannot be used
      // without.
      uploads.awaitUploads(isBacklog && !run.isFlushing() ? 0 : MAX_PARALLEL_UPLOADS - 1);
      uploads.startUpload(upload);
    }
  }

  /**
   * Returns the upload of the next segment, which retains only its bytes and yields its sequence.
   */
  private LongSupplier sealSegment(PendingUploads uploads) {
    Segment segment;
    try (var _ = FlushStage.SEAL.startTimer()) {
      segment = uploads.sealSegment(feed::readChanges, segmentBytes.getAsInt());
    }
    byte[] content;
    try (var _ = FlushStage.ENCODE.startTimer()) {
      content = segment.encodeObject(uploader.createWriter());
    }
    AgentCounters.RECORDS.inc(segment.changes().size());
    AgentCounters.DECISIONS.inc(segment.decisions().size());
    AgentCounters.STORED_LOCKS.inc(segment.locks().size());
    AgentCounters.STORED_LOCK_BYTES.inc(
        segment.locks().stream().mapToLong(lock -> lock.toChange(0).getLogicalBytes()).sum());
    String name = segment.getObjectName(uploader.getLayout());
    UnconfirmedUploads runLedger = ledger;
    runLedger.addSegment(segment, uploader.getLayout().toRelativeName(name));
    long sequence = segment.sequence();
    // The rest of a backlog is limited by throughput, which hedging would only reduce.
    Uploader.Mode mode =
        segment.footer().hasReport() ? Uploader.Mode.LOW_LATENCY : Uploader.Mode.BULK;
    var upload =
        new SegmentRouter.Upload(
            name,
            UnsafeByteOperations.unsafeWrap(content),
            segment.runId(),
            segment.closedTs(),
            schedule.getTick(),
            mode);
    return () -> {
      try (var _ = FlushStage.UPLOAD.startTimer()) {
        runLedger.setObjectName(sequence, router.storeSegment(upload));
      }
      AgentCounters.SEGMENTS.inc();
      AgentCounters.SEGMENT_BYTES.inc(content.length);
      return sequence;
    };
  }

  private void recordProgress(FlushRun.Progress progress) {
    uploadConsumer.accept(ledger.recordUpload(progress));
  }

  private StreamStatusMessage describeStream(GroupId group) {
    var status = StreamStatusMessage.newBuilder().setGroup(group.value());
    feed.estimateBacklogLimitBytes().ifPresent(status::setBacklogLimitBytes);
    try {
      status.setBacklogBytes(
          feed.estimateBacklogBytes(group, cursorCommitter.getStoredOffset(group)));
    } catch (TidemarkException e) {
      status.setFeedError(String.valueOf(e.getMessage()));
    }
    collector
        .findError(group)
        .or(() -> Optional.ofNullable(runError))
        .ifPresent(status::setFeedError);
    return status.build();
  }
}
