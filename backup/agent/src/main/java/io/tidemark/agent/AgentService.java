package io.tidemark.agent;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AcknowledgeUploadsResponse;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.CreateKeyCheckValueRequest;
import io.tidemark.api.proto.CreateKeyCheckValueResponse;
import io.tidemark.api.proto.FlushNowRequest;
import io.tidemark.api.proto.FlushNowResponse;
import io.tidemark.api.proto.LeaveUploaderRequest;
import io.tidemark.api.proto.LeaveUploaderResponse;
import io.tidemark.api.proto.ProbeStorageRequest;
import io.tidemark.api.proto.ProbeStorageResponse;
import io.tidemark.api.proto.ReadCheckpointRequest;
import io.tidemark.api.proto.ReadCheckpointResponse;
import io.tidemark.api.proto.RelaySegmentRequest;
import io.tidemark.api.proto.RelaySegmentResponse;
import io.tidemark.api.proto.SnapshotRangesRequest;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.keys.KeyCheckValues;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Routes each call to the agent of its incarnation. Handlers may block. */
final class AgentService extends AgentGrpc.AgentImplBase {
  private final Function<IncarnationId, TaskAgent> agentLookup;
  private final Consumer<TaskRecord> taskConsumer;
  private final Supplier<Map<String, String>> storageProbe;
  private final Function<String, ObjectStore> storeFactory;

  AgentService(
      Function<IncarnationId, TaskAgent> agentLookup,
      Consumer<TaskRecord> taskConsumer,
      Supplier<Map<String, String>> storageProbe,
      Function<String, ObjectStore> storeFactory) {
    this.storeFactory = storeFactory;
    this.agentLookup = agentLookup;
    this.taskConsumer = taskConsumer;
    this.storageProbe = storageProbe;
  }

  @Override
  public void subscribe(SubscribeRequest request, StreamObserver<AgentUpdate> observer) {
    startStream(request.getIncarnation(), observer, TaskAgent::serveSubscription);
  }

  @Override
  public void acknowledgeUploads(
      UploadFeedback feedback, StreamObserver<AcknowledgeUploadsResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          if (!feedback.getTaskRecord().isEmpty()) {
            taskConsumer.accept(
                DocumentCodec.decodeDocument(
                    "task_record", feedback.getTaskRecord().toByteArray(), TaskRecord.class));
          }
          getAgent(feedback.getIncarnation()).getFlushLoop().applyFeedback(feedback);
          return AcknowledgeUploadsResponse.getDefaultInstance();
        });
  }

  @Override
  public void relaySegment(
      RelaySegmentRequest request, StreamObserver<RelaySegmentResponse> observer) {
    RpcErrors.sendResponse(
        observer, () -> getAgent(request.getIncarnation()).getCombiner().answerRelay(request));
  }

  @Override
  public void leaveUploader(
      LeaveUploaderRequest request, StreamObserver<LeaveUploaderResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          getAgent(request.getIncarnation()).getCombiner().removeSender(request.getNode());
          return LeaveUploaderResponse.getDefaultInstance();
        });
  }

  @Override
  public void getStatus(SubscribeRequest request, StreamObserver<AgentStatusMessage> observer) {
    RpcErrors.sendResponse(observer, () -> getAgent(request.getIncarnation()).describeStatus());
  }

  @Override
  public void flushNow(FlushNowRequest request, StreamObserver<FlushNowResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          getAgent(request.getIncarnation()).getFlushLoop().requestFlush();
          return FlushNowResponse.getDefaultInstance();
        });
  }

  @Override
  public void snapshotRanges(
      SnapshotRangesRequest request, StreamObserver<SnapshotRangesResponse> observer) {
    startStream(
        request.getIncarnation(),
        observer,
        (agent, call) ->
            agent.serveSnapshot(
                new GroupId(request.getGroup()),
                request.getRangesList().stream().map(KeyRange::fromMessage).toList(),
                call));
  }

  @Override
  public void probeStorage(
      ProbeStorageRequest request, StreamObserver<ProbeStorageResponse> observer) {
    RpcErrors.sendResponse(
        observer, () -> ProbeStorageResponse.newBuilder().putAllErrors(storageProbe.get()).build());
  }

  @Override
  public void readCheckpoint(
      ReadCheckpointRequest request, StreamObserver<ReadCheckpointResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          var layout =
              new BackupLayout(
                  new TaskName(request.getTask()), new IncarnationId(request.getIncarnation()));
          try (ObjectStore store = storeFactory.apply(request.getStorageUrl())) {
            Checkpoint checkpoint = new CheckpointStore(store, layout).readCheckpoint();
            return ReadCheckpointResponse.newBuilder()
                .setContent(ByteString.copyFrom(CheckpointCodec.encodeCheckpoint(checkpoint)))
                .build();
          }
        });
  }

  @Override
  public void createKeyCheckValue(
      CreateKeyCheckValueRequest request, StreamObserver<CreateKeyCheckValueResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          Keyset keyset =
              Encryption.load(Path.of(request.getKeysetPath())).findKeyset().orElseThrow();
          byte[] checkValue =
              KeyCheckValues.createCheckValue(keyset, new IncarnationId(request.getIncarnation()));
          return CreateKeyCheckValueResponse.newBuilder()
              .setCheckValue(ByteString.copyFrom(checkValue))
              .build();
        });
  }

  private <T> void startStream(
      String incarnation,
      StreamObserver<T> observer,
      BiConsumer<TaskAgent, ServerCallStreamObserver<T>> handler) {
    try {
      handler.accept(
          agentLookup.apply(new IncarnationId(incarnation)),
          (ServerCallStreamObserver<T>) observer);
    } catch (RejectedExecutionException e) {
      observer.onError(
          RpcErrors.toStatusException(
              new UnavailableException("incarnation " + incarnation + " has ended", e)));
    } catch (RuntimeException e) {
      observer.onError(RpcErrors.toStatusException(e));
    }
  }

  private TaskAgent getAgent(String incarnation) {
    return agentLookup.apply(new IncarnationId(incarnation));
  }
}
