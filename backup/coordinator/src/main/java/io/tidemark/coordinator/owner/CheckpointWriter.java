package io.tidemark.coordinator.owner;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.RejectionReason;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.checkpoint.TransitionResult;
import io.tidemark.archive.storage.RequestHedger;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.decision.TaskEvent;
import io.tidemark.metadata.election.Term;
import io.tidemark.runtime.LatencyHistograms;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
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

  private final Term term;
  private final Supplier<CheckpointStore> store;
  private final Stopwatch untilFirstPublish = Stopwatch.createStarted();

  CheckpointWriter(Term term, Supplier<TaskStorage> storage) {
    this.term = term;
    var hedger = new RequestHedger();
    this.store =
        Suppliers.memoize(
            () ->
                new CheckpointStore(
                    storage.get().store(),
                    storage.get().getLayout(),
                    write -> hedger.sendRequest(write, () -> WRITES.labelValues("hedged").inc())));
  }

  /**
   * Writes nothing unless {@code isBarrierCurrent} holds after the leadership check. Throws if the
   * write fails for a reason that has no event of its own.
   */
  TaskEvent writeCheckpoint(Transition transition, BooleanSupplier isBarrierCurrent) {
    confirmLeadership();
    if (!isBarrierCurrent.getAsBoolean()) {
      return new TaskEvent.BarrierOutdated();
    }
    return switch (WRITE_SECONDS
        .labelValues("put")
        .time(() -> store.get().applyTransition(transition))) {
      case TransitionResult.Applied(Checkpoint applied) -> {
        WRITES.labelValues("applied").inc();
        logTransition(transition, applied);
        yield new TaskEvent.WriteCompleted(applied);
      }
      case TransitionResult.Rejected(_, Checkpoint current)
          when current.getState() == CheckpointState.REMOVED ->
          new TaskEvent.WriteCompleted(current);
      case TransitionResult.Rejected(RejectionReason reason, Checkpoint current) -> {
        WRITES.labelValues("rejected").inc();
        if (reason == RejectionReason.DEPOSED) {
          confirmLeadership();
          yield new TaskEvent.HigherEpochFound(current.owner().orElseThrow());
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

  private void confirmLeadership() {
    if (!WRITE_SECONDS.labelValues("confirm").time(term::confirmLeadership)) {
      throw new UnavailableException("the term with epoch %d has ended".formatted(term.getEpoch()));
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
