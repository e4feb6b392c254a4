package io.tidemark.coordinator.admin;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AddDestinationRequest;
import io.tidemark.api.proto.ChangeTaskRequest;
import io.tidemark.api.proto.ChangeTaskResponse;
import io.tidemark.api.proto.StartTaskRequest;
import io.tidemark.api.proto.TaskAdminGrpc;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.api.proto.UpdateTaskRequest;
import io.tidemark.api.proto.UpdateTaskResponse;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.FinalCheckpoint;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.LifecycleCheck;
import io.tidemark.coordinator.heap.HeapMonitor;
import io.tidemark.coordinator.statemachine.TaskLifecycles;
import io.tidemark.coordinator.status.TaskLookup;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts, updates, pauses, resumes and removes tasks. */
public final class TaskAdminService extends TaskAdminGrpc.TaskAdminImplBase {
  private final CoordinatorContext context;
  private final TaskStarter starter;

  public TaskAdminService(CoordinatorContext context, HeapMonitor heapMonitor) {
    this.context = context;
    starter = new TaskStarter(context, heapMonitor);
  }

  @Override
  public void startTask(StartTaskRequest request, StreamObserver<TaskReference> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          List<String> warnings = new ArrayList<>();
          var audit = new CommandAudit("task start", request.getName(), request.getIncarnation());
          return acknowledgeStart(
              audit, audit.runRequest(() -> starter.startTask(request, warnings::add)), warnings);
        });
  }

  @Override
  public void addDestination(
      AddDestinationRequest request, StreamObserver<TaskReference> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          List<String> warnings = new ArrayList<>();
          var audit =
              new CommandAudit(
                  "task update",
                  request.getTask().getName(),
                  request.getDestination().getIncarnation());
          return acknowledgeStart(
              audit,
              audit.runRequest(() -> starter.addDestination(request, warnings::add)),
              warnings);
        });
  }

  private TaskReference acknowledgeStart(
      CommandAudit audit, List<TaskRecord> started, List<String> warnings) {
    for (TaskRecord task : started) {
      audit.recordAcknowledgement(
          context.storages().getStorage(task.spec()),
          "started at " + Timestamps.format(task.spec().startTs()));
    }
    List<TaskReference> references = Lists.transform(started, TaskLookup::createReference);
    TaskReference.Builder reference =
        references.getFirst().toBuilder().addAllOtherDestinations(Iterables.skip(references, 1));
    if (!warnings.isEmpty()) {
      reference.setStorageWarning(String.join("; ", warnings));
    }
    return reference.build();
  }

  @Override
  public void changeTask(ChangeTaskRequest request, StreamObserver<ChangeTaskResponse> observer) {
    RpcErrors.sendResponse(observer, () -> applyChange(request));
  }

  @Override
  public void checkAdmission(StartTaskRequest request, StreamObserver<Empty> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          starter.checkAdmission(request);
          return Empty.getDefaultInstance();
        });
  }

  @Override
  public void updateTask(UpdateTaskRequest request, StreamObserver<UpdateTaskResponse> observer) {
    RpcErrors.sendResponse(observer, () -> new TaskUpdater(context).updateTask(request));
  }

  @Override
  public void checkRetention(UpdateTaskRequest request, StreamObserver<Empty> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          new TaskUpdater(context).checkRetention(request);
          return Empty.getDefaultInstance();
        });
  }

  private ChangeTaskResponse applyChange(ChangeTaskRequest request) {
    String command = "task " + request.getAction().name().toLowerCase(Locale.ROOT);
    var audit =
        new CommandAudit(command, request.getTask().getName(), request.getTask().getIncarnation());
    var response = ChangeTaskResponse.newBuilder().setTask(request.getTask());
    Optional<TaskRecord> task = audit.runRequest(() -> recordIntent(request));
    if (task.isPresent()) {
      Lifecycle intended = TaskLifecycles.getIntendedLifecycle(task.get());
      Checkpoint checkpoint = awaitLifecycle(task.get(), intended);
      if (checkpoint.getState() != intended.state()) {
        throw new InvalidInputException(
            "task '%s' is %s, by a command with intent version %d that supersedes this one with version %d; check its status and repeat the command"
                .formatted(
                    task.get().getName(),
                    checkpoint.getState(),
                    checkpoint.lifecycle().intentVersion(),
                    intended.intentVersion()));
      }
      checkpoint.findCheckpointTs().ifPresent(response::setCheckpointTs);
      audit.recordAcknowledgement(
          context.storages().getStorage(task.get().spec()),
          checkpoint.getState()
              + (response.hasCheckpointTs()
                  ? " at checkpoint " + Timestamps.format(response.getCheckpointTs())
                  : " before the first checkpoint"));
      if (intended.state() == CheckpointState.REMOVED) {
        // A record that outlived the acknowledgement would make the name ambiguous.
        context.getRegistry().finishRemoval(task.get().getIncarnation());
      }
    } else {
      readRemovedCheckpoint(request.getTask())
          .findCheckpointTs()
          .ifPresent(response::setCheckpointTs);
    }
    return response.build();
  }

  /**
   * Returns the checkpoint of an unregistered incarnation, or throws unless it records the removal.
   * A forced removal deletes the registration whatever storage holds.
   */
  private Checkpoint readRemovedCheckpoint(TaskReference task) {
    var layout =
        new BackupLayout(new TaskName(task.getName()), new IncarnationId(task.getIncarnation()));
    Checkpoint checkpoint;
    try {
      ObjectStore store = context.storages().getStore(task.getStorageUrl());
      checkpoint = new CheckpointStore(store, layout).readCheckpoint();
      if (checkpoint.getState() == CheckpointState.REMOVED) {
        new LifecycleCheck(context)
            .confirmLifecycle(task.getStorageUrl(), layout, checkpoint.lifecycle());
        new FinalCheckpoint(store, layout).createCopy(checkpoint);
      }
    } catch (UnavailableException e) {
      throw new UnavailableException(describeUnconfirmedRemoval(task, e.getMessage()), e);
    } catch (TidemarkException e) {
      throw new TidemarkException(describeUnconfirmedRemoval(task, e.getMessage()), e);
    }
    if (checkpoint.getState() != CheckpointState.REMOVED) {
      throw new TidemarkException(
          describeUnconfirmedRemoval(task, "the checkpoint object is " + checkpoint.getState()));
    }
    return checkpoint;
  }

  private static String describeUnconfirmedRemoval(TaskReference task, @Nullable String cause) {
    return "the registration of task '%s' is deleted, but storage has not confirmed the removal, so a publish of incarnation %s may still land: %s"
        .formatted(task.getName(), task.getIncarnation(), cause);
  }

  /** Returns the updated record, or empty if the incarnation is no longer registered. */
  private Optional<TaskRecord> recordIntent(ChangeTaskRequest request) {
    TaskIntent intent =
        switch (request.getAction()) {
          case PAUSE -> TaskIntent.PAUSE;
          case RESUME -> TaskIntent.RUN;
          case REMOVE, FORCE_REMOVE, REMOVE_STORAGE -> TaskIntent.REMOVE;
          case ACTION_UNSPECIFIED, UNRECOGNIZED ->
              throw new InvalidInputException("unknown action: " + request.getActionValue());
        };
    var incarnation = new IncarnationId(request.getTask().getIncarnation());
    if (intent == TaskIntent.REMOVE) {
      context.getRegistry().removeWaitingTask(incarnation);
    }
    List<TaskDestinations.Target> targets = TaskLookup.listTargets(request.getTask());
    RegistryState registry =
        context
            .getRegistry()
            .updateDestinations(
                destinations ->
                    request.getAction() == ChangeTaskRequest.Action.REMOVE_STORAGE
                        ? destinations.removeDestination(targets.getFirst())
                        : destinations.setIntent(
                            targets, intent, !request.getTask().getIsSelected()));
    if (request.getAction() == ChangeTaskRequest.Action.FORCE_REMOVE) {
      registry = context.getRegistry().finishRemoval(incarnation);
    }
    return registry.findTask(incarnation);
  }

  /** Returns a stored checkpoint that reflects {@code intended} or a later command. */
  private Checkpoint awaitLifecycle(TaskRecord task, Lifecycle intended) {
    Predicate<Checkpoint> reflectsIntent =
        checkpoint -> checkpoint.lifecycle().satisfiesRequest(intended);
    String problem;
    try {
      Checkpoint checkpoint =
          CheckpointPoller.pollCheckpoint(
              context.storages().getStorage(task.spec()), reflectsIntent);
      if (reflectsIntent.test(checkpoint)) {
        new LifecycleCheck(context).confirmLifecycle(task.spec(), checkpoint.lifecycle());
        if (checkpoint.getState() == CheckpointState.REMOVED) {
          context.storages().getStorage(task.spec()).createFinalCheckpoint(checkpoint);
        }
        return checkpoint;
      }
      problem = "no owner has written it yet";
    } catch (TidemarkException e) {
      problem = e.getMessage();
    }
    throw new UnavailableException(
        "the request is recorded and takes effect when it reaches the checkpoint object: "
            + problem);
  }
}
