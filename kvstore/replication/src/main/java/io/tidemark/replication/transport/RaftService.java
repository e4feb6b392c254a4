package io.tidemark.replication.transport;

import com.alipay.sofa.jraft.error.RaftError;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.replication.proto.RaftGrpc;
import io.tidemark.replication.proto.RaftRequest;
import io.tidemark.replication.proto.RaftResponse;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** The receiving side of the transport: passes each request to the replica of its group. */
public final class RaftService extends RaftGrpc.RaftImplBase {
  private final Function<GroupId, Optional<RequestHandler>> handlerResolver;

  public RaftService(Function<GroupId, Optional<RequestHandler>> handlerResolver) {
    this.handlerResolver = handlerResolver;
  }

  @Override
  public StreamObserver<RaftRequest> exchangeMessages(StreamObserver<RaftResponse> responses) {
    // With a cancel handler, gRPC drops a response to a departed peer instead of throwing.
    ((ServerCallStreamObserver<RaftResponse>) responses).setOnCancelHandler(() -> {});
    return new RequestObserver(responses);
  }

  private final class RequestObserver implements StreamObserver<RaftRequest> {
    private final StreamObserver<RaftResponse> responses;
    private boolean isClosed;

    RequestObserver(StreamObserver<RaftResponse> responses) {
      this.responses = responses;
    }

    @Override
    public void onNext(RaftRequest envelope) {
      long callId = envelope.getCallId();
      ByteString padding = envelope.getPadding();
      Consumer<PeerResponse> responder =
          response ->
              sendResponse(
                  MessageCodec.encodeResponse(callId, response).toBuilder()
                      .setPadding(padding)
                      .build());
      var group = new GroupId(envelope.getGroup());
      Optional<RequestHandler> handler = handlerResolver.apply(group);
      if (handler.isEmpty()) {
        responder.accept(PeerResponse.ofError(RaftError.ENOENT, "no replica of group " + group));
        return;
      }
      try {
        handler.get().handleRequest(MessageCodec.decodeRequest(envelope), responder);
      } catch (InvalidProtocolBufferException e) {
        responder.accept(PeerResponse.ofError(RaftError.EREQUEST, e.toString()));
      }
    }

    @Override
    public synchronized void onError(Throwable cause) {
      isClosed = true;
    }

    @Override
    public synchronized void onCompleted() {
      isClosed = true;
      responses.onCompleted();
    }

    private synchronized void sendResponse(RaftResponse envelope) {
      if (!isClosed) {
        responses.onNext(envelope);
      }
    }
  }
}
