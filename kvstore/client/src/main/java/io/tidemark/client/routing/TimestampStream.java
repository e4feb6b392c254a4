package io.tidemark.client.routing;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.api.proto.GetTimestampsResponse;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * One {@code StreamTimestamps} call, which saves the headers, timers and state of an RPC for each
 * request. It has one request in progress, and ends at the first failure. Not thread-safe.
 */
public final class TimestampStream implements AutoCloseable {
  /** Short, because only the unary call that follows a failure searches for another leader. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(200);

  private final ClientCall<GetTimestampsRequest, GetTimestampsResponse> call;
  private volatile CompletableFuture<OptionalLong> response = new CompletableFuture<>();
  private volatile boolean hasEnded;

  TimestampStream(Channel channel) {
    Context previousContext = Context.ROOT.attach();
    try {
      call =
          channel.newCall(
              PlacementGrpc.getStreamTimestampsMethod(),
              CallOptions.DEFAULT.withExecutor(MoreExecutors.directExecutor()));
      call.start(new ResponseListener(), new Metadata());
      call.request(Integer.MAX_VALUE);
    } finally {
      Context.ROOT.detach(previousContext);
    }
  }

  /**
   * Returns the first of {@code count} consecutive timestamps, or empty if the stream has ended.
   */
  public OptionalLong tryAllocateTimestamps(int count) {
    var nextResponse = new CompletableFuture<OptionalLong>();
    response = nextResponse;
    if (hasEnded) {
      return OptionalLong.empty();
    }
    OptionalLong firstTs = OptionalLong.empty();
    try {
      call.sendMessage(GetTimestampsRequest.newBuilder().setCount(count).build());
      firstTs =
          Deadlines.awaitResult(nextResponse, Deadlines.createDeadline(RESPONSE_TIMEOUT))
              .orElse(firstTs);
      return firstTs;
    } finally {
      if (firstTs.isEmpty()) {
        close(); // A late response must never answer a later request.
      }
    }
  }

  @Override
  public void close() {
    hasEnded = true;
    call.cancel("the client has closed the stream", null);
  }

  private final class ResponseListener extends ClientCall.Listener<GetTimestampsResponse> {
    @Override
    public void onMessage(GetTimestampsResponse message) {
      response.complete(OptionalLong.of(message.getFirstTs()));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      hasEnded = true;
      response.complete(OptionalLong.empty());
    }
  }
}
