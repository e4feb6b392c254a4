package io.tidemark.placement;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs one kind of unary call on its own platform threads, so that it cannot take the CPU or the
 * memory of another kind. A call counts against the capacity until its response has been written to
 * the socket. Beyond the capacity, calls fail at once with RESOURCE_EXHAUSTED. Thread-safe.
 */
final class CallQueue {
  private final int capacity;
  private final Semaphore permits;
  private final ThreadPoolExecutor executor;
  private final Status rejection;
  private final CounterDataPoint rejectedCalls;

  /** Idle threads exit, so a queue needs no closing. */
  CallQueue(String name, int threadCount, int capacity) {
    this.capacity = capacity;
    permits = new Semaphore(capacity);
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-", 0).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    rejection =
        Status.RESOURCE_EXHAUSTED.withDescription(
            "placement already has %d %s calls in progress".formatted(capacity, name));
    rejectedCalls = PlacementMetrics.REJECTED_CALLS.labelValues(name);
  }

  int getCallCount() {
    return capacity - permits.availablePermits();
  }

  /** Called from the service method, on the event loop. Never blocks. */
  <T> void submitCall(StreamObserver<T> observer, Callable<T> handler) {
    if (!permits.tryAcquire()) {
      rejectedCalls.inc();
      observer.onError(rejection.asException());
      return;
    }
    Runnable task = () -> RpcErrors.sendResponse(observer, handler);
    // gRPC runs exactly one of the two handlers.
    var call = (ServerCallStreamObserver<T>) observer;
    call.setOnCloseHandler(permits::release);
    call.setOnCancelHandler(
        () -> {
          executor.remove(task);
          permits.release();
        });
    executor.execute(task);
  }
}
