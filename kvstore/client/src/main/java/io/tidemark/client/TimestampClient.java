package io.tidemark.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.client.routing.PlacementClient;
import io.tidemark.client.routing.TimestampStream;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.ClientConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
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

  /** A server of release 0.6.0 refuses every stream, and a distant one is too slow for it. */
  private static final Duration STREAM_RETRY_DELAY = Duration.ofSeconds(10);

  /** A timestamp that placement issued after the monotonic time {@code requestNanos}. */
  private record Reading(long timestamp, long requestNanos) {}

  private final PlacementClient placement;
  private final ClientConfig config;
  private final BlockingQueue<CompletableFuture<Long>> requests =
      new LinkedBlockingQueue<>(MAX_QUEUED_REQUESTS);
  private final PeriodicTask sender;
  private volatile boolean closed;
  private volatile @Nullable Reading lastReading;

  // The remaining fields belong to the thread of sender.
  private @Nullable TimestampStream stream;
  private Deadline streamRetryTime = Deadlines.createDeadline(Duration.ZERO);
  private Deadline pauseEnd = Deadlines.createDeadline(Duration.ZERO);

  public TimestampClient(PlacementClient placement, ClientConfig config) {
    this.placement = placement;
    this.config = config;
    this.sender = PeriodicTask.startOnDemandOnPlatformThread("timestamps", this::sendBatch);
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
    Optional.ofNullable(stream).ifPresent(TimestampStream::close);
    failQueuedRequests();
  }

  private void sendBatch() throws InterruptedException {
    if (requests.isEmpty()) {
      return;
    }
    NANOSECONDS.sleep(pauseEnd.timeRemaining(NANOSECONDS));
    List<CompletableFuture<Long>> batch = drainRequests();
    if (batch.isEmpty()) {
      return;
    }
    try {
      long timestamp = allocateBatch(batch.size());
      for (CompletableFuture<Long> future : batch) {
        future.complete(timestamp++);
      }
    } catch (RuntimeException e) {
      batch.forEach(future -> future.completeExceptionally(e));
    }
    pauseEnd = Deadlines.createDeadline(config.batchInterval());
  }

  /** Uses the stream while it works. A unary call finds the leader and reports failures. */
  private long allocateBatch(int count) {
    if (stream != null) {
      long requestNanos = System.nanoTime();
      OptionalLong firstTs = stream.tryAllocateTimestamps(count);
      if (firstTs.isPresent()) {
        lastReading = new Reading(firstTs.getAsLong() + count - 1, requestNanos);
        return firstTs.getAsLong();
      }
      stream = null;
    }
    long firstTs = allocateTimestamps(count, Deadlines.createDeadline(config.operationTimeout()));
    if (streamRetryTime.isExpired()) {
      streamRetryTime = Deadlines.createDeadline(STREAM_RETRY_DELAY);
      stream = placement.openTimestampStream();
    }
    return firstTs;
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
