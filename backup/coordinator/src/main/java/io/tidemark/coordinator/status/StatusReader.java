package io.tidemark.coordinator.status;

import io.grpc.Deadline;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.archive.window.StoredVerification;
import io.tidemark.coordinator.context.StorageCache;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.task.RegistryState;
import io.tidemark.metadata.task.TaskRecord;
import io.tidemark.metadata.task.TaskRegistry;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads task status from the registry, backup storage and the owner. It answers within a bounded
 * time whichever of them is down, and runs in any coordinator or in a client. Thread-safe.
 */
public final class StatusReader {
  /** The start of the restorable window, and the lag of each part of the key space. */
  record Details(Optional<Long> earliestTs, List<KeySpaceSummary.Slice> slices) {}

  private final TaskRegistry registry;
  private final StorageCache storages;
  private final OwnerClient ownerClient;
  private final Duration timeout;

  /** Creates a reader that waits for each source for at most {@code timeout}. */
  public StatusReader(
      MetadataClient metadata, ChannelPool channels, StorageCache storages, Duration timeout) {
    this.registry = TaskRegistry.of(metadata);
    this.storages = storages;
    // The call ends first, so that its error, which names the owner, is the one reported.
    this.ownerClient = new OwnerClient(metadata, channels, timeout.multipliedBy(3).dividedBy(4));
    this.timeout = timeout;
  }

  public TaskStatus readStatus(TaskName name) throws InterruptedException {
    return readStatuses(List.of(TaskLookup.resolveName(readRegistry(), name))).getFirst();
  }

  /** Returns the status of every task, in registration order. */
  public List<TaskStatus> listStatuses() throws InterruptedException {
    return readStatuses(readRegistry().tasks());
  }

  /** Reads what only the status page shows. What cannot be read in time is left empty. */
  Details readDetails(IncarnationId incarnation) throws InterruptedException {
    Supplier<TaskRecord> task = () -> registry.getCachedState().findTask(incarnation).orElseThrow();
    Deadline deadline = Deadlines.createDeadline(timeout);
    Future<Long> earliestTs =
        startRead(() -> storages.getStorage(task.get().spec()).readEarliestTs());
    Future<KeySpaceSummary> keySpace = startRead(() -> ownerClient.summarizeKeySpace(task.get()));
    return new Details(
        ReadResult.awaitResult(earliestTs, deadline, "backup storage").findValue(),
        ReadResult.awaitResult(keySpace, deadline, "the owner")
            .findValue()
            .map(KeySpaceSummary::getSlicesList)
            .orElse(List.of()));
  }

  /** Without a ZooKeeper quorum there is no owner either, and the cached tasks serve to say so. */
  private RegistryState readRegistry() throws InterruptedException {
    ReadResult<RegistryState> result =
        ReadResult.awaitResult(
            startRead(registry::readState),
            Deadlines.createDeadline(timeout),
            "the metadata servers");
    RegistryState state = result.findValue().orElseGet(registry::getCachedState);
    if (result instanceof ReadResult.Failure<RegistryState>(Throwable cause)
        && state.tasks().isEmpty()) {
      throw RpcErrors.fromThrowable(cause);
    }
    return state;
  }

  private List<TaskStatus> readStatuses(List<TaskRecord> tasks) throws InterruptedException {
    record PendingReads(
        TaskRecord task,
        Future<Checkpoint> checkpoint,
        Future<TaskProgress> progress,
        Future<Optional<String>> damage,
        Future<Optional<Long>> verifiedTs) {}
    Instant now = Instant.now();
    Deadline deadline = Deadlines.createDeadline(timeout);
    List<PendingReads> reads =
        tasks.stream()
            .map(
                task ->
                    new PendingReads(
                        task,
                        startRead(() -> storages.getStorage(task.spec()).readCheckpoint()),
                        startRead(() -> ownerClient.getTaskProgress(task)),
                        startRead(() -> readDamage(task)),
                        startRead(() -> readVerifiedTs(task))))
            .toList();
    List<TaskStatus> statuses = new ArrayList<>();
    for (PendingReads read : reads) {
      TaskStatus.Builder status =
          new StatusSources(
                  read.task(),
                  ReadResult.awaitResult(read.checkpoint(), deadline, "backup storage"),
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
      statuses.add(status.build());
    }
    return statuses;
  }

  private Optional<String> readDamage(TaskRecord task) {
    TaskStorage storage = storages.getStorage(task.spec());
    return new DamageReports(storage.store(), storage.getLayout()).describeDamage();
  }

  private Optional<Long> readVerifiedTs(TaskRecord task) {
    TaskStorage storage = storages.getStorage(task.spec());
    return new StoredVerification(storage.store(), storage.getLayout()).readVerifiedTs();
  }

  private static <T> Future<T> startRead(Callable<T> read) {
    var future = new FutureTask<>(read);
    Thread.startVirtualThread(future);
    return future;
  }
}
