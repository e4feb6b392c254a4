package io.tidemark.coordinator.failover;

import com.google.protobuf.Empty;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FindObjectsRequest;
import io.tidemark.api.proto.FindObjectsResponse;
import io.tidemark.api.proto.StorageProbeGrpc;
import io.tidemark.api.proto.WritableTasks;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.metadata.task.TaskRecord;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;

/** Tests which tasks' checkpoints this coordinator can write. Thread-safe. */
public final class StorageProbeService extends StorageProbeGrpc.StorageProbeImplBase {

  private final CoordinatorContext context;

  public StorageProbeService(CoordinatorContext context) {
    this.context = context;
  }

  @Override
  public void listWritableTasks(Empty request, StreamObserver<WritableTasks> observer) {
    RpcErrors.respond(observer, () -> probeTasks(context));
  }

  @Override
  public void findObjects(
      FindObjectsRequest request, StreamObserver<FindObjectsResponse> observer) {
    RpcErrors.respond(
        observer,
        () -> {
          TaskRecord task =
              context
                  .getRegistry()
                  .getCachedState()
                  .findTask(new IncarnationId(request.getIncarnation()))
                  .orElseThrow(
                      () ->
                          new UnavailableException(
                              "incarnation %s is not registered"
                                  .formatted(request.getIncarnation())));
          TaskStorage storage = context.storages().getStorage(task.spec());
          List<Callable<Optional<String>>> probes =
              request.getObjectNamesList().stream()
                  .distinct()
                  .<Callable<Optional<String>>>map(
                      name -> () -> Optional.of(name).filter(storage::containsObject))
                  .toList();
          return FindObjectsResponse.newBuilder()
              .addAllObjectNames(
                  Probes.runProbes(probes).stream().flatMap(Optional::stream).toList())
              .build();
        });
  }

  /** Probes all tasks concurrently. One that fails or exceeds the timeout is not writable. */
  static WritableTasks probeTasks(CoordinatorContext context) throws InterruptedException {
    List<Callable<String>> probes =
        context.getRegistry().readState().tasks().stream()
            .map(task -> createProbe(context, task))
            .toList();
    return WritableTasks.newBuilder().addAllIncarnations(Probes.runProbes(probes)).build();
  }

  private static Callable<String> createProbe(CoordinatorContext context, TaskRecord task) {
    return () -> {
      context.storages().getStorage(task.spec()).checkWriteAccess();
      return task.getIncarnation().value();
    };
  }
}
