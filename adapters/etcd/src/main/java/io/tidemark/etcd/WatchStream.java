package io.tidemark.etcd;

import com.google.common.base.Stopwatch;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.tidemark.api.UnavailableException;
import io.tidemark.etcd.EtcdClient.TooLargeException;
import io.tidemark.etcd.proto.WatchCreateRequest;
import io.tidemark.etcd.proto.WatchRequest;
import io.tidemark.etcd.proto.WatchResponse;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * One gRPC stream with watches of all keys, whose start revisions are one response apart. etcd
 * limits its queue of responses for each stream, so a stream for each watch would let a paused
 * reader exhaust etcd's memory. Not thread-safe.
 */
final class WatchStream implements AutoCloseable {
  /** The number of revisions at which etcd ends a response. Only speed depends on it. */
  static final int RESPONSE_REVISION_COUNT = 1000;

  /** Approximates the heap of an event beyond its serialized size. */
  private static final int EVENT_OVERHEAD_BYTES = 200;

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private final BlockingClientCall<WatchRequest, WatchResponse> call;
  private final EtcdClient client;
  private final WatchCreateRequest firstWatch;
  private final int watchCount;
  private final Runnable probe;
  private final GrowingTimeout responseTimeout;
  private int requestedWatchCount;

  /** {@code probe} runs each second without a response, and throws to end the wait. */
  WatchStream(
      EtcdClient client, long startRevision, int watchCount, boolean isFragmented, Runnable probe) {
    this.client = client;
    this.watchCount = watchCount;
    this.probe = probe;
    responseTimeout = client.getWatchTimeout();
    call = client.openWatch();
    firstWatch =
        WatchCreateRequest.newBuilder()
            .setKey(EtcdClient.ZERO_BYTE)
            .setRangeEnd(EtcdClient.ZERO_BYTE)
            .setStartRevision(startRevision)
            .setFragment(isFragmented)
            .build();
  }

  static long estimateHeapBytes(WatchResponse response) {
    return response.getSerializedSize() + (long) EVENT_OVERHEAD_BYTES * response.getEventsCount();
  }

  /**
   * Returns one response of each watch, in the order of their start revisions. Omits the last
   * watches if the responses exceed {@code maxHeapBytes}, but never the first. With several watches
   * it discards their further responses, so the caller must then close the stream.
   *
   * @throws TooLargeException if a response exceeds the size limit of the channel
   */
  List<WatchResponse> receiveResponses(long maxHeapBytes) {
    // etcd numbers the watches of a stream from zero, and serves them in random order.
    NavigableMap<Long, WatchResponse> responses = new TreeMap<>();
    long expectedCount = watchCount;
    long heapBytes = 0;
    while (responses.size() < expectedCount) {
      WatchResponse response = receiveResponse();
      if (response.getWatchId() < expectedCount
          && responses.putIfAbsent(response.getWatchId(), response) == null) {
        heapBytes += estimateHeapBytes(response);
      }
      while (heapBytes > maxHeapBytes && responses.lastKey() > 0) {
        expectedCount = responses.lastKey();
        heapBytes -= estimateHeapBytes(responses.pollLastEntry().getValue());
      }
    }
    return List.copyOf(responses.values());
  }

  /** Returns the next response that has events or reports a compaction. */
  private WatchResponse receiveResponse() {
    var stopwatch = Stopwatch.createStarted();
    Duration timeout = responseTimeout.getTimeout();
    while (stopwatch.elapsed().compareTo(timeout) < 0) {
      try {
        requestWatches();
        WatchResponse response = call.read(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        if (response == null) {
          throw new UnavailableException("etcd has ended " + this);
        } else if (response.getEventsCount() > 0 || response.getCompactRevision() > 0) {
          client.checkHeader(response.getHeader());
          return response;
        } else if (response.getCanceled()) {
          throw new UnavailableException(
              "etcd has canceled %s: %s".formatted(this, response.getCancelReason()));
        }
      } catch (TimeoutException _) {
        probe.run();
      } catch (StatusException e) {
        String message = "cannot read %s of etcd: %s".formatted(this, e);
        throw e.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED && !firstWatch.getFragment()
            ? new TooLargeException(message)
            : new UnavailableException(message, e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new UnavailableException("interrupted while watching etcd", e);
      }
    }
    responseTimeout.recordExpiry(timeout);
    throw new UnavailableException(
        "etcd has sent no event to %s for %d s".formatted(this, timeout.toSeconds()));
  }

  private void requestWatches() throws StatusException, InterruptedException, TimeoutException {
    for (; requestedWatchCount < watchCount; requestedWatchCount++) {
      long startRevision =
          firstWatch.getStartRevision() + (long) requestedWatchCount * RESPONSE_REVISION_COUNT;
      call.write(
          WatchRequest.newBuilder()
              .setCreateRequest(firstWatch.toBuilder().setStartRevision(startRevision))
              .build(),
          PROBE_INTERVAL.toMillis(),
          TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public String toString() {
    return "the watch from revision " + firstWatch.getStartRevision();
  }

  @Override
  public void close() {
    call.cancel("the watch is closed", null);
    try {
      // The call frees the buffer of a received response only when that is read.
      while (call.read(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS) != null) {}
    } catch (StatusException | TimeoutException _) {
      // The cancellation has ended the call.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
