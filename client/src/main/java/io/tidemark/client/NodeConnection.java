package io.tidemark.client;

import com.google.common.base.Stopwatch;
import io.grpc.Channel;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.runtime.PeriodicTask;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Batches the operations for one node. An operation is sent immediately if nothing was sent during
 * the last batch interval, and otherwise with the others at the end of that interval. Thread-safe.
 */
final class NodeConnection implements AutoCloseable {
  private static final int MAX_QUEUED_REQUESTS = 1 << 17;

  /**
   * An unused stream is ended after this time. Every node resolves locks at every other node now
   * and then, and open streams would keep all those connections and their pings alive.
   */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(30);

  private final Channel channel;
  private final Duration batchInterval;
  private final Queue<KvStream.Request> queue = new LinkedBlockingQueue<>(MAX_QUEUED_REQUESTS);
  private final Stopwatch idleTime = Stopwatch.createStarted();
  private final PeriodicTask sender;

  /** Confined to the thread of {@link #sender} until that has stopped. */
  private @Nullable KvStream stream;

  NodeConnection(Channel channel, Duration batchInterval) {
    this.channel = channel;
    this.batchInterval = batchInterval;
    this.sender = PeriodicTask.start("kv-sender", IDLE_INTERVAL, this::sendQueuedRequests);
  }

  /** Queues {@code operation} and takes ownership of it. Never blocks. */
  CompletableFuture<KvResult> submitOperation(KvOperation.Builder operation) {
    var result = new CompletableFuture<KvResult>();
    if (!queue.offer(new KvStream.Request(operation, result))) {
      result.completeExceptionally(
          new UnavailableException(MAX_QUEUED_REQUESTS + " operations are already queued"));
    }
    sender.requestRun();
    return result;
  }

  /** Fails all pending operations. */
  @Override
  public void close() {
    sender.close();
    failQueuedRequests(new ClientClosedException());
    if (stream != null) {
      stream.cancelCall(new ClientClosedException());
    }
  }

  private void sendQueuedRequests() throws InterruptedException {
    if (stream != null && stream.findFailure().isPresent()) {
      failQueuedRequests(stream.findFailure().orElseThrow());
      stream = null;
    }
    if (queue.isEmpty()) {
      endIdleStream();
      return;
    }
    idleTime.reset().start();
    if (stream == null) {
      stream = new KvStream(channel, sender::requestRun);
    }
    stream.sendRequests(queue);
    discardCancelledRequests();
    Thread.sleep(batchInterval);
  }

  private void endIdleStream() {
    if (stream != null && stream.isIdle() && idleTime.elapsed().compareTo(IDLE_INTERVAL) >= 0) {
      stream.cancelCall(new UnavailableException("the stream was idle"));
      stream = null;
    }
  }

  /** Requests time out in about their queue order, so only the head needs to be examined. */
  private void discardCancelledRequests() {
    for (var head = queue.peek(); head != null && head.result().isDone(); head = queue.peek()) {
      queue.poll();
    }
  }

  private void failQueuedRequests(TidemarkException cause) {
    for (var request = queue.poll(); request != null; request = queue.poll()) {
      request.result().completeExceptionally(cause);
    }
  }
}
