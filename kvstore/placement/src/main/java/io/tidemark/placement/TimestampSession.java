package io.tidemark.placement;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.api.proto.GetTimestampsResponse;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.function.Function;

/** Answers the requests of one {@code StreamTimestamps} call, on the event loop. */
final class TimestampSession implements StreamObserver<GetTimestampsRequest> {
  private final ServerCallStreamObserver<GetTimestampsResponse> call;
  private final Function<GetTimestampsRequest, GetTimestampsResponse> allocator;
  private boolean hasEnded;

  TimestampSession(
      ServerCallStreamObserver<GetTimestampsResponse> call,
      Function<GetTimestampsRequest, GetTimestampsResponse> allocator) {
    this.call = call;
    this.allocator = allocator;
    call.setOnCancelHandler(() -> hasEnded = true);
  }

  @Override
  public void onNext(GetTimestampsRequest request) {
    if (hasEnded) {
      return;
    }
    try {
      if (!call.isReady()) {
        throw new UnavailableException("the client does not read its timestamps");
      }
      call.onNext(allocator.apply(request));
    } catch (RuntimeException e) {
      hasEnded = true;
      call.onError(RpcErrors.toStatusException(e));
    }
  }

  @Override
  public void onError(Throwable cause) {
    hasEnded = true;
  }

  @Override
  public void onCompleted() {
    if (!hasEnded) {
      call.onCompleted();
    }
  }
}
