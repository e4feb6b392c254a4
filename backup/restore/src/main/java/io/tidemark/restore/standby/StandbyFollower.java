package io.tidemark.restore.standby;

import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Summary;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Successor;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRecord.Reason;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.runtime.concurrent.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Applies the periods of one incarnation to a seeded standby. It starts from the times that the
 * groups have reached, and several may run at once. It reads a period while the workers apply the
 * previous one. After a failure it must be closed or {@linkplain #tryRestart restarted}. Not
 * thread-safe.
 */
final class StandbyFollower implements AutoCloseable {
  /** A healthy source publishes at least this often. */
  private static final Duration MAX_CHECKPOINT_AGE = Duration.ofSeconds(30);

  private static final Summary STAGE_SECONDS =
      Summary.builder()
          .name("tidemark_standby_stage_seconds")
          .help("Time to read and prove a period of the standby, and to apply it.")
          .labelNames("stage")
          .register();

  private final StandbyStore target;
  private final StandbyRegistry registry;
  private final StandbyStore.Standby standby;
  private final StandbyBackup backup;
  private final PeriodReader reader;
  private final RateLimiter listingLimiter = RateLimiter.create(/* permitsPerSecond= */ 0.1);

  private final RateLimiter workerCheckLimiter =
      RateLimiter.create(/* permitsPerSecond= */ 1.0 / 30);
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private Future<?> application = CompletableFuture.completedFuture(null);

  /** Whether a period has been applied since the start or the last restart. */
  private boolean hasApplied;

  private boolean needsRestart;

  StandbyFollower(
      StandbyStore target,
      StandbyRegistry registry,
      StandbyRecord record,
      Supplier<StandbyWorkers> workersOpener) {
    this.target = target;
    this.registry = registry;
    standby = record.spec().toStandby();
    long writtenTs = publishWrittenTs();
    backup = StandbyBackup.open(record);
    reader = new PeriodReader(backup::openBackup, workersOpener, standby.ranges(), writtenTs);
  }

  private long publishWrittenTs() {
    long writtenTs = target.readWrittenTimes(standby).minTs();
    if (writtenTs == 0) {
      throw StandbyBlockedException.forMissingSeed("a group has lost ranges of the standby");
    }
    publishAppliedTs(writtenTs);
    return writtenTs;
  }

  /** Goes on with new workers, or returns false if the last ones have applied nothing. */
  boolean tryRestart() {
    application.cancel(/* mayInterruptIfRunning= */ true);
    application = CompletableFuture.completedFuture(null);
    needsRestart = hasApplied;
    hasApplied = false;
    return needsRestart;
  }

  boolean isReading(StandbyRecord record) {
    return record.spec().id().equals(standby.id())
        && record.incarnation().equals(backup.location().layout().incarnation());
  }

  /** Begins to apply one period, and returns whether another one is published already. */
  boolean applyNextPeriod(StandbyRecord record) {
    if (hasApplied && workerCheckLimiter.tryAcquire() && reader.hasTooFewWorkers()) {
      awaitApplication();
      var _ = tryRestart();
    }
    if (needsRestart) {
      needsRestart = false;
      reader.restartAt(publishWrittenTs());
    }
    Checkpoint checkpoint = backup.readCheckpoint();
    long endTs = findHistoryEndTs(record, checkpoint);
    long limitTs =
        endTs > reader.getResolvedTs()
            ? record.selectLimitTs(endTs, target.fetchTimestamp())
            : endTs;
    if (limitTs <= reader.getResolvedTs()) {
      awaitApplication();
      checkIdleState(record, checkpoint);
      return false;
    }
    StandbyWorkers.Period period =
        timeStage("read", () -> reader.readNextPeriod(checkpoint, limitTs, this::awaitApplication));
    awaitApplication();
    StandbyWorkers workers = reader.getWorkers();
    application = executor.submit(() -> timeStage("apply", () -> applyPeriod(workers, period)));
    if (!hasApplied) {
      awaitApplication(); // Otherwise a follower that can apply nothing would seem to succeed.
      hasApplied = true;
    }
    return reader.getResolvedTs() < limitTs;
  }

  /** Returns the checkpoint, or the base of a successor's child, which it follows from there. */
  private long findHistoryEndTs(StandbyRecord record, Checkpoint checkpoint) {
    Optional<IncarnationId> successor =
        backup.getSuccession().findSuccessor(checkpoint).map(Successor::child);
    if (record.promotion() != null
        || successor.isEmpty()
        || successor.get().equals(record.spec().deriveChildId())) {
      return checkpoint.getBaselineTs();
    }
    awaitApplication();
    StandbyBackup.SuccessorBase base = backup.readSuccessorBase(successor.get(), standby.ranges());
    long baseTs = base.baseTs();
    if (baseTs < record.assignedTs()) {
      throw StandbyBlockedException.forMissingSeed(
          "incarnation %s continues the backup from %s, and the standby has later writes"
              .formatted(successor.get(), Timestamps.format(baseTs)));
    }
    if (reader.getResolvedTs() == baseTs) {
      if (!base.hasBase()) {
        throw StandbyBlockedException.forMissingSeed(
            "incarnation %s continues the backup, and has given up the writes that follow %s"
                .formatted(successor.get(), Timestamps.format(baseTs)));
      }
      registry.updateRecord(standby.id(), stored -> stored.followChild(successor.get(), baseTs));
    }
    return baseTs;
  }

  private void checkIdleState(StandbyRecord record, Checkpoint checkpoint) {
    if (record.promotion() != null) {
      // No later period would show that a group has lost the last one.
      if (target.readWrittenTimes(standby).minTs() < reader.getResolvedTs()) {
        throw new UnavailableException("a group has lost writes, which are applied again");
      }
      return;
    }
    long checkpointTs = checkpoint.getBaselineTs();
    if (checkpointTs <= reader.getResolvedTs()
        && Timestamps.toInstant(checkpointTs).isBefore(Instant.now().minus(MAX_CHECKPOINT_AGE))) {
      if (listingLimiter.tryAcquire()
          && !backup.getSuccession().listLaterIncarnations().isEmpty()) {
        throw StandbyBlockedException.forMissingSeed("the source has started the task again");
      }
      throw new StandbyBlockedException(
          Reason.SOURCE_STALLED,
          "incarnation %s is %s, and has published nothing after %s"
              .formatted(
                  checkpoint.getIncarnation(),
                  checkpoint.getState(),
                  Timestamps.format(checkpointTs)));
    }
  }

  private void awaitApplication() {
    var _ = Futures.awaitResult(application);
  }

  private static <T> T timeStage(String stage, Supplier<T> work) {
    return STAGE_SECONDS.labelValues(stage).time(work);
  }

  private long applyPeriod(StandbyWorkers workers, StandbyWorkers.Period period) {
    long untilTs = period.untilTs();
    if (registry.updateRecord(standby.id(), stored -> stored.assignPeriod(untilTs)).assignedTs()
        < untilTs) {
      throw new UnavailableException(
          "the standby ends before the period up to " + Timestamps.format(untilTs));
    }
    workers.applyPeriod(period);
    publishAppliedTs(untilTs);
    return untilTs;
  }

  /** The groups come first, so that a read sees every time that the status has shown. */
  private void publishAppliedTs(long appliedTs) {
    target.publishAppliedTs(standby, appliedTs);
    registry.updateRecord(standby.id(), stored -> stored.recordApplied(appliedTs));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    reader.close();
    backup.close();
  }
}
