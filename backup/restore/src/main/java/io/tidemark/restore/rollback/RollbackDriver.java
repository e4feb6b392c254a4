package io.tidemark.restore.rollback;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.read.TargetKind;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.storage.StorageUrl;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a backup's state into ranges of a live cluster, as one commit that its tasks capture.
 *
 * <p>A rollback reads and proves the backup, fences its ranges, stages the difference in the store,
 * commits it and lifts the fence. Its progress is in the cluster's metadata, so any later call with
 * the same request resumes it.
 */
public final class RollbackDriver implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RollbackDriver.class);

  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofBackoff(Duration.ofMillis(500), Duration.ofSeconds(5)).withMaxAttempts(5);

  public enum Event {
    /** The ranges have become read-only. */
    FENCED,
    /** All writes are staged, and the rollback can no longer be aborted. */
    COMMITTING,
    /** The writes are visible, and the fence is lifted. */
    FINISHED,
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
  private final UndoGuard undoGuard;
  private final WriteLosses writeLosses;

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
    undoGuard = new UndoGuard(waiter);
    metadata = MetadataClient.connect(config);
    target = adapter.openRollbackTarget(config, metadata);
    registry = new RollbackRegistry(metadata);
    writeLosses = WriteLosses.of(metadata);
  }

  /** Returns what a rollback to {@code point} would write now. It changes nothing. */
  public RollbackSummary previewRollback(RollbackScope scope, RecoveryPoint point) {
    checkTarget(scope, point);
    KeyRanges ranges = scope.mapRanges(point.ranges());
    registry.listRollbacks().stream()
        .filter(rollback -> rollback.ranges().overlaps(ranges))
        .forEach(rollback -> logger.warn("{}", rollback.createConflict().getMessage()));
    if (!scope.addsPrefix()) {
      return compareState(
          scope, point, () -> new StateDifference(target.scanRanges(ranges), (_, _) -> {}));
    }
    RollbackTarget.SpaceCheck spaceCheck = target.beginSpaceCheck(ranges);
    RollbackSummary summary =
        compareState(
            scope,
            point,
            () -> new StateDifference(target.scanRanges(ranges), spaceCheck::addWrite));
    spaceCheck.checkDiskSpace();
    return summary;
  }

  /**
   * Counts the commits from {@code point} to the live task's checkpoint that a rollback undoes only
   * in part. Returns empty if {@code storageUrl} may lack some of them.
   */
  public OptionalLong countCrossingCommits(RecoveryPoint point, StorageUrl storageUrl) {
    return readLiveHistory().countCrossingCommits(point, storageUrl, resources);
  }

  /** Returns the incarnation in which this cluster backs up {@code task} now. */
  public Optional<IncarnationId> findLiveIncarnation(TaskName task) {
    return readLiveHistory().liveTasks().stream()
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
  public PendingRollback runRollback(RollbackRequest request, BackupSource backup) {
    Optional<PendingRollback> unfinished = findUnfinished(request.scope());
    Optional<PendingRollback> resumed = unfinished.filter(rollback -> rollback.hasTarget(request));
    RecoveryTarget pinnedTarget =
        resumed
            .map(rollback -> request.target().pinTimestamp(rollback.restoredTs()))
            .orElse(request.target());
    Set<String> abortedIds = new HashSet<>();
    // Only if this command has aborted the unfinished rollback, for damage, may it begin another.
    Function<RecoveryPoint, PendingRollback> stage =
        point ->
            stagePoint(
                selectRollback(
                    request,
                    point,
                    unfinished.filter(rollback -> !abortedIds.contains(rollback.id()))),
                point,
                abortedIds::add);
    try {
      PendingRollback decided =
          resumed
              .filter(rollback -> rollback.isDecided() && rollback.hasSource(request))
              .map(RollbackDriver::logResumption)
              .orElseGet(() -> backup.readTarget(pinnedTarget, stage));
      if (unfinished.isPresent() && hasUnrecordedEnd(decided)) {
        throw new TidemarkException(
            "groups have ended rollback %s, and the metadata does not record that; run with --abort to end it in the others"
                .formatted(decided.id()));
      }
      RETRY_POLICY.runWithRetries(() -> prepareCommit(decided.id()));
      listener.onEvent(Event.COMMITTING, decided);
      PendingRollback finished = RETRY_POLICY.callWithRetries(() -> commitRollback(decided.id()));
      checkNoWriteLoss(decided.id());
      return finished;
    } catch (UnavailableException e) {
      throw new UnavailableException(
          e.getMessage() + "; the ranges may be read-only until the command is run again", e);
    }
  }

  /** Opens the backup, and reads it as {@link RecoveryPoint#readTarget} does. */
  @FunctionalInterface
  public interface BackupSource {
    PendingRollback readTarget(
        RecoveryTarget target, Function<RecoveryPoint, PendingRollback> read);
  }

  /** Aborts the unfinished rollbacks of the scope's task and prefix that overlap its ranges. */
  public int abortRollbacks(RollbackScope scope) {
    List<PendingRollback> rollbacks =
        registry.listRollbacks().stream()
            .filter(rollback -> rollback.scope().task().equals(scope.task()))
            .filter(rollback -> rollback.scope().addedPrefixHex().equals(scope.addedPrefixHex()))
            .filter(rollback -> rollback.scope().ranges().overlaps(scope.ranges()))
            .toList();
    return rollbacks.isEmpty()
        ? endUnregisteredRollbacks(scope)
        : (int)
            rollbacks.stream()
                .filter(
                    rollback ->
                        abortUnprepared(rollback)
                            || reportAbort(rollback.id(), abortRollback(rollback.id())))
                .count();
  }

  /** Returns {@code isAborted}. Otherwise the rollback was finished, and must be whole. */
  private boolean reportAbort(String id, boolean isAborted) {
    if (!isAborted) {
      checkNoWriteLoss(id);
    }
    return isAborted;
  }

  private void checkNoWriteLoss(String id) {
    if (RETRY_POLICY.callWithRetries(() -> writeLosses.mayAffect(id))) {
      throw new TidemarkException(
          "rollback %s has ended, but a forced node removal may have lost a part of its writes; run it again"
              .formatted(id));
    }
  }

  /**
   * Ends the rollbacks that the store has and the metadata has lost. Nothing else would ever lift
   * their fences. Returns how many it aborted.
   */
  private int endUnregisteredRollbacks(RollbackScope scope) {
    KeyRanges ranges = scope.mapRanges(scope.ranges());
    // The store is read first, because a rollback is registered for as long as it has a fence.
    return (int)
        target.listRollbacks(ranges).stream()
            .filter(stored -> !registry.containsRollback(stored.id()))
            .filter(stored -> reportAbort(stored.id(), abortOrFinishRollback(stored.id())))
            .count();
  }

  /**
   * Aborts a rollback in the store and returns true, unless it has begun to commit there. The
   * metadata has then lost that, so this finishes it, and returns false.
   */
  private boolean abortOrFinishRollback(String id) {
    metadata.getClusterVersion().requireVersion(ProtocolVersion.V2, "a rollback");
    if (target.tryAbortRollback(id)) {
      return true;
    }
    for (var stored : target.listRollbacks(KeyRanges.ALL)) {
      if (stored.id().equals(id) && stored.plan().isPresent()) {
        RollbackTarget.CommitPlan plan = stored.plan().get();
        long commitTs = target.commitRollback(id, plan);
        target.finishRollback(id, plan);
        // Lifts the fences that a late command has set in groups outside the plan.
        var _ = target.tryAbortRollback(id);
        logger.warn(
            "Rollback {} had begun to commit, so it was finished instead. To undo it, roll back to {}",
            id,
            commitTs - 1);
        return false;
      }
    }
    logger.warn("Rollback {} had already finished. 'tidemark backup audit' shows its undo_ts", id);
    return false;
  }

  @Override
  public void close() {
    target.close();
    metadata.close();
  }

  private Optional<PendingRollback> findUnfinished(RollbackScope scope) {
    return registry.listRollbacks().stream()
        .filter(rollback -> rollback.scope().equals(scope))
        .findFirst();
  }

  /**
   * Returns the rollback that writes {@code point}. If another command has ended {@code unfinished}
   * meanwhile, it throws: a new rollback would delete the writes that were committed since.
   */
  private PendingRollback selectRollback(
      RollbackRequest request, RecoveryPoint point, Optional<PendingRollback> unfinished) {
    Optional<PendingRollback> current =
        unfinished
            .map(rollback -> registry.getRollback(rollback.id()))
            .or(() -> findUnfinished(request.scope()));
    if (current.isEmpty()) {
      return registerRollback(request, point);
    }
    if (!current.get().hasPoint(point)) {
      throw current.get().createConflict();
    }
    return logResumption(current.get());
  }

  private static PendingRollback logResumption(PendingRollback rollback) {
    logger.warn("Resuming the rollback to {}", Timestamps.format(rollback.restoredTs()));
    return rollback;
  }

  private PendingRollback stagePoint(
      PendingRollback rollback, RecoveryPoint point, Consumer<String> abortListener) {
    rollback.checkNotAborting();
    if (rollback.isDecided()) {
      return rollback;
    }
    try {
      PendingRollback.Staged staged =
          RETRY_POLICY.callWithRetries(() -> stageDifference(rollback, point));
      waitForUndo(rollback.scope(), rollback.ranges(), staged.undoTs());
      return registry.updateRollback(rollback.id(), stored -> stored.beginCommit(staged));
    } catch (TidemarkException | UncheckedIOException e) {
      // After an outage or an interrupt, the rollback stays resumable.
      if (!(e instanceof UnavailableException) && !Deadlines.isInterrupt(e)) {
        boolean isRegistered = registry.containsRollback(rollback.id());
        if (abortFailedRollback(rollback.id(), isRegistered, e) && isRegistered) {
          abortListener.accept(rollback.id());
        }
      }
      throw e;
    }
  }

  /** Returns false if the abort has failed too. */
  private boolean abortFailedRollback(String id, boolean isRegistered, Exception cause) {
    boolean isAborted;
    try {
      // If a concurrent command has ended it, this one may have fenced a range that moved since.
      isAborted = isRegistered ? abortRollback(id) : abortOrFinishRollback(id);
    } catch (TidemarkException abortFailure) {
      logger.warn("The ranges stay read-only until the command is resumed or run with --abort");
      cause.addSuppressed(abortFailure);
      return false;
    }
    if (!isAborted) {
      throw new TidemarkException(
          "an earlier command has committed rollback %s; its ranges are writable".formatted(id),
          cause);
    }
    return true;
  }

  private PendingRollback registerRollback(RollbackRequest request, RecoveryPoint point) {
    RollbackScope scope = request.scope();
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
            metadata.getClusterVersion().getActiveVersion().isAtLeast(ProtocolVersion.V3)
                ? new PendingRollback.Origin(
                    request.storageUrl(), TargetKind.fromTarget(request.target()))
                : null);
    registry.addRollback(rollback);
    return rollback;
  }

  /** Refuses to replace data that cannot be brought back, or with another cluster's. */
  private void checkTarget(RollbackScope scope, RecoveryPoint point) {
    metadata.getClusterVersion().requireVersion(ProtocolVersion.V2, "a rollback or --add-prefix");
    if (scope.addsPrefix()) {
      checkEmpty(scope.mapRanges(point.ranges()));
      return;
    }
    String sourceId = point.backup().checkpoint().task().clusterId();
    LiveHistory history = readLiveHistory();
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
      undoGuard.waitForBackup(readLiveHistory(), ranges, timestamp);
    }
  }

  private LiveHistory readLiveHistory() {
    return new LiveHistory(TaskRegistry.of(metadata).readState().listLiveTasks());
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
    var _ = writeLosses.recordRestart(rollback.id());
    Supplier<RollbackTarget.Staging> staging =
        Suppliers.memoize(() -> target.fenceRanges(rollback.id(), rollback.ranges()));
    RollbackSummary summary =
        compareState(
            rollback.scope(),
            point,
            () -> {
              StateDifference.WriteSink sink = staging.get()::addWrite;
              listener.onEvent(Event.FENCED, rollback);
              if (rollback.scope().addsPrefix()) {
                checkEmpty(rollback.ranges());
              }
              return new StateDifference(target.scanRanges(rollback.ranges()), sink);
            });
    return new PendingRollback.Staged(
        summary, target.fetchTimestamp(), staging.get().finishStaging());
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

  /** Makes the commit final in the store, unless the task has ended since the rollback began. */
  private void prepareCommit(String id) {
    PendingRollback rollback = registry.getRollback(id);
    if (rollback.phase() != PendingRollback.Phase.COMMITTING) {
      return;
    }
    if (writeLosses.mayAffect(id) && abortUnprepared(rollback)) {
      throw new TidemarkException(
          "a forced node removal may have lost staged writes of rollback %s, so it was aborted; run the command again"
              .formatted(id));
    }
    PendingRollback.Staged staged = rollback.requireStaged();
    KeyRanges unprotected =
        readLiveHistory().findUnprotectedRanges(rollback.ranges(), staged.undoTs());
    if (!rollback.scope().addsPrefix() && !unprotected.isEmpty()) {
      if (abortUnprepared(rollback)) {
        throw new InvalidInputException(
            "no task backs up ranges %s at undo_ts=%d, so the rollback could not be undone, and was aborted; start a task, and run the command again"
                .formatted(unprotected, staged.undoTs()));
      }
      logger.warn("The commit has begun, but no live task backs up {} at its undo_ts", unprotected);
    }
    target.prepareRollback(id, staged.plan());
  }

  /** Aborts a rollback whose commit only the metadata has begun, and returns whether it was one. */
  private boolean abortUnprepared(PendingRollback rollback) {
    if (rollback.phase() != PendingRollback.Phase.COMMITTING
        || !target.tryAbortRollback(rollback.id())) {
      return false;
    }
    listener.onEvent(Event.ABORTED, rollback);
    registry.removeRollback(rollback.id());
    return true;
  }

  private PendingRollback commitRollback(String id) {
    PendingRollback rollback = registry.getRollback(id);
    RollbackTarget.CommitPlan plan = rollback.requireStaged().plan();
    if (rollback.phase() == PendingRollback.Phase.COMMITTING) {
      long commitTs = target.commitRollback(id, plan);
      rollback = registry.updateRollback(id, stored -> stored.beginFinish(commitTs));
    }
    target.finishRollback(id, plan);
    listener.onEvent(Event.FINISHED, rollback);
    registry.removeRollback(id);
    return rollback;
  }

  /** Returns false if the rollback had begun to commit, and was finished instead. */
  private boolean abortRollback(String id) {
    PendingRollback rollback = registry.getRollback(id);
    if (!hasUnrecordedEnd(rollback)) {
      rollback = registry.updateRollback(id, PendingRollback::beginAbort);
    }
    boolean isAborted = abortOrFinishRollback(id);
    if (isAborted) {
      listener.onEvent(Event.ABORTED, rollback);
    }
    registry.removeRollback(id);
    return isAborted;
  }

  /** Returns whether the commit cannot be resumed, because the groups are ahead of the metadata. */
  private boolean hasUnrecordedEnd(PendingRollback rollback) {
    return rollback.phase() == PendingRollback.Phase.COMMITTING
        && target.hasEndedInAnyGroup(rollback.id(), rollback.requireStaged().plan());
  }
}
