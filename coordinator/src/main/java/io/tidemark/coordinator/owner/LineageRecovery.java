package io.tidemark.coordinator.owner;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.SegmentFooters;
import io.tidemark.archive.storage.ObjectSummary;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.subscription.TaskCoverage;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Gives a new owner the lineages that earlier owners saw, so that it detects a loss of entries that
 * preceded its term. Those of a stalled task are only in the segments after its checkpoint, as are
 * those that a node uploaded and did not report before it crashed. So the recovery is repeated for
 * each new {@link RejoinBarrier}.
 */
final class LineageRecovery implements AutoCloseable {
  /** A younger checkpoint is not worth a request per node, which would delay each failover. */
  private static final Duration MIN_STALL_DURATION = Duration.ofSeconds(30);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_CONCURRENT_READS = 64;

  private final TaskStorage storage;
  private final TaskCoverage coverage;
  private final CompletableFuture<RejoinBarrier> completion = new CompletableFuture<>();
  private final PeriodicTask task;

  /** Starts the recovery in the background, and repeats it until it succeeds. */
  LineageRecovery(
      TaskStorage storage,
      Checkpoint checkpoint,
      TaskCoverage coverage,
      Supplier<RejoinBarrier> barrierReader) {
    this.storage = storage;
    this.coverage = coverage;
    task =
        PeriodicTask.start(
            "recover-lineages",
            RETRY_INTERVAL,
            () -> recoverLineages(checkpoint, barrierReader.get()));
    var _ = completion.thenRun(task::close);
  }

  /** Throws {@link io.tidemark.api.UnavailableException} unless the recovery ends shortly. */
  RejoinBarrier awaitBarrier() {
    return Futures.awaitResult(
        completion.copy(), RETRY_INTERVAL, "the read of the segments after the checkpoint");
  }

  /** Returns whether the recovery has ended with a barrier that refuses {@code minimumTs}. */
  boolean refusesTimestamp(long minimumTs) {
    return completion.isDone() && !completion.resultNow().admitsTimestamp(minimumTs);
  }

  @Override
  public void close() {
    task.close();
  }

  private void recoverLineages(Checkpoint checkpoint, RejoinBarrier barrier) {
    checkpoint.publication().map(Publication::lineages).ifPresent(coverage::inheritLineages);
    Instant floorTime = Timestamps.toInstant(checkpoint.getFloorTs());
    if (barrier.barrierTs().isPresent()
        || floorTime.plus(MIN_STALL_DURATION).isBefore(Instant.now())) {
      Encryption encryption = storage.loadEncryption();
      listLastSegments(floorTime).stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_READS, segment -> readLineages(segment, encryption)))
          .forEach(coverage::inheritLineages);
    }
    completion.complete(barrier);
  }

  /** Returns the last segment of each run that has sealed one since {@code startTime}. */
  private Collection<ObjectSummary> listLastSegments(Instant startTime) {
    BackupLayout layout = storage.getLayout();
    Map<String, ObjectSummary> segmentsByRun = new HashMap<>();
    try (Stream<ObjectSummary> segments =
        storage.store().listObjects(layout.getLogDirectory(), layout.getLogPosition(startTime))) {
      segments.forEach(
          segment ->
              BackupLayout.findSegmentRun(segment.name())
                  .ifPresent(run -> segmentsByRun.put(run, segment)));
    }
    return segmentsByRun.values();
  }

  private Map<GroupId, Lineage> readLineages(ObjectSummary segment, Encryption encryption) {
    try {
      return SegmentFooters.getLineages(
          BlockFileReader.open(storage.store(), segment.name(), segment.sizeBytes(), encryption)
              .getFooter()
              .getSegment());
    } catch (DamagedBackupException _) {
      return Map.of(); // No restore uses the records of this segment.
    }
  }
}
