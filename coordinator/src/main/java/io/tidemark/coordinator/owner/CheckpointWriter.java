package io.tidemark.coordinator.owner;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.RejectionReason;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.checkpoint.TransitionResult;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.task.TaskSpec;
import io.tidemark.runtime.LatencyHistograms;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only writer of one incarnation's checkpoint in one term. One thread writes; any may read.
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
          .help("Claims, publishes and lifecycle changes, by outcome")
          .labelNames("outcome")
          .register();

  private final CoordinatorContext context;
  private final Term term;
  private final Owner owner;
  private final IncarnationId incarnation;
  private final Supplier<CheckpointStore> store;
  private final Stopwatch untilFirstPublish = Stopwatch.createStarted();
  private volatile @Nullable Checkpoint storedCheckpoint;

  CheckpointWriter(CoordinatorContext context, Term term, TaskSpec spec) {
    this.context = context;
    this.term = term;
    this.owner = new Owner(context.name(), term.getEpoch());
    this.incarnation = spec.incarnation();
    // Opening can fail, which must stall this task only and be retried like a failed write.
    this.store = Suppliers.memoize(() -> context.storages().getStorage(spec).openCheckpointStore());
  }

  /** Returns the last version known to be in storage, or empty before the claim has landed. */
  Optional<Checkpoint> findStoredCheckpoint() {
    return Optional.ofNullable(storedCheckpoint);
  }

  Checkpoint claimCheckpoint() {
    confirmLeadership();
    return applyTransition(
        new Transition.Claim(incarnation, owner, context.metadata().getClusterId()));
  }

  /** Writes nothing unless {@code precondition} holds after the leadership check. */
  Optional<Checkpoint> publishCheckpoint(Publication publication, BooleanSupplier precondition) {
    confirmLeadership();
    if (!precondition.getAsBoolean()) {
      return Optional.empty();
    }
    Checkpoint published = applyTransition(new Transition.Publish(incarnation, owner, publication));
    if (untilFirstPublish.isRunning()) {
      logger.info(
          "First publish of incarnation {} in this term, after {} ms",
          incarnation,
          untilFirstPublish.stop().elapsed().toMillis());
    }
    return Optional.of(published);
  }

  Checkpoint changeLifecycle(Lifecycle lifecycle) {
    confirmLeadership();
    return applyTransition(new Transition.ChangeLifecycle(incarnation, owner, lifecycle));
  }

  private void confirmLeadership() {
    if (!WRITE_SECONDS.labelValues("confirm").time(term::confirmLeadership)) {
      throw new UnavailableException("the term with epoch %d has ended".formatted(owner.epoch()));
    }
  }

  /** Returns a version that reflects {@code transition} or is removed, and otherwise throws. */
  private Checkpoint applyTransition(Transition transition) {
    Checkpoint checkpoint =
        switch (WRITE_SECONDS
            .labelValues("put")
            .time(() -> store.get().applyTransition(transition))) {
          case TransitionResult.Applied(Checkpoint applied) -> {
            WRITES.labelValues("applied").inc();
            yield applied;
          }
          case TransitionResult.Rejected(_, Checkpoint current)
              when current.getState() == CheckpointState.REMOVED ->
              current;
          case TransitionResult.Rejected(RejectionReason reason, Checkpoint current) -> {
            WRITES.labelValues("rejected").inc();
            throw new TidemarkException(
                "write of %s was rejected as %s: the checkpoint is %s, of cluster %s, and claimed by %s"
                    .formatted(
                        owner,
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
    storedCheckpoint = checkpoint;
    return checkpoint;
  }
}
