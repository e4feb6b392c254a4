package io.tidemark.restore.driver;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.OtherChild;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.operation.OperationRunner;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.VersionHistory;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Restores backups into one cluster.
 *
 * <p>A restore reserves its ranges, which pins its time and stops them from serving; has the nodes
 * read, prove and sort the backup; balances and fences the empty ranges; loads them; and commits.
 * Its progress is in the cluster's metadata, so any later call with the same request resumes it.
 */
public final class RestoreDriver implements AutoCloseable {
  private final TargetCluster cluster;
  private final RestoreRegistry registry;
  private final OperationRunner runner;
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
    registry = new RestoreRegistry(metadata);
    runner = new OperationRunner(metadata);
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
    try {
      return runOrResumeRestore(store, request, listener);
    } catch (Takeover.CheckpointAdvancedException _) {
      return runOrResumeRestore(store, request, listener);
    }
  }

  private RestoreResult runOrResumeRestore(
      ObjectStore store, RestoreRequest request, RestoreListener listener) {
    BackupLocation location = request.location();
    List<UnfinishedRestore> unfinished = registry.listUnfinishedRestores();
    for (UnfinishedRestore restore : unfinished) {
      if (!restore.isCommitting()
          && restore.reservation().source().equals(location.layout().incarnation())
          && restore.toRequest().ranges().equals(request.ranges())) {
        restore.findContinuation().ifPresent(child -> child.checkLocation(location));
        registry.checkChildUnregistered(restore.reservation());
      }
    }
    var context =
        new RestoreOperation.Context(
            cluster,
            registry,
            listener,
            (restore, point) -> loadRanges(restore, point, location, listener));
    return runner
        .runRequest(
            request.toOperationRequest(),
            request.target(),
            unfinished.stream().map(restore -> resumeRestore(context, restore)).toList(),
            (target, read) ->
                RecoveryPoint.readTarget(store, location, target, request.ranges(), read),
            point ->
                new RestoreOperation(context, beginRestore(point, request), /* isResumed= */ false))
        .getResult();
  }

  /**
   * Finishes the restore that {@code request} resumes, if it has loaded all data. It does not
   * access the backup's storage, which may have lost the restored time or be gone.
   */
  public Optional<RestoreResult> finishLoadedRestore(OperationRequest request) {
    return OperationRunner.findResumed(request, listOperations(UnfinishedRestore::isCommitting))
        .map(
            operation -> {
              runner.commitOperation(operation);
              return operation.getResult();
            });
  }

  /** Returns the one of {@code storageUrls} that an unfinished restore of {@code task} reads. */
  public Optional<String> findResumedStorage(TaskName task, List<String> storageUrls) {
    return registry.listUnfinishedRestores().stream()
        .map(restore -> restore.state().scope())
        .filter(scope -> scope.task().equals(task))
        .flatMap(scope -> Stream.ofNullable(scope.storageUrl()))
        .filter(storageUrls::contains)
        .findFirst();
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
    List<RestoreOperation> operations =
        listOperations(
            restore ->
                restore.state().scope().task().equals(task)
                    && restore.reservation().ranges().overlaps(ranges)
                    && incarnation.map(restore.reservation().source()::equals).orElse(true));
    return (int)
        (operations.isEmpty() ? listLostRestores(ranges) : operations)
            .stream().filter(runner::abortOperation).count();
  }

  @Override
  public void close() {
    cluster.target().close();
    cluster.channels().close();
    cluster.metadata().close();
  }

  private List<RestoreOperation> listOperations(Predicate<UnfinishedRestore> filter) {
    return registry.listUnfinishedRestores().stream()
        .filter(filter)
        .map(restore -> resumeRestore(createContextWithoutBackup(), restore))
        .toList();
  }

  private List<RestoreOperation> listLostRestores(KeyRanges ranges) {
    // The groups are read first, because a restore is registered for as long as it holds ranges.
    return cluster.listHeldRanges().entrySet().stream()
        .filter(held -> held.getValue().overlaps(ranges))
        .filter(held -> registry.findRestore(held.getKey()).isEmpty())
        .map(
            held ->
                new RestoreOperation(
                    createContextWithoutBackup(),
                    held.getKey(),
                    held.getValue(),
                    /* isResumed= */ true))
        .toList();
  }

  private static RestoreOperation resumeRestore(
      RestoreOperation.Context context, UnfinishedRestore restore) {
    return new RestoreOperation(context, restore, /* isResumed= */ true);
  }

  private RestoreOperation.Context createContextWithoutBackup() {
    return new RestoreOperation.Context(
        cluster,
        registry,
        RestoreListener.NONE,
        (_, _) -> {
          throw new IllegalStateException("the command has not opened the backup");
        });
  }

  private UnfinishedRestore beginRestore(RecoveryPoint point, RestoreRequest request) {
    RestoreReservation reservation = planRestore(point, request);
    IncarnationId child = reservation.deriveChildId();
    List<OtherChild> others = List.of();
    Takeover takeover = request.takeover();
    if (takeover != null) {
      Parents parents = takeover.findParents(point.backup(), request.location());
      takeover.recordSuccessor(
          parents, point, request.target(), child, cluster.metadata().getClusterId());
      others =
          parents.planOtherChildren(
              child, point.backup(), point.timestamp(), /* isDrained= */ false);
    }
    RestoreState state =
        RestoreState.createInitial(
            request,
            request.continuesBackup()
                ? Continuation.planChild(child, point.backup(), request.location())
                    .withOthers(others)
                : null);
    registry.addRestore(reservation, state);
    return new UnfinishedRestore(reservation, state);
  }

  private void loadRanges(
      UnfinishedRestore restore,
      RecoveryPoint point,
      BackupLocation location,
      RestoreListener listener) {
    RestoreReservation reservation = restore.reservation();
    restore
        .findContinuation()
        .ifPresent(child -> child.pinBase(point, reservation, cluster.metadata().getClusterId()));
    // A resumed restore has created them, and must not depend on their storage.
    if (restore.state().phase() == RestoreState.Phase.READING) {
      restore
          .findContinuation()
          .ifPresent(
              child -> child.createOtherChildren(reservation, cluster.metadata().getClusterId()));
    }
    var _ =
        retryRead(
            point,
            backup ->
                new RestoreAttempt(cluster, registry, reservation)
                    .loadRemainingRanges(backup, location, listener));
  }

  private static <T> T retryRead(RecoveryPoint point, Function<Backup, T> read) {
    return OperationRunner.RETRY_POLICY.callWithRetries(
        () -> point.backup().readWithCurrentWindow(read));
  }

  private RestoreReservation planRestore(RecoveryPoint point, RestoreRequest request) {
    cluster.target().checkWritable();
    for (UnfinishedRestore other : registry.listUnfinishedRestores()) {
      if (other.reservation().ranges().overlaps(point.ranges())) {
        throw other.createConflict();
      }
    }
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
      var continuation =
          Continuation.planChild(restore.deriveChildId(), point.backup(), request.location());
      TaskSpec child =
          continuation.createSpec(
              restore.ranges(), cluster.target().fetchTimestamp(), cluster.countNodes());
      restore = restore.withChildName(child.name());
      registry.checkContinuation(restore, List.of(child));
      admissionCheck.accept(child);
      continuation.checkStorage(point.backup().store());
      Takeover takeover = request.takeover();
      if (takeover != null) {
        Parents parents = takeover.findParents(point.backup(), request.location());
        takeover.checkParents(
            parents,
            point.backup().checkpoint().task(),
            child.incarnation(),
            cluster.metadata().getClusterId());
        if (!parents.storages().otherParents().isEmpty()) {
          cluster
              .metadata()
              .getClusterVersion()
              .requireVersion(ProtocolVersion.V4, "a task with several destinations");
          registry.checkContinuation(restore, parents.storages().createSpecs(child));
        }
      }
    }
    return restore;
  }
}
