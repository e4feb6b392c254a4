package io.tidemark.coordinator.admin;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Empty;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.CheckCoordinatorResponse;
import io.tidemark.api.proto.FlushNowRequest;
import io.tidemark.api.proto.ListTasksResponse;
import io.tidemark.api.proto.PollCheckpointRequest;
import io.tidemark.api.proto.PollCheckpointResponse;
import io.tidemark.api.proto.TaskNameRequest;
import io.tidemark.api.proto.TaskQueryGrpc;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.status.StatusReader;
import io.tidemark.coordinator.status.TaskLookup;
import io.tidemark.metadata.topology.Member;
import io.tidemark.registry.task.GapRecords;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/** Answers status queries, and waits for checkpoints. */
public final class TaskQueryService extends TaskQueryGrpc.TaskQueryImplBase {
  private static final Duration FLUSH_REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final CoordinatorContext context;
  private final StatusReader statusReader;

  public TaskQueryService(CoordinatorContext context, StatusReader statusReader) {
    this.context = context;
    this.statusReader = statusReader;
  }

  @Override
  public void checkCoordinator(Empty request, StreamObserver<CheckCoordinatorResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () ->
            CheckCoordinatorResponse.newBuilder()
                .setRegistryVersion(context.getRegistry().readState().version())
                .build());
  }

  @Override
  public void resolveTask(TaskNameRequest request, StreamObserver<TaskReference> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          RegistryState registry = context.getRegistry().readState();
          TaskRecord task =
              findWaitingTask(registry, request)
                  .orElseGet(() -> TaskLookup.resolveRequest(registry, request));
          if (request.hasIncarnation()) {
            return TaskLookup.createReference(task).toBuilder().setIsSelected(true).build();
          }
          TaskReference reference = TaskLookup.createTaskReference(registry, task);
          if (reference.getOtherDestinationsCount() > 0 && !request.getSupportsDestinations()) {
            throw new InvalidInputException(
                "task '%s' has several destinations, and this program would wait for only one; use release 0.7.0 or later"
                    .formatted(task.getName()));
          }
          return reference;
        });
  }

  private Optional<TaskRecord> findWaitingTask(RegistryState registry, TaskNameRequest request) {
    return request.hasIncarnation()
        ? context
            .getRegistry()
            .findWaitingTask(registry, new IncarnationId(request.getIncarnation()))
            .filter(task -> task.getName().value().equals(request.getName()))
        : Optional.empty();
  }

  @Override
  public void getTaskStatus(TaskNameRequest request, StreamObserver<TaskStatus> observer) {
    RpcErrors.sendResponse(
        observer, () -> statusReader.readStatus(new TaskName(request.getName())));
  }

  @Override
  public void listTasks(Empty request, StreamObserver<ListTasksResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> ListTasksResponse.newBuilder().addAllTasks(statusReader.listStatuses()).build());
  }

  @Override
  public void pollCheckpoint(
      PollCheckpointRequest request, StreamObserver<PollCheckpointResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          TaskRecord task =
              context
                  .getRegistry()
                  .readState()
                  .findTask(new IncarnationId(request.getTask().getIncarnation()))
                  .orElseThrow(
                      () ->
                          new TidemarkException(
                              "task '%s' has been removed".formatted(request.getTask().getName())));
          long untilTs =
              request.hasUntilTs() ? request.getUntilTs() : context.sourceStore().fetchTimestamp();
          checkOutsideGap(task, untilTs);
          var response = PollCheckpointResponse.newBuilder().setUntilTs(untilTs);
          try {
            flushAndPoll(task, untilTs).findCheckpointTs().ifPresent(response::setCheckpointTs);
          } catch (DamagedBackupException e) {
            // Storage can fail to show an object briefly, so the client retries until its timeout.
            throw task.isLive() ? new UnavailableException(String.valueOf(e.getMessage()), e) : e;
          }
          return response.build();
        });
  }

  /** After an automatic restart, the checkpoint says nothing about a time before the new start. */
  private void checkOutsideGap(TaskRecord task, long untilTs) {
    if (untilTs >= task.spec().startTs()) {
      return;
    }
    new GapRecords(context.metadata())
        .readGap(task.spec())
        .ifPresent(
            gap -> {
              throw new TidemarkException(
                  "task '%s' has lost history: no time after %s and before %s is restorable. Check an earlier time with 'tidemark backup resolve'"
                      .formatted(
                          task.getName(),
                          Timestamps.format(gap.afterTs()),
                          Timestamps.format(task.spec().startTs())));
            });
  }

  private Checkpoint flushAndPoll(TaskRecord task, long untilTs) {
    Predicate<Checkpoint> isReached =
        checkpoint ->
            checkpoint.findCheckpointTs().stream().anyMatch(timestamp -> timestamp >= untilTs);
    TaskStorage storage = context.storages().getStorage(task.spec());
    Checkpoint checkpoint = storage.readCheckpoint();
    if (isReached.test(checkpoint)) {
      return checkpoint;
    }
    if (!task.isLive()) {
      throw new TidemarkException(
          "task '%s' will not reach %s: %s"
              .formatted(
                  task.getName(),
                  Timestamps.format(untilTs),
                  requireNonNullElse(task.failureReason(), "it is being removed")));
    }
    // The base snapshot finds a moved region only in a new report. After it, a flush for a target
    // in the future would only add PUTs.
    if (checkpoint.publication().isEmpty()) {
      requestFlush(task.getIncarnation());
      return CheckpointPoller.pollCheckpoint(storage, stored -> stored.publication().isPresent());
    }
    if (untilTs <= context.sourceStore().fetchTimestamp()) {
      requestFlush(task.getIncarnation());
    }
    return CheckpointPoller.pollCheckpoint(storage, isReached);
  }

  /** Ignores the responses: a node that misses the request flushes at its next tick. */
  private void requestFlush(IncarnationId incarnation) {
    var request = FlushNowRequest.newBuilder().setIncarnation(incarnation.value()).build();
    for (Member node : context.getNodes()) {
      AgentGrpc.newFutureStub(context.channels().getChannel(node.name(), node.address()))
          .withDeadlineAfter(FLUSH_REQUEST_TIMEOUT)
          .flushNow(request);
    }
  }
}
