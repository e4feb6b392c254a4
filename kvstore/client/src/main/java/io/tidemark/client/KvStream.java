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
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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
  private final Consumer<KvResponseBatch> responseListener;
  private final AdmissionQueue admissionQueue;

  /** Includes abandoned operations, which still occupy the node until it answers them. */
  private final Map<Long, CompletableFuture<KvResult>> resultsById = new ConcurrentHashMap<>();

  /** The unanswered requests for reservations. Their wait is no sign of load. */
  private final Set<Long> reservationRequestIds = ConcurrentHashMap.newKeySet();

  private final ClientCallStreamObserver<KvRequestBatch> call;
  private final SendWindow window = new SendWindow();
  private final AtomicLong nextId = new AtomicLong();
  private volatile OptionalLong lastResponseNanos = OptionalLong.empty();
  private volatile @Nullable TidemarkException failure;

  /** Starts the call. {@code readyHandler} runs when the call can send again, or has ended. */
  KvStream(
      Channel channel,
      AdmissionQueue admissionQueue,
      Runnable readyHandler,
      Consumer<KvResponseBatch> responseListener) {
    this.responseListener = responseListener;
    this.admissionQueue = admissionQueue;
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

  int getWindowSize() {
    return window.getSize();
  }

  int countOperationsInProgress() {
    return resultsById.size() - reservationRequestIds.size();
  }

  /** Returns whether the node has answered any operation during the last {@code period}. */
  boolean hasAnsweredWithin(Duration period) {
    OptionalLong responseNanos = lastResponseNanos;
    return responseNanos.isPresent()
        && System.nanoTime() - responseNanos.getAsLong() < period.toNanos();
  }

  /**
   * Sends as many requests as are in {@code queue} now, if the window and flow control permit.
   *
   * @param sendNanos when this was due, so that the node's schedule also covers the timer's delay
   */
  void sendRequests(RequestQueue queue, long sendNanos) {
    int remainingCount = queue.countRequests();
    while (remainingCount > 0 && call.isReady()) {
      KvRequestBatch batch = buildBatch(queue, remainingCount).setSendNanos(sendNanos).build();
      if (batch.getOperationsCount() == 0) {
        break;
      }
      remainingCount -= batch.getOperationsCount();
      call.onNext(batch);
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
    lastResponseNanos = OptionalLong.of(System.nanoTime());
    responseListener.accept(batch);
    int unansweredCount = countOperationsInProgress();
    boolean hasWaiters = admissionQueue.hasWaiters();
    for (KvResult result : batch.getResultsList()) {
      window.recordResult(result, unansweredCount, nextId.get(), hasWaiters);
      CompletableFuture<KvResult> future = resultsById.remove(result.getId());
      reservationRequestIds.remove(result.getId());
      if (future != null) {
        future.complete(result);
      }
    }
    readyHandler.run();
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

  private KvRequestBatch.Builder buildBatch(RequestQueue queue, int maxCount) {
    var batch = KvRequestBatch.newBuilder();
    int byteCount = 0;
    while (batch.getOperationsCount() < maxCount
        && byteCount < TARGET_BATCH_BYTES
        && window.admitsCompletion(countOperationsInProgress())) {
      Request request = queue.pollRequest(window.admitsNewWork(countOperationsInProgress()));
      if (request == null) {
        break;
      }
      if (!request.result().isDone()) {
        KvOperation operation = request.operation().setId(nextId.getAndIncrement()).build();
        resultsById.put(operation.getId(), request.result());
        if (operation.hasReserveKey()) {
          reservationRequestIds.add(operation.getId());
        }
        batch.addOperations(operation);
        byteCount += operation.getSerializedSize();
      }
    }
    return batch;
  }

  private void failResults(TidemarkException cause) {
    resultsById.values().forEach(result -> result.completeExceptionally(cause));
  }
}
