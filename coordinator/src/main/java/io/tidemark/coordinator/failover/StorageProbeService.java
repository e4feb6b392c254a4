package io.tidemark.coordinator.failover;

import com.google.protobuf.Empty;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.StorageProbeGrpc;
import io.tidemark.api.proto.WritableTasks;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.task.TaskRecord;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.List;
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
