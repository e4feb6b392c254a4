package io.tidemark.client.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/**
 * One {@code StreamTimestamps} call, which saves the headers, timers and state of an RPC for each
 * request. It has one request in progress, and ends at the first failure. Thread-safe.
 */
public final class TimestampStream implements AutoCloseable {
  /** Short, because only the unary call that follows a failure searches for another leader. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(200);

  private final ClientCall<GetTimestampsRequest, GetTimestampsResponse> call;
  private final ScheduledExecutorService eventLoop;
  private volatile CompletableFuture<OptionalLong> response = new CompletableFuture<>();
  private volatile boolean hasEnded;

  TimestampStream(Channel channel, ScheduledExecutorService eventLoop) {
    this.eventLoop = eventLoop;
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

  /** Returns the thread of the connection, from which a request needs no thread switch. */
  public ScheduledExecutorService getEventLoop() {
    return eventLoop;
  }

  /**
   * Requests {@code count} consecutive timestamps. The result is the first of them, or empty if the
   * stream has ended. The previous request must have its result. Never blocks.
   */
  public synchronized CompletableFuture<OptionalLong> requestTimestamps(int count) {
    var nextResponse = new CompletableFuture<OptionalLong>();
    response = nextResponse;
    if (hasEnded) {
      return CompletableFuture.completedFuture(OptionalLong.empty());
    }
    // The stream ends at the timeout, so that a late response never answers a later request.
    Future<?> timer = eventLoop.schedule(this::close, RESPONSE_TIMEOUT.toNanos(), NANOSECONDS);
    call.sendMessage(GetTimestampsRequest.newBuilder().setCount(count).build());
    return nextResponse.whenComplete((_, _) -> timer.cancel(/* mayInterruptIfRunning= */ false));
  }

  @Override
  public void close() {
    synchronized (this) {
      hasEnded = true;
      call.cancel("the client has closed the stream", null);
    }
    response.complete(OptionalLong.empty());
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
