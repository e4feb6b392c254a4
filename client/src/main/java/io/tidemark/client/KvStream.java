package io.tidemark.client;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Channel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvGrpc;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvRequestBatch;
import io.tidemark.api.proto.KvResponseBatch;
import io.tidemark.api.proto.KvResult;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Kv.Execute} call and its unanswered operations. It is replaced after it ends. One
 * thread sends; the observer methods run on the event loop and never block.
 */
final class KvStream implements ClientResponseObserver<KvRequestBatch, KvResponseBatch> {
  /** An operation without an ID. Its caller cancels {@code result} when it stops waiting. */
  record Request(KvOperation.Builder operation, CompletableFuture<KvResult> result) {}

  private static final int TARGET_BATCH_BYTES = 1 << 20;

  private final Runnable readyHandler;
  private final Map<Long, CompletableFuture<KvResult>> resultsById = new ConcurrentHashMap<>();
  private final ClientCallStreamObserver<KvRequestBatch> call;
  private long nextId;
  private volatile @Nullable TidemarkException failure;

  /** Starts the call. {@code readyHandler} runs when the call can send again, or has ended. */
  KvStream(Channel channel, Runnable readyHandler) {
    this.readyHandler = readyHandler;
    this.call =
        (ClientCallStreamObserver<KvRequestBatch>)
            KvGrpc.newStub(channel).withExecutor(MoreExecutors.directExecutor()).execute(this);
  }

  /** Returns why the call ended, or empty while it is open. */
  Optional<TidemarkException> findFailure() {
    return Optional.ofNullable(failure);
  }

  /** Returns whether no operation awaits its result. */
  boolean isIdle() {
    return resultsById.isEmpty();
  }

  /** Sends the requests that are in {@code queue} now, as far as flow control permits. */
  void sendRequests(Queue<Request> queue) {
    int remainingCount = queue.size();
    while (remainingCount > 0 && call.isReady()) {
      var batch = KvRequestBatch.newBuilder();
      for (int bytes = 0; remainingCount > 0 && bytes < TARGET_BATCH_BYTES; remainingCount--) {
        Request request = queue.poll();
        if (request != null && !request.result().isDone()) {
          KvOperation operation = registerRequest(request);
          batch.addOperations(operation);
          bytes += operation.getSerializedSize();
        }
      }
      call.onNext(batch.build());
    }
    // The call may have ended before the last results were registered.
    findFailure().ifPresent(this::failResults);
  }

  void cancelCall(TidemarkException cause) {
    failResults(cause);
    call.cancel(cause.getMessage(), cause);
  }

  @Override
  public void beforeStart(ClientCallStreamObserver<KvRequestBatch> requestStream) {
    requestStream.setOnReadyHandler(readyHandler);
  }

  @Override
  public void onNext(KvResponseBatch batch) {
    for (KvResult result : batch.getResultsList()) {
      CompletableFuture<KvResult> future = resultsById.get(result.getId());
      if (future != null) {
        future.complete(result);
      }
    }
  }

  @Override
  public void onError(Throwable cause) {
    TidemarkException exception = RpcErrors.fromThrowable(cause);
    failure = exception;
    failResults(exception);
    readyHandler.run();
  }

  @Override
  public void onCompleted() {
    onError(new UnavailableException("the node ended the stream"));
  }

  private KvOperation registerRequest(Request request) {
    long id = nextId++;
    resultsById.put(id, request.result());
    request.result().whenComplete((_, _) -> resultsById.remove(id));
    return request.operation().setId(id).build();
  }

  private void failResults(TidemarkException cause) {
    resultsById.values().forEach(result -> result.completeExceptionally(cause));
  }
}
