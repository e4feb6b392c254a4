package io.tidemark.restore.driver;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.catalog.Backup;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.driver.RestoreDecision.Outcome;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.read.VersionHistory;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores backups into one cluster.
 *
 * <p>A restore reserves its ranges, which pins its time and stops them from serving; has the nodes
 * read, prove and sort the backup; balances and fences the empty ranges; loads them; and commits.
 * Its progress is in the cluster's metadata, so any later call with the same request resumes it.
 */
public final class RestoreDriver implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RestoreDriver.class);
  private static final int MAX_ATTEMPTS = 10;
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofBackoff(Duration.ofMillis(500), Duration.ofSeconds(10))
          .withCondition(
              (failure, attemptCount) -> {
                if (!(failure instanceof UnavailableException) || attemptCount >= MAX_ATTEMPTS) {
                  return false;
                }
                logger.warn("Resuming the restore after a failure: {}", failure.getMessage());
                return true;
              });

  private final TargetCluster cluster;
  private final RestoreRegistry registry;
  private final Consumer<TaskSpec> admissionCheck;

  /** Connects to the cluster of {@code config}, and to its store through the store's adapter. */
  public RestoreDriver(ClusterConfig config) {
    this(config, _ -> {});
  }

  /**
   * Before a restore that continues its backup, {@code admissionCheck} throws if the coordinators
   * cannot run the child.
   */
  public RestoreDriver(ClusterConfig config, Consumer<TaskSpec> admissionCheck) {
    this.admissionCheck = admissionCheck;
    if (!(StoreAdapter.loadAdapter(config.source()) instanceof EmbeddedAdapter adapter)) {
      throw new InvalidInputException(
          "cluster '%s' only backs up %s; name the store to restore into with --target=URL"
              .formatted(config.clusterId(), config.source()));
    }
    var metadata = MetadataClient.connect(config);
    var channels = new ChannelPool(config);
    cluster =
        new TargetCluster(
            adapter.openRestoreTarget(config, metadata, channels), metadata, channels);
    registry = new RestoreRegistry(cluster.metadata());
  }

  /**
   * Runs or resumes a restore.
   *
   * @param store the storage of the request's location
   * @throws DamagedBackupException if the backup does not prove the requested time
   * @throws InvalidInputException if the request or the target is unsuitable
   * @throws UnavailableException if failures persisted; the restore can then be resumed or aborted
   */
  @CanIgnoreReturnValue
  public RestoreResult runRestore(
      ObjectStore store, RestoreRequest request, RestoreListener listener) {
    Optional<UnfinishedRestore> resumed = findResumable(store, request);
    resumed.ifPresent(restore -> restore.checkContinuation(request.continuesBackup()));
    if (resumed.filter(UnfinishedRestore::isCommitting).isPresent()) {
      return commitRestore(resumed.get(), listener);
    }
    RecoveryTarget target =
        resumed.map(restore -> restore.pinTarget(request.target())).orElse(request.target());
    Set<String> abortedIds = new HashSet<>();
    UnfinishedRestore loaded =
        RecoveryPoint.readTarget(
            store,
            request.location(),
            target,
            request.ranges(),
            // Only if this command has aborted the resumed restore, for damage, may it begin
            // another.
            point ->
                loadPoint(
                    point,
                    request,
                    resumed.filter(restore -> !abortedIds.contains(restore.reservation().id())),
                    abortedIds::add,
                    listener));
    return commitRestore(loaded, listener);
  }

  private boolean isUnfinished(String restoreId) {
    return registry.listUnfinishedRestores().stream()
        .anyMatch(restore -> restore.reservation().id().equals(restoreId));
  }

  private boolean isCommitRecorded(String restoreId) {
    return registry.listUnfinishedRestores().stream()
        .anyMatch(
            restore -> restore.reservation().id().equals(restoreId) && restore.isCommitting());
  }

  private UnfinishedRestore loadPoint(
      RecoveryPoint point,
      RestoreRequest request,
      Optional<UnfinishedRestore> resumed,
      Consumer<String> abortListener,
      RestoreListener listener) {
    RestoreReservation restore =
        resumed.map(UnfinishedRestore::reservation).orElseGet(() -> planRestore(point, request));
    if (resumed.isEmpty()) {
      registry.addRestore(
          restore,
          RestoreState.createInitial(
              request,
              request.continuesBackup()
                  ? Continuation.planChild(
                      restore.deriveChildId(), point.backup(), request.location())
                  : null));
    }
    registry.checkChildUnregistered(restore);
    RestoreState state;
    try {
      new UnfinishedRestore(restore, registry.readState(restore.id()))
          .findContinuation()
          .ifPresent(child -> child.pinBase(point, restore, cluster.metadata().getClusterId()));
      state =
          retryRead(
              point,
              backup ->
                  new RestoreAttempt(cluster, registry, restore)
                      .loadRemainingRanges(backup, request.location(), listener));
    } catch (UnavailableException e) {
      throw new UnavailableException(
          e.getMessage() + "; run the restore again to resume it, or with --abort to clear it", e);
    } catch (TidemarkException e) {
      if (abortFailedRestore(restore, resumed.isPresent(), e)) {
        abortListener.accept(restore.id());
      }
      throw e;
    }
    return new UnfinishedRestore(restore, state);
  }

  /**
   * Finishes the restore that these arguments describe, if it has loaded all data. It does not
   * access the backup's storage, which may have lost the restored time or be gone.
   */
  public Optional<RestoreResult> finishLoadedRestore(
      String storageUrl,
      TaskName task,
      Optional<IncarnationId> incarnation,
      RecoveryTarget target,
      KeyRanges ranges,
      boolean continuesBackup) {
    return registry.listUnfinishedRestores().stream()
        .filter(UnfinishedRestore::isCommitting)
        .filter(restore -> restore.hasSource(storageUrl, task, incarnation))
        .filter(restore -> restore.hasRanges(ranges) && restore.hasTarget(target, storageUrl))
        .findFirst()
        .map(RestoreDriver::logResumption)
        .map(
            restore -> {
              restore.checkContinuation(continuesBackup);
              return commitRestore(restore, RestoreListener.NONE);
            });
  }

  /** Checks, reads and merges exactly as a new restore would, but changes nothing in the target. */
  public RestoreResult runDryRun(
      ObjectStore store, RestoreRequest request, RestoreListener listener) {
    return RecoveryPoint.readTarget(
        store,
        request.location(),
        request.target(),
        request.ranges(),
        point -> runDryRun(point, request, listener));
  }

  private RestoreResult runDryRun(
      RecoveryPoint point, RestoreRequest request, RestoreListener listener) {
    KeyRanges ranges = planRestore(point, request).ranges();
    return retryRead(
        point,
        backup -> {
          try (var pipeline = new RestorePipeline(cluster, request.location(), listener)) {
            RestorePipeline.SortedInput input =
                pipeline.sortRecords(new RecoveryPoint(backup, point.timestamp(), ranges));
            List<StateChecksum> checksums = new ArrayList<>();
            long storedBytes =
                pipeline.loadRecords(
                    cluster.target().locateRanges(ranges),
                    input,
                    Optional.empty(),
                    loaded -> checksums.addAll(loaded.values()));
            TargetCluster.checkDiskSpace(
                cluster.target().listReplicas(), storedBytes, input.availableDiskBytes());
            return new RestoreResult(
                backup.layout().incarnation(),
                point.timestamp(),
                checksums.stream().reduce(StateChecksum.EMPTY, StateChecksum::plus),
                input.totals());
          }
        });
  }

  /**
   * Erases the unfinished restores of {@code task} that overlap {@code ranges}, and returns their
   * number. If the metadata has none, it erases those that the metadata has lost, of any task. It
   * succeeds without the backup's storage.
   */
  @CanIgnoreReturnValue
  public int abortRestores(TaskName task, Optional<IncarnationId> incarnation, KeyRanges ranges) {
    List<RestoreReservation> restores =
        registry.listUnfinishedRestores().stream()
            .filter(restore -> restore.state().scope().task().equals(task))
            .map(UnfinishedRestore::reservation)
            .filter(restore -> restore.ranges().overlaps(ranges))
            .filter(restore -> incarnation.map(restore.source()::equals).orElse(true))
            .toList();
    return restores.isEmpty()
        ? abortLostRestores(ranges)
        : (int) restores.stream().filter(this::abortRestore).count();
  }

  private int abortLostRestores(KeyRanges ranges) {
    // The groups are read first, because a restore is registered for as long as it holds ranges.
    return (int)
        cluster.listHeldRanges().entrySet().stream()
            .filter(held -> held.getValue().overlaps(ranges) && !isUnfinished(held.getKey()))
            .filter(held -> abortLostRestore(held.getKey(), held.getValue()))
            .count();
  }

  private boolean abortLostRestore(String restoreId, KeyRanges ranges) {
    Outcome outcome =
        cluster
            .createDecision(restoreId)
            .proposeAbort(
                () ->
                    registry.addLostRestore(restoreId, ranges, cluster.target().fetchTimestamp()));
    return reportAbortOutcome(restoreId, outcome);
  }

  /** Returns whether the abort has erased the restore, and throws if it lost to a commit. */
  private boolean reportAbortOutcome(String restoreId, Outcome outcome) {
    if (outcome != Outcome.ABORTED && WriteLosses.of(cluster.metadata()).mayAffect(restoreId)) {
      throw new TidemarkException(
          "restore %s was finished instead, but a forced node removal may have lost a part of its data; restore into empty ranges or another cluster"
              .formatted(restoreId));
    }
    return switch (outcome) {
      case ABORTED -> true;
      case ALREADY_COMMITTED -> {
        logger.warn(
            "Restore {} had begun to serve its data, so it was finished instead", restoreId);
        yield false;
      }
      case COMMITTED ->
          throw new TidemarkException(
              "another command committed restore %s during the abort, so it was finished instead; its ranges have all of its data"
                  .formatted(restoreId));
      case PARTIAL -> throw createPartialFailure(restoreId);
      case UNKNOWN -> throw new IllegalStateException("an abort always has an outcome");
    };
  }

  private static TidemarkException createPartialFailure(String restoreId) {
    return new TidemarkException(
        "some groups have erased restore %s and others have committed it, so its ranges have only part of its data; restore into empty ranges or another cluster"
            .formatted(restoreId));
  }

  @Override
  public void close() {
    cluster.target().close();
    cluster.channels().close();
    cluster.metadata().close();
  }

  private RestoreResult commitRestore(UnfinishedRestore loaded, RestoreListener listener) {
    RestoreReservation restore = loaded.reservation();
    listener.onProgress(Stage.COMMITTING, 0);
    Outcome outcome =
        RETRY_POLICY.callWithRetries(
            () ->
                cluster.commitRestore(
                    restore,
                    startTs -> registerChild(loaded, startTs),
                    () -> isCommitRecorded(restore.id())));
    if (outcome == Outcome.UNKNOWN) {
      throw new TidemarkException(
          "another command has aborted restore %s, or finished it too long ago for the groups to remember; run with --abort, and then again if its ranges are empty"
              .formatted(restore.id()));
    }
    // Read after the commit, because a loss is recorded before its group accepts one.
    boolean mayLackData = RETRY_POLICY.callWithRetries(() -> mayHaveLostData(restore));
    RETRY_POLICY.runWithRetries(
        () -> recordOutcome(loaded, mayLackData ? Outcome.PARTIAL : outcome));
    if (outcome == Outcome.ABORTED) {
      throw new TidemarkException(
          "another command has aborted restore %s, so its ranges have none of its data; run the restore again"
              .formatted(restore.id()));
    }
    if (outcome == Outcome.PARTIAL) {
      throw createPartialFailure(restore.id());
    }
    if (mayLackData) {
      throw new TidemarkException(
          "restore %s is finished, but a forced node removal may have lost a part of its data. Use its ranges only if 'tidemark kv checksum' prints %s for them; otherwise restore into empty ranges or another cluster"
              .formatted(restore.id(), loaded.state().loadedChecksum()));
    }
    return new RestoreResult(
        restore.source(),
        restore.restoredTs(),
        loaded.state().loadedChecksum(),
        loaded.state().totals(),
        loaded.findContinuation().map(Continuation::child));
  }

  private boolean mayHaveLostData(RestoreReservation restore) {
    return WriteLosses.of(cluster.metadata()).mayAffect(restore.id());
  }

  private void registerChild(UnfinishedRestore loaded, long startTs) {
    RestoreReservation restore = loaded.reservation();
    loaded
        .findContinuation()
        .filter(_ -> !mayHaveLostData(restore))
        .map(child -> child.createSpec(restore.ranges(), startTs, cluster.countNodes()))
        .ifPresent(spec -> registry.registerContinuation(restore.id(), spec));
  }

  /** The child begins with the restored state, so it ends unless the ranges have that state. */
  private void recordOutcome(UnfinishedRestore restore, Outcome outcome) {
    boolean lacksState = outcome == Outcome.ABORTED || outcome == Outcome.PARTIAL;
    if (lacksState) {
      restore.findContinuation().ifPresent(RestoreDriver::closeChild);
    }
    registry.finishRestore(restore.reservation().id(), cluster.target().fetchTimestamp());
    if (lacksState) {
      // Until the previous line, a node could register a child that the metadata had lost.
      registry.failChild(restore.reservation());
    }
  }

  private static void closeChild(Continuation continuation) {
    try {
      continuation.closeChild();
    } catch (TidemarkException e) {
      logger.warn(
          "The backup may keep a pin until you run 'tidemark backup close --incarnation {}': {}",
          continuation.child(),
          e.getMessage());
    }
  }

  /** Returns false if a group had committed the restore, which is then finished instead. */
  private boolean abortRestore(RestoreReservation restore) {
    var aborted =
        new UnfinishedRestore(
            restore, registry.updateState(restore.id(), RestoreState::beginAbort));
    if (aborted.isCommitting()) {
      throw new TidemarkException(
          "the restore has loaded all data and may already serve it; replace --abort by %s to finish it, which needs no backup storage"
              .formatted(aborted.formatResumeOptions()));
    }
    Outcome outcome =
        cluster.createDecision(restore.id()).proposeAbort(() -> registry.failChild(restore));
    recordOutcome(aborted, outcome);
    return reportAbortOutcome(restore.id(), outcome);
  }

  /**
   * Leaves the target as it was after a permanent failure, unless that would discard progress. A
   * restore that finds damage discards what this command has loaded, because it cannot complete.
   *
   * @return whether it has erased the restore
   */
  private boolean abortFailedRestore(
      RestoreReservation restore, boolean isResumed, TidemarkException cause) {
    if (Deadlines.isInterrupt(cause)) {
      return false; // An interrupted restore stays resumable.
    }
    try {
      if ((cause instanceof DamagedBackupException && !isResumed)
          || registry.readState(restore.id()).loadedRanges().isEmpty()) {
        return abortRestore(restore);
      }
      logger.warn("The restore keeps its ranges until it is resumed or run with --abort");
    } catch (TidemarkException e) {
      cause.addSuppressed(e);
    }
    return false;
  }

  private static <T> T retryRead(RecoveryPoint point, Function<Backup, T> read) {
    return RETRY_POLICY.callWithRetries(() -> point.backup().readWithCurrentWindow(read));
  }

  private RestoreReservation planRestore(RecoveryPoint point, RestoreRequest request) {
    new VersionHistory(point.backup(), SortResources.forProcess()).checkState(point.timestamp());
    var restore =
        new RestoreReservation(
            UUID.randomUUID().toString(),
            point.ranges(),
            point.backup().layout().incarnation(),
            point.timestamp());
    registry.checkReservable(restore);
    cluster.checkRestorable(restore);
    if (request.continuesBackup()) {
      Continuation.checkBase(point);
      // The child is registered when an abort is no longer possible, so it is checked now.
      TaskSpec child =
          Continuation.planChild(restore.deriveChildId(), point.backup(), request.location())
              .createSpec(
                  restore.ranges(), cluster.target().fetchTimestamp(), cluster.countNodes());
      restore = registry.addChildName(restore, child.name());
      registry.checkContinuation(restore, child);
      admissionCheck.accept(child);
    }
    return restore;
  }

  /**
   * Returns the unfinished restore of the same backup and ranges, which must have the same time.
   */
  private Optional<UnfinishedRestore> findResumable(ObjectStore store, RestoreRequest request) {
    IncarnationId source = request.location().layout().incarnation();
    Optional<UnfinishedRestore> unfinished =
        registry.listUnfinishedRestores().stream()
            .filter(restore -> restore.reservation().source().equals(source))
            .filter(restore -> restore.hasRanges(request.ranges()))
            .findFirst();
    unfinished.ifPresent(restore -> restore.checkLocation(request.location()));
    if (unfinished.isPresent()
        && !unfinished.get().hasTarget(request.target(), request.location().storageUrl())) {
      checkSameTime(
          unfinished.get(),
          RecoveryPoint.resolveTarget(store, request.location(), request.target(), request.ranges())
              .timestamp());
    }
    return unfinished.map(RestoreDriver::logResumption);
  }

  private static void checkSameTime(UnfinishedRestore restore, long requestedTs) {
    long restoredTs = restore.reservation().restoredTs();
    if (restoredTs != requestedTs) {
      throw new InvalidInputException(
          "cannot restore to %s: a restore to %s is in progress in the same ranges; resume it with %s%s"
              .formatted(
                  Timestamps.format(requestedTs),
                  Timestamps.format(restoredTs),
                  restore.formatResumeOptions(),
                  restore.isCommitting() ? "" : ", or erase it with --abort"));
    }
  }

  private static UnfinishedRestore logResumption(UnfinishedRestore restore) {
    logger.warn(
        "Resuming an unfinished restore to {}",
        Timestamps.format(restore.reservation().restoredTs()));
    return restore;
  }
}
