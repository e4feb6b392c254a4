package io.tidemark.coordinator.status;

import io.grpc.Deadline;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.coordinator.context.StorageCache;
import io.tidemark.coordinator.status.StatusSample.TaskSample;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;

/**
 * Reads task status from the registry, backup storage and the owner. It answers within a bounded
 * time whichever of them is down, and runs in any coordinator or in a client. Thread-safe.
 */
public final class StatusReader {
  /** Compactors change their records far less often than every coordinator samples the status. */
  private static final Duration MAX_SAMPLED_MAINTENANCE_AGE = Duration.ofSeconds(10);

  /** The start of the restorable window, and the lag of each part of the key space. */
  record Details(Optional<Long> earliestTs, List<KeySpaceSummary.Slice> slices) {}

  /** The registry as just read or, with a {@code failure}, as last cached. */
  private record RegistryView(RegistryState state, Optional<Throwable> failure) {
    RegistryView requireKnownTasks() {
      if (failure.isPresent() && state.tasks().isEmpty()) {
        throw RpcErrors.fromThrowable(failure.get());
      }
      return this;
    }
  }

  private final TaskRegistry registry;
  private final StorageCache storages;
  private final OwnerClient ownerClient;
  private final Duration timeout;
  private final MaintenanceStatusCache currentMaintenance;
  private final MaintenanceStatusCache sampledMaintenance;

  /** Creates a reader that waits for each source for at most {@code timeout}. */
  public StatusReader(
      MetadataClient metadata, ChannelPool channels, StorageCache storages, Duration timeout) {
    this.registry = TaskRegistry.of(metadata);
    this.storages = storages;
    // The call ends first, so that its error, which names the owner, is the one reported.
    this.ownerClient = new OwnerClient(metadata, channels, timeout.multipliedBy(3).dividedBy(4));
    this.timeout = timeout;
    this.currentMaintenance = new MaintenanceStatusCache(storages, Duration.ZERO);
    this.sampledMaintenance = new MaintenanceStatusCache(storages, MAX_SAMPLED_MAINTENANCE_AGE);
  }

  public TaskStatus readStatus(TaskName name) throws InterruptedException {
    RegistryView view = readRegistry().requireKnownTasks();
    TaskRecord task = TaskLookup.resolveName(view.state(), name);
    var destinations = new TaskDestinations(view.state());
    return readSample(
            task.intent() == TaskIntent.REMOVE
                ? destinations.listRegistered(task.spec())
                : destinations.listCurrent(task.spec()),
            view.failure(),
            currentMaintenance)
        .listStatuses()
        .getFirst();
  }

  /** Returns the status of every task, in registration order, and then of each waiting one. */
  public List<TaskStatus> listStatuses() throws InterruptedException {
    RegistryView view = readRegistry().requireKnownTasks();
    Deadline deadline = Deadlines.createDeadline(timeout);
    Future<List<TaskRecord>> waitingTasks =
        startRead(
            () -> view.failure().isEmpty() ? registry.listWaitingTasks(view.state()) : List.of());
    List<TaskStatus> statuses =
        new ArrayList<>(
            readSample(view.state().tasks(), view.failure(), currentMaintenance).listStatuses());
    ReadResult.awaitResult(waitingTasks, deadline, "the metadata servers")
        .findValue()
        .orElse(List.of())
        .forEach(task -> statuses.add(StatusSources.buildWaitingStatus(task, Instant.now())));
    return statuses;
  }

  /**
   * Reads what only the status page shows, for each task of {@code sample} in order. It skips a
   * source that failed in the sample, and leaves empty what takes longer than {@code
   * detailTimeout}.
   */
  List<Details> readDetails(StatusSample sample, Duration detailTimeout)
      throws InterruptedException {
    record PendingReads(Future<Optional<Long>> earliestTs, Future<KeySpaceSummary> keySpace) {}
    Deadline deadline = Deadlines.createDeadline(detailTimeout);
    List<PendingReads> reads =
        sample.tasks().stream()
            .map(
                task ->
                    new PendingReads(
                        startRead(() -> readEarliestTs(task)), startRead(() -> readKeySpace(task))))
            .toList();
    List<Details> details = new ArrayList<>();
    for (PendingReads read : reads) {
      details.add(
          new Details(
              ReadResult.awaitResult(read.earliestTs(), deadline, "backup storage")
                  .findValue()
                  .flatMap(Function.identity()),
              ReadResult.awaitResult(read.keySpace(), deadline, "the owner")
                  .findValue()
                  .map(KeySpaceSummary::getSlicesList)
                  .orElse(List.of())));
    }
    return details;
  }

  private Optional<Long> readEarliestTs(TaskSample sample) {
    return sample.storageFailure().isPresent()
        ? Optional.empty()
        : Optional.of(storages.getStorage(sample.task().spec()).readEarliestTs());
  }

  private KeySpaceSummary readKeySpace(TaskSample sample) {
    return sample.status().hasProgress()
        ? ownerClient.summarizeKeySpace(sample.task())
        : KeySpaceSummary.getDefaultInstance();
  }

  /** Without a ZooKeeper quorum there is no owner either, and the cached tasks serve to say so. */
  private RegistryView readRegistry() throws InterruptedException {
    ReadResult<RegistryState> result =
        ReadResult.awaitResult(
            startRead(registry::readState),
            Deadlines.createDeadline(timeout),
            "the metadata servers");
    return new RegistryView(
        result.findValue().orElseGet(registry::getCachedState), result.findFailure());
  }

  /** Samples every task, in registration order. No failure of a source makes it throw. */
  StatusSample readSample() throws InterruptedException {
    RegistryView view = readRegistry();
    return readSample(view.state().tasks(), view.failure(), sampledMaintenance);
  }

  private StatusSample readSample(
      List<TaskRecord> tasks,
      Optional<Throwable> metadataFailure,
      MaintenanceStatusCache maintenance)
      throws InterruptedException {
    record PendingReads(
        TaskRecord task,
        Future<Checkpoint> checkpoint,
        Future<TaskProgress> progress,
        Future<Optional<String>> damage,
        Future<Optional<Long>> verifiedTs,
        Future<Long> earliestTs,
        Future<Optional<String>> storageWarning) {}
    Instant now = Instant.now();
    Deadline deadline = Deadlines.createDeadline(timeout);
    List<PendingReads> reads =
        tasks.stream()
            .map(
                task ->
                    new PendingReads(
                        task,
                        startRead(() -> storages.getStorage(task.spec()).readCheckpoint()),
                        // Only the metadata servers can name the owner.
                        metadataFailure
                            .<Future<TaskProgress>>map(CompletableFuture::failedFuture)
                            .orElseGet(() -> startRead(() -> ownerClient.getTaskProgress(task))),
                        startRead(() -> maintenance.readDamage(task)),
                        startRead(() -> maintenance.readVerifiedTs(task)),
                        startRead(() -> maintenance.readEarliestTs(task)),
                        startRead(() -> maintenance.readStorageWarning(task))))
            .toList();
    List<TaskSample> samples = new ArrayList<>();
    for (PendingReads read : reads) {
      ReadResult<Checkpoint> checkpoint =
          ReadResult.awaitResult(read.checkpoint(), deadline, "backup storage");
      TaskStatus.Builder status =
          new StatusSources(
                  read.task(),
                  checkpoint,
                  ReadResult.awaitResult(
                      read.progress(), deadline, "the metadata servers or the owner"))
              .buildStatus(now).toBuilder();
      ReadResult.awaitResult(read.damage(), deadline, "backup storage")
          .findValue()
          .flatMap(Function.identity())
          .ifPresent(status::setDamage);
      ReadResult.awaitResult(read.verifiedTs(), deadline, "backup storage")
          .findValue()
          .flatMap(Function.identity())
          .ifPresent(status::setVerifiedTs);
      ReadResult.awaitResult(read.earliestTs(), deadline, "backup storage")
          .findValue()
          .filter(_ -> status.hasCheckpointTs())
          .ifPresent(status::setEarliestTs);
      ReadResult.awaitResult(read.storageWarning(), deadline, "backup storage")
          .findValue()
          .flatMap(Function.identity())
          .ifPresent(status::setStorageWarning);
      samples.add(new TaskSample(read.task(), status.build(), checkpoint.findFailure()));
    }
    return new StatusSample(now, metadataFailure, samples);
  }

  private static <T> Future<T> startRead(Callable<T> read) {
    var future = new FutureTask<>(read);
    Thread.startVirtualThread(future);
    return future;
  }
}
