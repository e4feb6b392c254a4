package io.tidemark.client;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Iterables;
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
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Fetches timestamps from placement, with one message for all concurrent requests that are not
 * urgent. It uses a stream from its event loop while that works. Otherwise a thread makes a unary
 * call, which finds the leader and reports failures. Thread-safe.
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

  /** The batch that {@link #sender} has yet to take. It is empty if it has not been drained. */
  private final AtomicReference<@Nullable List<CompletableFuture<Long>>> unaryBatch =
      new AtomicReference<>();

  /** Whether a batch is scheduled or in progress. Only that batch writes the remaining fields. */
  private final AtomicBoolean hasBatch = new AtomicBoolean();

  private volatile @Nullable TimestampStream stream;
  private volatile Deadline streamRetryTime = Deadlines.createDeadline(Duration.ZERO);
  private volatile Deadline pauseEnd = Deadlines.createDeadline(Duration.ZERO);

  public TimestampClient(PlacementClient placement, ClientConfig config) {
    this.placement = placement;
    this.config = config;
    this.sender = PeriodicTask.startOnDemandOnPlatformThread("timestamps", this::sendUnaryBatch);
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
      startBatch();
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

  private void startBatch() {
    if (requests.isEmpty() || !hasBatch.compareAndSet(false, true)) {
      return;
    }
    TimestampStream openStream = stream;
    if (openStream == null) {
      startUnaryBatch(List.of());
    } else {
      var _ =
          openStream
              .getEventLoop()
              .schedule(
                  () -> sendStreamBatch(openStream),
                  pauseEnd.timeRemaining(NANOSECONDS),
                  NANOSECONDS);
    }
  }

  private void sendStreamBatch(TimestampStream openStream) {
    List<CompletableFuture<Long>> batch = drainRequests();
    if (batch.isEmpty()) {
      finishBatch();
      return;
    }
    long requestNanos = System.nanoTime();
    var _ =
        openStream
            .requestTimestamps(batch.size())
            .thenAccept(
                firstTs -> {
                  if (firstTs.isPresent()) {
                    lastReading = new Reading(firstTs.getAsLong() + batch.size() - 1, requestNanos);
                    completeRequests(batch, firstTs.getAsLong());
                    finishBatch();
                  } else {
                    stream = null;
                    startUnaryBatch(batch);
                  }
                });
  }

  private void startUnaryBatch(List<CompletableFuture<Long>> batch) {
    unaryBatch.set(batch);
    sender.requestRun();
    if (closed) {
      failQueuedRequests();
    }
  }

  private void sendUnaryBatch() throws InterruptedException {
    if (unaryBatch.get() == null) {
      return;
    }
    NANOSECONDS.sleep(pauseEnd.timeRemaining(NANOSECONDS));
    List<CompletableFuture<Long>> drainedBatch = takeUnaryBatch();
    List<CompletableFuture<Long>> batch = drainedBatch.isEmpty() ? drainRequests() : drainedBatch;
    try {
      if (!batch.isEmpty()) {
        Deadline deadline = Deadlines.createDeadline(config.operationTimeout());
        completeRequests(batch, allocateTimestamps(batch.size(), deadline));
        if (streamRetryTime.isExpired()) {
          streamRetryTime = Deadlines.createDeadline(STREAM_RETRY_DELAY);
          stream = placement.openTimestampStream();
        }
      }
    } catch (RuntimeException e) {
      batch.forEach(future -> future.completeExceptionally(e));
    }
    finishBatch();
  }

  private List<CompletableFuture<Long>> takeUnaryBatch() {
    return requireNonNullElse(unaryBatch.getAndSet(null), List.of());
  }

  private static void completeRequests(List<CompletableFuture<Long>> batch, long firstTs) {
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).complete(firstTs + index);
    }
  }

  private void finishBatch() {
    pauseEnd = Deadlines.createDeadline(config.batchInterval());
    hasBatch.set(false);
    startBatch();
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
    Iterables.concat(takeUnaryBatch(), drainRequests())
        .forEach(future -> future.completeExceptionally(new ClientClosedException()));
  }

  private List<CompletableFuture<Long>> drainRequests() {
    List<CompletableFuture<Long>> batch = new ArrayList<>();
    requests.drainTo(batch, MAX_QUEUED_REQUESTS);
    return batch;
  }
}
