package io.tidemark.coordinator.owner;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.MirrorPolicy;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.RejectionReason;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.checkpoint.TransitionResult;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.statemachine.TaskEvent;
import io.tidemark.metadata.election.Term;
import io.tidemark.runtime.LatencyHistograms;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.RequestDuplicator;
import io.tidemark.storage.RequestHedger;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only writer of one incarnation's checkpoint in one term. Calls must not overlap.
 *
 * <p>Storage fences each write. The leadership check before it only narrows the time in which a
 * deposed owner, whose successor has not claimed yet, can still publish.
 */
final class CheckpointWriter {
  private static final Logger logger = LoggerFactory.getLogger(CheckpointWriter.class);
  private static final Histogram WRITE_SECONDS =
      LatencyHistograms.createBuilder("tidemark_coordinator_publish_seconds")
          .help("Duration of each stage of a checkpoint write")
          .labelNames("stage")
          .register();
  private static final Counter WRITES =
      Counter.builder()
          .name("tidemark_coordinator_checkpoint_writes_total")
          .help("Claims, publishes and lifecycle changes, by outcome, and hedges of them")
          .labelNames("outcome")
          .register();

  private static final int MAX_FOUND_OBJECT_COUNT = 16;
  private static final Duration MAX_UNCHECKED_INTERVAL = Duration.ofSeconds(1);

  private final BooleanSupplier leadershipCheck;
  private final Supplier<TaskStorage> storage;
  private final Supplier<CheckpointStore> store;

  /** Unless this holds, a publish is one conditional write. It is probed once in each term. */
  private final Supplier<Boolean> mayIgnoreConditions;

  private final Stopwatch untilFirstPublish = Stopwatch.createStarted();

  /** The most recently found segments, oldest first. Guarded by its own monitor. */
  private final Queue<String> foundObjects = EvictingQueue.create(MAX_FOUND_OBJECT_COUNT);

  private volatile boolean isStorageReverted;

  /**
   * Segments that the last applied write followed. Storage that has gone back as a whole lacks one.
   */
  private List<String> objectsBeforeLastWrite = List.of();

  /** False until the probe has answered. Reading it sends no request. */
  private boolean mayDuplicateWrites;

  private long lastAppliedRevision;
  private final Stopwatch sinceLastWrite;
  private final RequestHedger checkHedger = new RequestHedger();
  private final RequestHedger writeHedger = new RequestHedger();
  private final RequestDuplicator writeDuplicator = new RequestDuplicator(writeHedger);
  private final SnapshotCheck snapshotCheck = new SnapshotCheck();
  private Optional<Publication> lastPublication = Optional.empty();

  /**
   * {@code leadershipCheck} is {@link Term#confirmLeadership}.
   *
   * @param mayRetireMirror whether no coordinator would create the checkpoint's mirror again
   */
  CheckpointWriter(
      BooleanSupplier leadershipCheck,
      Supplier<TaskStorage> storage,
      BooleanSupplier mayRetireMirror,
      Ticker ticker) {
    this.sinceLastWrite = Stopwatch.createUnstarted(ticker);
    this.leadershipCheck = leadershipCheck;
    this.storage = storage;
    this.mayIgnoreConditions = Suppliers.memoize(this::probeStorage);
    Supplier<MirrorPolicy> mirrorPolicy =
        () ->
            mayIgnoreConditions.get()
                ? MirrorPolicy.MAINTAIN
                : mayRetireMirror.getAsBoolean() ? MirrorPolicy.RETIRE : MirrorPolicy.PRESERVE;
    this.store =
        Suppliers.memoize(
            () ->
                new CheckpointStore(
                    storage.get().store(),
                    storage.get().getLayout(),
                    this::sendWrite,
                    mirrorPolicy));
  }

  /**
   * The slower copy of a write arrives late. Storage that ignores its condition would let it create
   * a deleted object again, so such storage gets a copy only of a slow write. So does storage that
   * would throttle every copy.
   */
  private WriteResult sendWrite(Supplier<WriteResult> write) {
    Runnable copyListener = () -> WRITES.labelValues("hedged").inc();
    return mayDuplicateWrites
        ? writeDuplicator.sendRequest(write, WriteResult.Accepted.class::isInstance, copyListener)
        : writeHedger.sendRequest(write, copyListener);
  }

  private boolean probeStorage() {
    boolean mayIgnore =
        checkHedger.sendRequest(
            () ->
                ConditionalWriteProbe.mayIgnoreConditions(
                    storage.get().store(), storage.get().getLayout().generateProbeName()),
            () -> {});
    mayDuplicateWrites = !mayIgnore && storage.get().store().getMinWriteInterval().isZero();
    return mayIgnore;
  }

  /** Thread-safe. {@code relativeName} omits the incarnation's prefix. */
  void recordFoundObject(String relativeName) {
    synchronized (foundObjects) {
      foundObjects.add(relativeName);
    }
  }

  private List<String> listFoundObjects() {
    synchronized (foundObjects) {
      return List.copyOf(foundObjects);
    }
  }

  /** Returns whether the objects that this term has found may be gone. Thread-safe. */
  boolean isStorageReverted() {
    return isStorageReverted;
  }

  /**
   * Writes nothing unless {@code isBarrierCurrent} holds after the leadership check. Throws if the
   * write fails for a reason that has no event of its own.
   */
  TaskEvent writeCheckpoint(Transition transition, BooleanSupplier isBarrierCurrent) {
    if (isStorageReverted) {
      throw new UnavailableException(
          "storage has gone back, so this term's found segments may be gone");
    }
    checkCheckpointExists();
    Future<?> snapshotResult = startSnapshotCheck(transition);
    boolean hasCurrentBarrier;
    try {
      confirmLeadership(transition.owner());
      hasCurrentBarrier = isBarrierCurrent.getAsBoolean();
    } finally {
      var _ = Futures.awaitResult(snapshotResult);
    }
    if (!hasCurrentBarrier) {
      return new TaskEvent.BarrierOutdated();
    }
    List<String> objectsBeforeWrite = listFoundObjects();
    return switch (WRITE_SECONDS
        .labelValues("put")
        .time(() -> store.get().applyTransition(transition, lastAppliedRevision))) {
      case TransitionResult.Applied(Checkpoint applied) -> {
        WRITES.labelValues("applied").inc();
        objectsBeforeLastWrite = objectsBeforeWrite;
        lastAppliedRevision = applied.revision();
        lastPublication = applied.publication();
        sinceLastWrite.reset().start();
        logTransition(transition, applied);
        yield new TaskEvent.WriteCompleted(applied);
      }
      case TransitionResult.Rejected(_, Checkpoint current)
          when current.getState() == CheckpointState.REMOVED ->
          new TaskEvent.WriteCompleted(current);
      case TransitionResult.Rejected(RejectionReason reason, Checkpoint current) -> {
        WRITES.labelValues("rejected").inc();
        if (reason == RejectionReason.DEPOSED) {
          confirmLeadership(transition.owner());
          yield new TaskEvent.HigherEpochFound(current.owner().orElseThrow());
        }
        if (reason == RejectionReason.NOT_CLAIMED || reason == RejectionReason.REVERTED) {
          yield claimAgain(transition, current);
        }
        throw new TidemarkException(
            "write of %s was rejected as %s: the checkpoint is %s, of cluster %s, and claimed by %s"
                .formatted(
                    transition.owner(),
                    reason,
                    current.getState(),
                    current.task().clusterId(),
                    current.owner().map(Owner::toString).orElse("nobody")));
      }
      case TransitionResult.Unknown(Exception cause) -> {
        WRITES.labelValues("unknown").inc();
        throw new UnavailableException(String.valueOf(cause.getMessage()), cause);
      }
    };
  }

  /**
   * Handles a checkpoint object that has gone back to an earlier revision. If its segments remain,
   * the offsets that this term has found are still valid, and the next publish records them again.
   */
  private TaskEvent claimAgain(Transition rejected, Checkpoint current) {
    String problem =
        "the checkpoint of incarnation %s has gone back to revision %d, after %s had stored revision %d"
            .formatted(
                current.getIncarnation(),
                current.revision(),
                rejected.owner(),
                lastAppliedRevision);
    checkFoundObjects(problem);
    logger.warn("Claiming again: {}", problem);
    lastAppliedRevision = current.revision();
    return writeCheckpoint(
        new Transition.Claim(
            rejected.incarnation(),
            rejected.owner(),
            current.task().clusterId(),
            OptionalLong.of(storage.get().spec().startTs())),
        () -> true);
  }

  /**
   * Storage that restarts without the checkpoint object may accept the next write, which would hide
   * the loss. A restart interrupts the writes, so frequent ones need no check.
   */
  private void checkCheckpointExists() {
    if (sinceLastWrite.isRunning()
        && sinceLastWrite.elapsed().compareTo(MAX_UNCHECKED_INTERVAL) > 0
        && mayIgnoreConditions.get()) {
      String name = storage.get().getLayout().getCheckpointName();
      if (!checkHedger.sendRequest(() -> storage.get().store().containsObject(name), () -> {})) {
        checkFoundObjects(name + " is missing");
        // The lost version may be a removal, which the next write must not replace.
        store.get().restoreLostObject();
      }
    }
  }

  /** Claims and lifecycle changes need no snapshot, so that such a task can still be removed. */
  private Future<?> startSnapshotCheck(Transition transition) {
    Optional<Publication> publication =
        switch (transition) {
          case Transition.Publish publish -> Optional.of(publish.publication());
          case Transition.RecordOffsets _ -> lastPublication;
          case Transition.Claim _, Transition.ChangeLifecycle _ -> Optional.empty();
        };
    if (publication.isEmpty() || !mayIgnoreConditions.get()) {
      return CompletableFuture.completedFuture(null);
    }
    return Futures.startTask(
        Executors.callable(
            () -> snapshotCheck.checkSnapshotExists(storage.get(), publication.get().snapshot())));
  }

  /** Ends this writer unless its recently found segments exist. */
  private void checkFoundObjects(String problem) {
    if (objectsBeforeLastWrite.isEmpty()
        || !Stream.concat(objectsBeforeLastWrite.stream(), listFoundObjects().stream())
            .distinct()
            .allMatch(storage.get()::containsObject)) {
      isStorageReverted = true;
      throw new UnavailableException(problem + ", and its segments may be gone too");
    }
  }

  private void confirmLeadership(Owner owner) {
    if (!WRITE_SECONDS.labelValues("confirm").time(leadershipCheck::getAsBoolean)) {
      throw new UnavailableException("the term of %s has ended".formatted(owner));
    }
  }

  private void logTransition(Transition transition, Checkpoint applied) {
    if (transition instanceof Transition.ChangeLifecycle) {
      logger.info(
          "Task {} (incarnation {}) is {}",
          applied.task().name(),
          applied.getIncarnation(),
          applied.getState());
    } else if (transition instanceof Transition.Publish && untilFirstPublish.isRunning()) {
      logger.info(
          "First publish of incarnation {} in this term, after {} ms",
          applied.getIncarnation(),
          untilFirstPublish.stop().elapsed().toMillis());
    }
  }
}
