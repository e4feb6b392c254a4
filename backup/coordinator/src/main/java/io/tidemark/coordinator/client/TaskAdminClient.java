package io.tidemark.coordinator.client;

import static io.tidemark.runtime.concurrent.Deadlines.createDeadline;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.Deadline;
import io.grpc.Status;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AddDestinationRequest;
import io.tidemark.api.proto.ChangeTaskRequest;
import io.tidemark.api.proto.ChangeTaskRequest.Action;
import io.tidemark.api.proto.ChangeTaskResponse;
import io.tidemark.api.proto.CheckCoordinatorResponse;
import io.tidemark.api.proto.PollCheckpointRequest;
import io.tidemark.api.proto.PollCheckpointResponse;
import io.tidemark.api.proto.StartTaskRequest;
import io.tidemark.api.proto.TaskAdminGrpc;
import io.tidemark.api.proto.TaskNameRequest;
import io.tidemark.api.proto.TaskQueryGrpc;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.api.proto.UpdateTaskRequest;
import io.tidemark.api.proto.UpdateTaskResponse;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.keys.KeyCheckValues;
import io.tidemark.coordinator.context.StorageCache;
import io.tidemark.coordinator.status.StatusReader;
import io.tidemark.coordinator.status.TaskSummary;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.AddressList;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Manages the backup tasks of a cluster. Thread-safe.
 *
 * <p>A method that takes a timeout retries through owner changes and outages. A normal return is
 * the acknowledgement. {@link InvalidInputException} means that nothing was changed; after {@link
 * UnavailableException} the command may still take effect. A command resolves its task name once,
 * so a retry never affects a later task of the same name.
 */
public final class TaskAdminClient implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(8);

  /** Long enough for the storage probe to exhaust its own retries and report why. */
  private static final Duration START_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration DIRECT_READ_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterConfig config;
  private final ChannelPool channels;
  private final CoordinatorSelector coordinators;
  private final @Nullable S3Settings s3Settings;

  private TaskAdminClient(ClusterConfig config, @Nullable S3Settings s3Settings) {
    this.config = config;
    this.s3Settings = s3Settings;
    this.channels = new ChannelPool(config);
    this.coordinators = new CoordinatorSelector(AddressList.ofCoordinators(config), channels);
  }

  /** Returns a client, which connects on first use. */
  public static TaskAdminClient connect(ClusterConfig config) {
    return connect(config, null);
  }

  /**
   * Returns a client that uses {@code s3Settings}, if not null, instead of the process's AWS
   * configuration. It reads storage only to report status while no coordinator answers.
   */
  public static TaskAdminClient connect(ClusterConfig config, @Nullable S3Settings s3Settings) {
    return new TaskAdminClient(config, s3Settings);
  }

  /**
   * Registers a new incarnation for each destination. Nothing is restorable until its base snapshot
   * completes.
   */
  @CanIgnoreReturnValue
  public TaskReference startTask(TaskOptions options, Duration timeout) {
    StartTaskRequest.Builder request = options.toRequest(IncarnationId.generate()).toBuilder();
    Deadline deadline = createDeadline(timeout);
    CheckCoordinatorResponse observed = checkCoordinator(deadline);
    if (observed.hasRegistryVersion()) {
      request.setObservedRegistryVersion(observed.getRegistryVersion());
    }
    TaskReference task =
        retryUntil(
            deadline,
            () -> createAdminStub(deadline, START_ATTEMPT_TIMEOUT).startTask(request.build()));
    if (task.getOtherDestinationsCount() < request.getOtherDestinationsCount()) {
      throw new TidemarkException(
          "task '%s' runs with only %d of its destinations, which happens with a coordinator of release 0.6.0; finish the upgrade, and then run 'tidemark task update --add-storage'"
              .formatted(task.getName(), task.getOtherDestinationsCount() + 1));
    }
    return task;
  }

  private CheckCoordinatorResponse checkCoordinator(Deadline deadline) {
    return retryUntil(
        deadline,
        () -> coordinators.queryAny(stub -> stub.checkCoordinator(Empty.getDefaultInstance())));
  }

  /**
   * Adds a destination, which takes its own base snapshot. The other destinations list it once the
   * owner or {@link #updateTask} has written their checkpoints.
   */
  @CanIgnoreReturnValue
  public TaskReference addDestination(TaskName name, String storageUrl, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    var request =
        AddDestinationRequest.newBuilder()
            .setDestination(TaskOptions.createDestination(storageUrl))
            .setObservedRegistryVersion(checkCoordinator(deadline).getRegistryVersion())
            .setTask(resolveTask(name, deadline))
            .build();
    return retryUntil(
        deadline, () -> createAdminStub(deadline, START_ATTEMPT_TIMEOUT).addDestination(request));
  }

  /** As {@link #removeTask}, for one destination of a task that has another. */
  @CanIgnoreReturnValue
  public ChangeTaskResponse removeDestination(TaskName name, String storageUrl, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    List<TaskReference> destinations =
        DestinationCalls.forAll(resolveTask(name, deadline)).destinations();
    // An unfinished removal comes first, so that a repeated command never removes its replacement.
    TaskReference removed =
        destinations.stream()
            .filter(destination -> destination.getStorageUrl().equals(storageUrl))
            .max(Comparator.comparing(TaskReference::getIsRemoving))
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "task '%s' has no destination %s; it has %s"
                            .formatted(
                                name,
                                storageUrl,
                                String.join(
                                    ", ",
                                    Lists.transform(destinations, TaskReference::getStorageUrl)))));
    try {
      return sendRemoval(
          removed.toBuilder().clearOtherDestinations().setIsSelected(true).build(),
          Action.REMOVE_STORAGE,
          deadline);
    } catch (UnavailableException e) {
      throw new UnavailableException(
          "destination %s: %s. If that storage is permanently gone, run 'tidemark task remove %s --incarnation %s --force'"
              .formatted(storageUrl, e.getMessage(), name, removed.getIncarnation()),
          e);
    }
  }

  /**
   * Throws {@link InvalidInputException} if the registry or the heap budget would refuse the task,
   * or if the servers have another primary key than this process. It changes nothing.
   */
  public void checkAdmission(TaskOptions options, Duration timeout) {
    StartTaskRequest request = addKeyCheckValue(options.toRequest(IncarnationId.generate()));
    Deadline deadline = createDeadline(timeout);
    var _ =
        retryUntil(
            deadline,
            () -> createAdminStub(deadline, START_ATTEMPT_TIMEOUT).checkAdmission(request));
  }

  private static StartTaskRequest addKeyCheckValue(StartTaskRequest request) {
    if (!request.hasEncryptionKeysetPath()) {
      return request;
    }
    Keyset keyset =
        Encryption.load(Path.of(request.getEncryptionKeysetPath())).findKeyset().orElseThrow();
    byte[] checkValue =
        KeyCheckValues.createCheckValue(keyset, new IncarnationId(request.getIncarnation()));
    return request.toBuilder().setKeyCheckValue(ByteString.copyFrom(checkValue)).build();
  }

  /**
   * Throws {@link InvalidInputException}, which names the times, if {@code retention} would expire
   * restorable times of the task that its current retention keeps. It changes nothing.
   */
  public void checkRetention(TaskName name, Duration retention, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    var _ =
        DestinationCalls.forLive(resolveTask(name, deadline))
            .callAll(task -> checkRetention(task, retention, deadline));
  }

  private Empty checkRetention(TaskReference task, Duration retention, Deadline deadline) {
    var request =
        UpdateTaskRequest.newBuilder()
            .setTask(task)
            .setRetentionMillis(retention.toMillis())
            .build();
    try {
      return retryUntil(
          deadline, () -> createAdminStub(deadline, ATTEMPT_TIMEOUT).checkRetention(request));
    } catch (TidemarkException e) {
      if (Status.fromThrowable(e).getCode() != Status.Code.UNIMPLEMENTED) {
        throw e;
      }
      throw new InvalidInputException(
          "a coordinator of release 0.6.0 cannot tell which times this retention would expire; finish the upgrade, or see 'tidemark backup describe' and add --yes",
          e);
    }
  }

  /** Changes the settings that are present, in the same incarnation and without a new snapshot. */
  @CanIgnoreReturnValue
  public UpdateTaskResponse updateTask(
      TaskName name,
      Optional<Duration> retention,
      Optional<Duration> flushInterval,
      Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    var request = UpdateTaskRequest.newBuilder();
    retention.map(Duration::toMillis).ifPresent(request::setRetentionMillis);
    flushInterval.map(Duration::toMillis).ifPresent(request::setFlushIntervalMillis);
    UpdateTaskRequest settings = request.build();
    return DestinationCalls.forLive(resolveTask(name, deadline))
        .callAll(
            task ->
                retryUntil(
                    deadline,
                    () ->
                        createAdminStub(deadline, ATTEMPT_TIMEOUT)
                            .updateTask(settings.toBuilder().setTask(task).build())))
        .getFirst();
  }

  /** Stops publishing and uploading. The store retains the task's backlog. */
  @CanIgnoreReturnValue
  public ChangeTaskResponse pauseTask(TaskName name, Duration timeout) {
    return changeTask(name, Action.PAUSE, timeout);
  }

  @CanIgnoreReturnValue
  public ChangeTaskResponse resumeTask(TaskName name, Duration timeout) {
    return changeTask(name, Action.RESUME, timeout);
  }

  /** Ends the incarnation, which publishes nothing afterward. Its backup stays restorable. */
  @CanIgnoreReturnValue
  public ChangeTaskResponse removeTask(TaskName name, Duration timeout) {
    return removeTask(name, Optional.empty(), timeout);
  }

  /**
   * As {@link #removeTask(TaskName, Duration)}.
   *
   * @param incarnation required if the name also has an unfinished removal
   */
  @CanIgnoreReturnValue
  public ChangeTaskResponse removeTask(
      TaskName name, Optional<IncarnationId> incarnation, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    return sendRemoval(resolveRemoval(name, incarnation, deadline), Action.REMOVE, deadline);
  }

  /**
   * As {@link #removeTask}, for a task whose storage may be permanently gone. If storage has not
   * recorded the removal within {@code timeout}, this method deletes the registration and still
   * throws, because a publish that is in flight may land.
   */
  @CanIgnoreReturnValue
  public ChangeTaskResponse forceRemoveTask(
      TaskName name, Optional<IncarnationId> incarnation, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    TaskReference task = resolveRemoval(name, incarnation, deadline);
    try {
      return sendRemoval(task, Action.REMOVE, deadline);
    } catch (UnavailableException _) {
      return sendRemoval(task, Action.FORCE_REMOVE, createDeadline(ATTEMPT_TIMEOUT));
    }
  }

  public TaskStatus getTaskStatus(TaskName name) {
    return queryStatus(
        stub -> stub.getTaskStatus(createNameRequest(name)), reader -> reader.readStatus(name));
  }

  /** Returns the status of every task, including failed tasks and unfinished removals. */
  public List<TaskStatus> listTasks() {
    return queryStatus(
        stub -> stub.listTasks(Empty.getDefaultInstance()).getTasksList(),
        StatusReader::listStatuses);
  }

  /**
   * Requests a flush, and waits until the stored checkpoint of every destination reaches {@code
   * untilTs}.
   *
   * @param untilTs empty for the cluster's current time
   * @return the lowest stored checkpoint
   */
  @CanIgnoreReturnValue
  public long waitForCheckpoint(TaskName name, OptionalLong untilTs, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    return Collections.min(
        DestinationCalls.forCurrent(resolveTask(name, deadline))
            .callAll(task -> waitForDestination(task, untilTs, deadline)));
  }

  /** As {@link #waitForCheckpoint}, until the first destination reaches {@code untilTs}. */
  public PollResult waitForAnyCheckpoint(TaskName name, OptionalLong untilTs, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    return DestinationCalls.forCurrent(resolveTask(name, deadline))
        .callAny(
            task ->
                new PollResult(task.getStorageUrl(), waitForDestination(task, untilTs, deadline)));
  }

  /** The destination that has reached a time, and its stored checkpoint. */
  public record PollResult(String storageUrl, long checkpointTs) {}

  private long waitForDestination(TaskReference task, OptionalLong untilTs, Deadline deadline) {
    var name = new TaskName(task.getName());
    var request = PollCheckpointRequest.newBuilder().setTask(task);
    untilTs.ifPresent(request::setUntilTs);
    try {
      return pollCheckpoint(name, request, deadline);
    } catch (UnavailableException e) {
      throw new UnavailableException(e.getMessage() + describeFirstBlocker(task), e);
    }
  }

  /**
   * Returns a clause for an error message, or an empty string if no coordinator knows a blocker.
   */
  private String describeFirstBlocker(TaskReference task) {
    try {
      TaskStatus status =
          coordinators.queryAny(
              stub -> stub.getTaskStatus(createNameRequest(new TaskName(task.getName()))));
      return TaskSummary.listDestinations(status).stream()
          .filter(own -> own.getIncarnation().equals(task.getIncarnation()))
          .flatMap(own -> own.getBlockersList().stream())
          .findFirst()
          .map(
              blocker ->
                  "; it is blocked by %s: %s"
                      .formatted(
                          Ascii.toLowerCase(blocker.getReason().name()), blocker.getDetail()))
          .orElse("");
    } catch (TidemarkException _) {
      return "";
    }
  }

  private long pollCheckpoint(
      TaskName name, PollCheckpointRequest.Builder request, Deadline deadline) {
    return retryUntil(
        deadline,
        () -> {
          PollCheckpointResponse response =
              TaskQueryGrpc.newBlockingStub(coordinators.selectCoordinator())
                  .withDeadline(deadline.minimum(createDeadline(ATTEMPT_TIMEOUT)))
                  .pollCheckpoint(request.build());
          request.setUntilTs(response.getUntilTs());
          if (!response.hasCheckpointTs() || response.getCheckpointTs() < response.getUntilTs()) {
            throw new UnavailableException(
                "task '%s' has not reached %s; its checkpoint is %s"
                    .formatted(
                        name,
                        Timestamps.format(response.getUntilTs()),
                        response.hasCheckpointTs()
                            ? Timestamps.format(response.getCheckpointTs())
                            : "not published yet"));
          }
          return response.getCheckpointTs();
        });
  }

  @Override
  public void close() {
    channels.close();
  }

  private ChangeTaskResponse changeTask(TaskName name, Action action, Duration timeout) {
    Deadline deadline = createDeadline(timeout);
    return changeTask(DestinationCalls.forLive(resolveTask(name, deadline)), action, deadline);
  }

  /** Returns the first destination's reference, with the lowest checkpoint if each has one. */
  private ChangeTaskResponse changeTask(DestinationCalls calls, Action action, Deadline deadline) {
    List<ChangeTaskResponse> responses = calls.callAll(task -> changeTask(task, action, deadline));
    return Collections.min(responses, Comparator.comparingLong(ChangeTaskResponse::getCheckpointTs))
        .toBuilder()
        .setTask(responses.getFirst().getTask())
        .build();
  }

  private ChangeTaskResponse changeTask(TaskReference task, Action action, Deadline deadline) {
    var request = ChangeTaskRequest.newBuilder().setTask(task).setAction(action).build();
    return retryUntil(
        deadline, () -> createAdminStub(deadline, ATTEMPT_TIMEOUT).changeTask(request));
  }

  /**
   * Repeats a removal that another command has overtaken. Only a caller that still waits does so,
   * so a request that arrives after its timeout stays refused.
   */
  private ChangeTaskResponse sendRemoval(TaskReference task, Action action, Deadline deadline) {
    try {
      return changeTask(DestinationCalls.forAll(task), action, deadline);
    } catch (InvalidInputException e) {
      var name = new TaskName(task.getName());
      TaskReference current =
          task.getIsSelected()
              ? resolveRemoval(
                  name, Optional.of(new IncarnationId(task.getIncarnation())), deadline)
              : resolveTask(name, deadline);
      Map<String, Long> boundVersions = listIntentVersions(task);
      Map<String, Long> currentVersions = listIntentVersions(current);
      if (currentVersions.equals(boundVersions)
          || Collections.disjoint(currentVersions.keySet(), boundVersions.keySet())) {
        throw e;
      }
      return sendRemoval(current, action, deadline);
    }
  }

  private static Map<String, Long> listIntentVersions(TaskReference task) {
    return DestinationCalls.forAll(task).destinations().stream()
        .collect(Collectors.toMap(TaskReference::getIncarnation, TaskReference::getIntentVersion));
  }

  private TaskReference resolveRemoval(
      TaskName name, Optional<IncarnationId> incarnation, Deadline deadline) {
    TaskNameRequest.Builder request =
        createNameRequest(name).toBuilder().setRequiresSingleMatch(true);
    incarnation.map(IncarnationId::value).ifPresent(request::setIncarnation);
    return resolveTask(request.build(), deadline);
  }

  private TaskReference resolveTask(TaskName name, Deadline deadline) {
    return resolveTask(createNameRequest(name), deadline);
  }

  private TaskReference resolveTask(TaskNameRequest request, Deadline deadline) {
    return retryUntil(deadline, () -> coordinators.queryAny(stub -> stub.resolveTask(request)));
  }

  private TaskAdminGrpc.TaskAdminBlockingStub createAdminStub(
      Deadline deadline, Duration attemptTimeout) {
    return TaskAdminGrpc.newBlockingStub(coordinators.selectCoordinator())
        .withDeadline(deadline.minimum(createDeadline(attemptTimeout)));
  }

  /** Asks the coordinators or, if none answers, reads the registry and storage directly. */
  private <T> T queryStatus(
      Function<TaskQueryGrpc.TaskQueryBlockingStub, T> query, DirectRead<T> directRead) {
    try {
      return coordinators.queryAny(query);
    } catch (UnavailableException unavailable) {
      try (var metadata = MetadataClient.connect(config);
          var storages = new StorageCache(url -> ObjectStores.open(url, s3Settings))) {
        return directRead.readStatus(
            new StatusReader(metadata, channels, storages, DIRECT_READ_TIMEOUT));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw unavailable;
      } catch (TidemarkException e) {
        // Only the first failure shows a cause such as a refused certificate.
        throw e instanceof InvalidInputException
            ? e
            : new UnavailableException(unavailable.getMessage() + "; " + e.getMessage(), e);
      }
    }
  }

  private interface DirectRead<T> {
    T readStatus(StatusReader reader) throws InterruptedException;
  }

  private static <T> T retryUntil(Deadline deadline, Supplier<T> rpc) {
    // The attempt that the deadline cuts short says less about the cause than the one before it.
    var lastFailure = new AtomicReference<Throwable>();
    RetryPolicy policy =
        RetryPolicy.ofFixedDelay(RETRY_DELAY)
            .withCondition(
                (failure, _) -> {
                  if (!(failure instanceof UnavailableException) || deadline.isExpired()) {
                    return false;
                  }
                  lastFailure.set(failure);
                  return true;
                });
    try {
      return policy.callWithRetries(() -> RpcErrors.call(rpc));
    } catch (UnavailableException e) {
      throw new UnavailableException(
          "timed out: " + requireNonNullElse(lastFailure.get(), e).getMessage(), e);
    }
  }

  private static TaskNameRequest createNameRequest(TaskName name) {
    return TaskNameRequest.newBuilder().setName(name.value()).setSupportsDestinations(true).build();
  }
}
