package io.tidemark.client;

import io.grpc.Deadline;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.client.routing.PlacementClient;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.ClientConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Fetches timestamps from placement, with one RPC for all concurrent requests that are not urgent.
 * Thread-safe.
 *
 * <p>Invariant: a request is answered by an RPC that was sent after it. So its timestamp is greater
 * than every timestamp that any client had received before, and nothing can be prefetched.
 */
public final class TimestampClient implements AutoCloseable {
  /** Also the largest number of timestamps that placement issues in one call. */
  private static final int MAX_QUEUED_REQUESTS = 65_536;

  /** A timestamp that placement issued after the monotonic time {@code requestNanos}. */
  private record Reading(long timestamp, long requestNanos) {}

  private final PlacementClient placement;
  private final ClientConfig config;
  private final BlockingQueue<CompletableFuture<Long>> requests =
      new LinkedBlockingQueue<>(MAX_QUEUED_REQUESTS);
  private final PeriodicTask sender;
  private volatile boolean closed;
  private volatile @Nullable Reading lastReading;

  public TimestampClient(PlacementClient placement, ClientConfig config) {
    this.placement = placement;
    this.config = config;
    this.sender = PeriodicTask.startOnDemand("timestamps", this::sendBatch);
  }

  /** Returns a new timestamp, or throws {@link UnavailableException} at the operation timeout. */
  public long fetchTimestamp() {
    return fetchTimestamp(Deadlines.createDeadline(config.operationTimeout()));
  }

  /** Returns a new timestamp, or throws {@link UnavailableException} at {@code deadline}. */
  public long fetchTimestamp(Deadline deadline) {
    return Deadlines.awaitResult(fetchTimestampAsync(), deadline)
        .orElseThrow(() -> new UnavailableException("timed out: " + placement.describeFailure()));
  }

  /** An urgent request has its own RPC, so it does not wait for the one that is in progress. */
  long fetchTimestamp(Deadline deadline, boolean isUrgent) {
    return isUrgent ? allocateTimestamps(1, deadline) : fetchTimestamp(deadline);
  }

  /** Never blocks. Stages that depend on the result must not block either. */
  public CompletableFuture<Long> fetchTimestampAsync() {
    var request = new CompletableFuture<Long>();
    if (!requests.offer(request)) {
      request.completeExceptionally(
          new UnavailableException(MAX_QUEUED_REQUESTS + " timestamp requests are already queued"));
    }
    if (closed) {
      failQueuedRequests();
    } else {
      sender.requestRun();
    }
    return request;
  }

  /**
   * Returns the last timestamp received plus the monotonic time since it was requested, or 0 if
   * there is none. Unless placement's clock has stepped, that is ahead of the cluster's time by at
   * most one round trip. It is not an issued timestamp. Never blocks.
   */
  public long estimateCurrentTs() {
    Reading reading = lastReading;
    return reading == null
        ? 0
        : Timestamps.plus(
            reading.timestamp(), Duration.ofNanos(System.nanoTime() - reading.requestNanos()));
  }

  /** Fails all pending requests. */
  @Override
  public void close() {
    closed = true;
    sender.close();
    failQueuedRequests();
  }

  private void sendBatch() throws InterruptedException {
    List<CompletableFuture<Long>> batch = drainRequests();
    if (batch.isEmpty()) {
      return;
    }
    try {
      Deadline deadline = Deadlines.createDeadline(config.operationTimeout());
      long timestamp = allocateTimestamps(batch.size(), deadline);
      for (CompletableFuture<Long> future : batch) {
        future.complete(timestamp++);
      }
    } catch (RuntimeException e) {
      batch.forEach(future -> future.completeExceptionally(e));
    }
    Thread.sleep(config.batchInterval());
  }

  /** Returns the first of {@code count} consecutive timestamps. */
  private long allocateTimestamps(int count, Deadline deadline) {
    var request = GetTimestampsRequest.newBuilder().setCount(count).build();
    return placement.callLeader(
        deadline,
        stub -> {
          if (closed) {
            throw new ClientClosedException();
          }
          long requestNanos = System.nanoTime();
          long firstTs = stub.getTimestamps(request).getFirstTs();
          lastReading = new Reading(firstTs + count - 1, requestNanos);
          return firstTs;
        });
  }

  private void failQueuedRequests() {
    drainRequests().forEach(future -> future.completeExceptionally(new ClientClosedException()));
  }

  private List<CompletableFuture<Long>> drainRequests() {
    List<CompletableFuture<Long>> batch = new ArrayList<>();
    requests.drainTo(batch, MAX_QUEUED_REQUESTS);
    return batch;
  }
}
