package io.tidemark.node.kv;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.KvGrpc;
import io.tidemark.api.proto.KvRequestBatch;
import io.tidemark.api.proto.KvResponseBatch;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.placement.metadata.RejoinMarker;
import java.util.concurrent.atomic.AtomicLong;

/** Serves the streams of clients. Its handlers never block, so it runs on the event loop. */
public final class KvService extends KvGrpc.KvImplBase implements AutoCloseable {
  private final OperationDispatcher dispatcher;
  private final OperationValidator validator;
  private final AtomicLong totalUnsentBytes = new AtomicLong();

  public KvService(HostedGroups groups, TidemarkClient client, RejoinMarker rejoinMarker) {
    dispatcher = new OperationDispatcher(groups, client.getTimestampClient()::estimateCurrentTs);
    validator = new OperationValidator(groups, client, dispatcher, rejoinMarker);
  }

  @Override
  public StreamObserver<KvRequestBatch> execute(StreamObserver<KvResponseBatch> responses) {
    var session =
        new KvSession((ServerCallStreamObserver<KvResponseBatch>) responses, totalUnsentBytes);
    session.startReceiving();
    return new StreamObserver<>() {
      @Override
      public void onNext(KvRequestBatch batch) {
        session.recordSendTime(batch.getSendNanos());
        session.recordRequests(batch.getOperationsCount());
        validator.submitOperations(batch.getOperationsList(), session);
      }

      @Override
      public void onError(Throwable failure) {
        session.cancelSession();
      }

      @Override
      public void onCompleted() {
        session.finishRequests();
      }
    };
  }

  @Override
  public void close() {
    dispatcher.close();
  }
}
