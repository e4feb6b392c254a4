package io.tidemark.restore.rollback;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.api.restore.RollbackTarget.StoredRollback;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.operation.OperationMachine.Intent;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.operation.OperationRunner;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.storage.StorageUrl;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a backup's state into ranges of a live cluster, as one commit that its tasks capture.
 *
 * <p>A rollback reads and proves the backup, fences its ranges, stages the difference in the store,
 * commits it and lifts the fence. Its progress is in the cluster's metadata, so any later call with
 * the same request resumes it. Without such a call, a {@link RollbackReleaser} ends it.
 */
public final class RollbackDriver implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RollbackDriver.class);

  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofBackoff(Duration.ofMillis(500), Duration.ofSeconds(5)).withMaxAttempts(5);

  private static final Duration MAX_HEALTHY_LAG = Duration.ofSeconds(2);

  public enum Event {
    /** The ranges have become read-only. */
    FENCED,
    /** All writes are staged, and the rollback can no longer be aborted. */
    COMMITTING,
    /** The writes are visible, and the fence is lifted. */
    FINISHED,
    /** The fence is lifted, but a group may have lost writes. */
    DAMAGED,
    ABORTED
  }

  /** Learns of each event at least once, before the rollback leaves the cluster's metadata. */
  @FunctionalInterface
  public interface Listener {
    void onEvent(Event event, PendingRollback rollback);
  }

  private final String clusterId;
  private final SortResources resources;
  private final Listener listener;
  private final MetadataClient metadata;
  private final RollbackTarget target;
  private final RollbackRegistry registry;
  private final UndoGuard.CheckpointWaiter waiter;
  private final OperationRunner runner;
  private final RollbackOperation.Context context;

  public RollbackDriver(
      ClusterConfig config,
      SortResources resources,
      UndoGuard.CheckpointWaiter waiter,
      Listener listener) {
    if (!(StoreAdapter.loadAdapter(config.source()) instanceof EmbeddedAdapter adapter)) {
      throw new InvalidInputException(
          "the store of cluster '%s' supports neither rollback nor --add-prefix"
              .formatted(config.clusterId()));
    }
    this.clusterId = config.clusterId();
    this.resources = resources;
    this.listener = listener;
    this.waiter = waiter;
    metadata = MetadataClient.connect(config);
    target = adapter.openRollbackTarget(config, metadata);
    registry = new RollbackRegistry(metadata);
    runner = new OperationRunner(metadata);
    context = new RollbackOperation.Context(metadata, target, listener, this::stageRollback);
  }

  /**
   * Passes what a rollback to {@code point} would write now to {@code sink}. It changes nothing.
   */
  public RollbackSummary previewRollback(
      RollbackScope scope, RecoveryPoint point, StateDifference.WriteSink sink) {
    checkTarget(scope, point);
    KeyRanges ranges = scope.mapRanges(point.ranges());
    registry.listRollbacks().stream()
        .filter(rollback -> rollback.ranges().overlaps(ranges))
        .filter(rollback -> rollback.phase() != PendingRollback.Phase.ABORTING)
        .forEach(rollback -> logger.warn("{}", rollback.createConflict().getMessage()));
    if (!scope.addsPrefix()) {
      return compareState(scope, point, () -> new StateDifference(target.scanRanges(ranges), sink));
    }
    RollbackTarget.SpaceCheck spaceCheck = target.beginSpaceCheck(ranges);
    RollbackSummary summary =
        compareState(
            scope,
            point,
            () ->
                new StateDifference(
                    target.scanRanges(ranges),
                    (key, value, liveValue) -> {
                      spaceCheck.addWrite(key, value);
                      sink.addWrite(key, value, liveValue);
                    }));
    spaceCheck.checkDiskSpace();
    return summary;
  }

  /**
   * Counts the commits from {@code point} to the live task's checkpoint that a rollback undoes only
   * in part. Returns empty if {@code storageUrl} may lack some of them.
   */
  public OptionalLong countCrossingCommits(RecoveryPoint point, StorageUrl storageUrl) {
    return LiveHistory.read(metadata).countCrossingCommits(point, storageUrl, resources);
  }

  /** Returns the incarnation in which this cluster backs up {@code task} now. */
  public Optional<IncarnationId> findLiveIncarnation(TaskName task) {
    return LiveHistory.read(metadata).liveTasks().stream()
        .filter(record -> record.getName().equals(task))
        .map(TaskRecord::getIncarnation)
        .findFirst();
  }

  /**
   * Runs or resumes a rollback, and returns its final state.
   *
   * @param backup is not read if the same request is already committing
   * @throws UnavailableException if failures persisted; the rollback can then be resumed
   */
  public PendingRollback runRollback(
      OperationRequest request,
      RecoveryTarget recoveryTarget,
      OperationRunner.BackupSource<RollbackOperation> backup) {
    List<RollbackOperation> unfinished =
        listOperations(rollback -> rollback.phase() != PendingRollback.Phase.ABORTING);
    return runner
        .runRequest(
            request, recoveryTarget, unfinished, backup, point -> beginRollback(request, point))
        .getResult();
  }

  /**
   * Aborts the unfinished rollbacks of the scope's task and prefix that overlap its ranges, and
   * returns their number. It reports and removes the record of a finished one.
   */
  public int abortRollbacks(RollbackScope scope) {
    List<RollbackOperation> operations =
        listOperations(
            rollback ->
                rollback.scope().task().equals(scope.task())
                    && rollback.scope().addedPrefixHex().equals(scope.addedPrefixHex())
                    && rollback.scope().ranges().overlaps(scope.ranges()));
    return (int)
        (operations.isEmpty() ? listLostRollbacks(scope.mapRanges(scope.ranges())) : operations)
            .stream().filter(this::abortRollback).count();
  }

  @Override
  public void close() {
    target.close();
    metadata.close();
  }

  private List<RollbackOperation> listOperations(Predicate<PendingRollback> filter) {
    return registry.listRollbacks().stream()
        .filter(filter)
        .map(rollback -> new RollbackOperation(context, rollback))
        .toList();
  }

  private List<RollbackOperation> listLostRollbacks(KeyRanges ranges) {
    // The groups are read first, because a rollback is registered for as long as it has a fence.
    return target.listRollbacks(target.listGroups()).stream()
        .flatMap(group -> group.unfinished().stream())
        .collect(Collectors.toMap(StoredRollback::id, StoredRollback::ranges, KeyRanges::union))
        .entrySet()
        .stream()
        .filter(held -> held.getValue().overlaps(ranges))
        .filter(held -> registry.findRollback(held.getKey()).isEmpty())
        .map(held -> new RollbackOperation(context, held.getKey(), held.getValue()))
        .toList();
  }

  /** Returns false if {@code operation} has committed, or has ended before. */
  private boolean abortRollback(RollbackOperation operation) {
    if (!operation.hasFinished()) {
      return runner.abortOperation(operation);
    }
    operation.acceptLaterWrites();
    runner.commitOperation(operation);
    return false;
  }

  /**
   * Reports and removes the rollbacks in {@code ranges} that a node or a dead command aborted.
   * Throws for any other: this command may repeat it, because a relative time differs in each run.
   */
  private void removeAbortedRollbacks(KeyRanges ranges) {
    for (PendingRollback other : registry.listRollbacks()) {
      if (other.ranges().overlaps(ranges)) {
        if (other.phase() != PendingRollback.Phase.ABORTING) {
          throw other.createConflict();
        }
        var operation = new RollbackOperation(context, other);
        Outcome outcome = runner.runSteps(operation, Intent.COMMIT);
        if (outcome != Outcome.ABORTED) {
          throw operation.createFailure(outcome);
        }
      }
    }
  }

  private RollbackOperation beginRollback(OperationRequest request, RecoveryPoint point) {
    RollbackScope scope = RollbackScope.of(request);
    target.checkWritable();
    removeAbortedRollbacks(scope.mapRanges(point.ranges()));
    checkTarget(scope, point);
    // A stalled backup refuses the rollback here, before any range is read-only.
    waitForUndo(scope, point.ranges(), target.fetchTimestamp());
    var rollback =
        new PendingRollback(
            UUID.randomUUID().toString(),
            scope,
            point.backup().layout().incarnation(),
            point.timestamp(),
            scope.mapRanges(point.ranges()),
            PendingRollback.Phase.STAGING,
            /* staged= */ null,
            /* commitTs= */ 0,
            request.origin());
    registry.addRollback(rollback);
    return new RollbackOperation(context, rollback);
  }

  private PendingRollback.Staged stageRollback(PendingRollback rollback, RecoveryPoint point) {
    var pinnedPoint = new RecoveryPoint(point.backup(), rollback.restoredTs(), point.ranges());
    PendingRollback.Staged staged =
        RETRY_POLICY.callWithRetries(() -> stageDifference(rollback, pinnedPoint));
    waitForUndo(rollback.scope(), rollback.ranges(), staged.undoTs());
    return staged;
  }

  /** Refuses to replace data that cannot be brought back, or with another cluster's. */
  private void checkTarget(RollbackScope scope, RecoveryPoint point) {
    if (scope.addsPrefix()) {
      checkEmpty(scope.mapRanges(point.ranges()));
      return;
    }
    String sourceId = point.backup().checkpoint().task().clusterId();
    LiveHistory history = LiveHistory.read(metadata);
    if (!sourceId.equals(clusterId) && !history.isInherited(point)) {
      throw new InvalidInputException(
          "the backup is of cluster '%s', but --cluster names '%s'".formatted(sourceId, clusterId));
    }
    KeyRanges unprotected = history.findUnprotectedRanges(point.ranges(), Long.MAX_VALUE);
    if (!unprotected.isEmpty()) {
      throw new InvalidInputException(
          "no task backs up ranges %s, so the rollback could not be undone; start a task first"
              .formatted(unprotected));
    }
  }

  private void waitForUndo(RollbackScope scope, KeyRanges ranges, long timestamp) {
    if (!scope.addsPrefix()) {
      new UndoGuard(waiter).waitForBackup(LiveHistory.read(metadata), ranges, timestamp);
    }
  }

  /** The ranges are read-only, so a stalled backup ends the rollback after one timeout. */
  private void waitWithoutRetries(RollbackScope scope, KeyRanges ranges, long timestamp) {
    try {
      waitForUndo(scope, ranges, timestamp);
    } catch (UnavailableException e) {
      throw new TidemarkException(requireNonNull(e.getMessage()), e);
    }
  }

  private void checkEmpty(KeyRanges ranges) {
    Iterator<Map.Entry<Key, ByteString>> pairs = target.scanRanges(ranges);
    if (pairs.hasNext()) {
      throw new InvalidInputException(
          "the target is not empty: ranges %s contain key '%s'"
              .formatted(ranges, pairs.next().getKey()));
    }
  }

  /** Fences only once the backup has been read and proven, which shortens the read-only period. */
  private PendingRollback.Staged stageDifference(PendingRollback rollback, RecoveryPoint point) {
    // Each attempt sends all writes, and the groups confirm their number.
    var _ = WriteLosses.of(metadata).recordRestart(rollback.id());
    Supplier<RollbackTarget.Staging> staging =
        Suppliers.memoize(
            () -> {
              RollbackTarget.Staging fenced = target.fenceRanges(rollback.id(), rollback.ranges());
              listener.onEvent(Event.FENCED, rollback);
              return fenced;
            });
    Supplier<Long> fenceTs =
        Suppliers.memoize(
            () -> {
              var _ = staging.get();
              return target.fetchTimestamp();
            });
    StateDifference.WriteSink sink = (key, value, _) -> staging.get().addWrite(key, value);
    RollbackSummary summary =
        compareByLog(rollback.scope(), point, fenceTs, sink)
            .orElseGet(
                () ->
                    compareState(
                        rollback.scope(),
                        point,
                        () -> {
                          var _ = staging.get();
                          if (rollback.scope().addsPrefix()) {
                            checkEmpty(rollback.ranges());
                          }
                          return new StateDifference(target.scanRanges(rollback.ranges()), sink);
                        }));
    return new PendingRollback.Staged(summary, fenceTs.get(), staging.get().finishStaging());
  }

  /**
   * Returns empty, with nothing passed to {@code sink}, unless the backup of {@code point} has
   * every write since then.
   *
   * @param fenceTs fences the ranges, and returns a time after their last commit
   */
  private Optional<RollbackSummary> compareByLog(
      RollbackScope scope,
      RecoveryPoint point,
      Supplier<Long> fenceTs,
      StateDifference.WriteSink sink) {
    if (scope.addsPrefix()
        || point.backup().isWindowPinned()
        || !LiveHistory.read(metadata).isWrittenByRunningTask(point.backup())) {
      return Optional.empty();
    }
    long startTs = target.fetchTimestamp();
    StateChecksum checksum =
        new BackupReader(point.backup(), resources)
            .computeChecksum(point.timestamp(), point.ranges());
    try (var difference = new LoggedDifference(point, resources)) {
      try {
        difference.catchUp();
        // Another task may protect the ranges, and this one must not stall behind the fence.
        if (difference.getReadTs() < Timestamps.minus(startTs, MAX_HEALTHY_LAG)) {
          return Optional.empty();
        }
        waitWithoutRetries(scope, point.ranges(), fenceTs.get());
        difference.readPeriod();
        if (difference.getReadTs() < fenceTs.get()) {
          waiter.waitForCheckpoint(scope.task(), fenceTs.get());
          difference.readPeriod();
        }
      } catch (DamagedBackupException | KeysetException | UnavailableException e) {
        logger.warn("Comparing all keys, because the log is unreadable: {}", e.getMessage());
        return Optional.empty();
      }
      return difference.getReadTs() < fenceTs.get()
          ? Optional.empty()
          : Optional.of(difference.addWrites(sink, checksum));
    }
  }

  private RollbackSummary compareState(
      RollbackScope scope, RecoveryPoint point, Supplier<StateDifference> factory) {
    Supplier<StateDifference> difference = Suppliers.memoize(factory::get);
    new BackupReader(point.backup(), resources)
        .exportState(
            point.timestamp(),
            point.ranges(),
            change -> {
              Key key = scope.mapKey(change.key());
              Limits.checkKeySize(key.size());
              ByteString value = requireNonNull(change.value());
              Limits.checkRestoredValueSize(value.size(), () -> key);
              difference.get().addPair(key, value);
            });
    return difference.get().finishDifference();
  }
}
