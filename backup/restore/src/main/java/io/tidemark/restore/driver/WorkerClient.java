package io.tidemark.restore.driver;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.restore.proto.GetCpuTimeRequest;
import io.tidemark.restore.proto.OpenSessionRequest;
import io.tidemark.restore.proto.OpenSessionResponse;
import io.tidemark.restore.proto.RestoreWorkerGrpc;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** One session on one node. Failures name the node. Thread-safe. */
final class WorkerClient implements AutoCloseable {
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds a stalled disk. Keepalives detect a dead or paused node much sooner. */
  private static final Duration CALL_TIMEOUT = Duration.ofHours(1);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private final NodeAddress node;
  private final Channel channel;
  private final Context.CancellableContext sessionContext = Context.ROOT.withCancellation();
  private final OpenSessionResponse session;
  private final AtomicBoolean hasEnded = new AtomicBoolean();

  /** Opens the session. */
  WorkerClient(NodeAddress node, ChannelPool channels, OpenSessionRequest request) {
    this.node = node;
    this.channel = channels.getSessionChannel(node);
    var response =
        new CompletableFuture<OpenSessionResponse>()
            .orTimeout(OPEN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    sessionContext.run(
        () ->
            RestoreWorkerGrpc.newStub(channel)
                .openSession(request, new FirstResponseObserver<>(response, hasEnded)));
    try {
      this.session = response.join();
    } catch (RuntimeException e) {
      sessionContext.close();
      throw RpcErrors.fromNodeFailure(node.getName(), e);
    }
  }

  private record FirstResponseObserver<T>(CompletableFuture<T> response, AtomicBoolean hasEnded)
      implements StreamObserver<T> {
    @Override
    public void onNext(T value) {
      response.complete(value);
    }

    @Override
    public void onError(Throwable failure) {
      hasEnded.set(true);
      response.completeExceptionally(failure);
    }

    @Override
    public void onCompleted() {
      response.cancel(false);
    }
  }

  String getImageFormat() {
    return session.getImageFormat();
  }

  NodeAddress getNode() {
    return node;
  }

  int getConcurrency() {
    return session.getConcurrency();
  }

  boolean hasNumberedInputs() {
    return session.getHasNumberedInputs();
  }

  /** Returns whether the node answers and still has the session. */
  boolean probeSession() {
    try {
      var _ =
          callWorker(
              stub ->
                  stub.withDeadlineAfter(PROBE_TIMEOUT)
                      .getCpuTime(GetCpuTimeRequest.getDefaultInstance()));
      return !hasEnded.get();
    } catch (UnavailableException _) {
      return false;
    }
  }

  <T> T callWorker(Function<RestoreWorkerGrpc.RestoreWorkerBlockingStub, T> rpc) {
    try {
      return rpc.apply(RestoreWorkerGrpc.newBlockingStub(channel).withDeadlineAfter(CALL_TIMEOUT));
    } catch (RuntimeException e) {
      throw RpcErrors.fromNodeFailure(node.getName(), e);
    }
  }

  /** Ends the session, which frees its temporary files and fails its running calls. */
  @Override
  public void close() {
    sessionContext.close();
  }
}
