package io.tidemark.client;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Channel;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Batches the operations for one node. An operation is sent immediately if nothing was sent during
 * the last batch interval or if it is urgent, and otherwise with the others at the end of that
 * interval. Thread-safe.
 */
final class NodeConnection implements AutoCloseable {

  /**
   * An unused stream is ended after this time. Every node resolves locks at every other node now
   * and then, and open streams would keep all those connections and their pings alive.
   */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(30);

  private final Channel channel;
  private final BatchDelay batchDelay;
  private final RequestQueue queue = new RequestQueue();
  private final AdmissionQueue admissionQueue = new AdmissionQueue(this::countFreeSlots);
  private final RateLimiter cleanupLimiter = RateLimiter.create(1);
  private final Stopwatch idleTime = Stopwatch.createStarted();
  private final PeriodicTask sender;

  /** Written only by the thread of {@link #sender}, and after it has ended. */
  private volatile @Nullable KvStream currentStream;

  NodeConnection(Channel channel, BatchInterval batchInterval) {
    this.channel = channel;
    this.batchDelay = new BatchDelay(batchInterval);
    this.sender = PeriodicTask.start("kv-sender", IDLE_INTERVAL, this::sendQueuedRequests);
  }

  /** Queues {@code operation} and takes ownership of it. Never blocks. */
  CompletableFuture<KvResult> submitOperation(KvOperation.Builder operation) {
    var result = new CompletableFuture<KvResult>();
    boolean isUrgent = operation.getIsUrgent();
    if (!queue.offerRequest(new KvStream.Request(operation, result))) {
      result.completeExceptionally(
          new UnavailableException(
              RequestQueue.CAPACITY_PER_KIND + " operations are already queued"));
    }
    if (isUrgent) {
      batchDelay.skipDelay();
    }
    sender.requestRun();
    return result;
  }

  /** Returns whether the node has answered any operation during the last {@code period}. */
  boolean hasAnsweredWithin(Duration period) {
    KvStream stream = currentStream;
    return stream != null && stream.hasAnsweredWithin(period);
  }

  AdmissionQueue getAdmissionQueue() {
    return admissionQueue;
  }

  /** Returns how many whole windows of operations wait behind the one that is in progress. */
  int countBacklogWindows() {
    KvStream stream = currentStream;
    return stream == null ? 0 : Math.max(0, -countFreeSlots()) / stream.getWindowSize();
  }

  /** Fails all pending operations. */
  @Override
  public void close() {
    sender.close();
    queue.failRequests(new ClientClosedException());
    KvStream stream = currentStream;
    if (stream != null) {
      stream.cancelCall(new ClientClosedException());
    }
    currentStream = null;
    admissionQueue.admitTransactions();
  }

  private int countFreeSlots() {
    KvStream stream = currentStream;
    int freeWindowSlots =
        stream == null
            ? SendWindow.INITIAL_SIZE
            : stream.getWindowSize() - stream.countOperationsInProgress();
    return freeWindowSlots - queue.countRequests();
  }

  private void sendQueuedRequests() throws InterruptedException {
    batchDelay.startBatch();
    discardFailedOrIdleStream();
    admissionQueue.admitTransactions();
    if (queue.countRequests() == 0) {
      return;
    }
    idleTime.reset().start();
    KvStream stream = currentStream;
    if (stream == null) {
      stream = new KvStream(channel, admissionQueue, this::resumeSending);
      currentStream = stream;
    }
    stream.sendRequests(queue);
    if (queue.countRequests() > 0 && cleanupLimiter.tryAcquire()) {
      queue.removeAbandonedRequests();
    }
    batchDelay.awaitNextBatch();
  }

  private void resumeSending() {
    admissionQueue.admitTransactions();
    KvStream stream = currentStream;
    if (queue.countRequests() > 0 || stream == null || stream.findFailure().isPresent()) {
      sender.requestRun();
    }
  }

  private void discardFailedOrIdleStream() {
    KvStream stream = currentStream;
    if (stream == null) {
      return;
    }
    if (stream.findFailure().isPresent()) {
      queue.failRequests(stream.findFailure().orElseThrow());
      currentStream = null;
    } else if (stream.isIdle() && idleTime.elapsed().compareTo(IDLE_INTERVAL) >= 0) {
      stream.cancelCall(new UnavailableException("the stream was idle"));
      currentStream = null;
    }
  }
}
