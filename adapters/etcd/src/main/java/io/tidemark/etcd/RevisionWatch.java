package io.tidemark.etcd;

import com.google.common.base.Stopwatch;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.etcd.proto.Event;
import io.tidemark.etcd.proto.WatchCreateRequest;
import io.tidemark.etcd.proto.WatchRequest;
import io.tidemark.etcd.proto.WatchResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive revisions from a watch of all keys, where every revision has an event. It uses
 * no progress notification, which can overtake events (etcd issue 15220). Not thread-safe.
 *
 * <p>A compaction at a revision drops its deletes and does not cancel a watch that replays history
 * from there (etcd issue 18089). The caller must rule that out.
 */
final class RevisionWatch implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** etcd reads the whole backlog of a watch before it sends each part. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(1);

  private final EtcdClient client;
  private final long connectionNumber;
  private final Deque<Event> events = new ArrayDeque<>();
  private @Nullable BlockingClientCall<WatchRequest, WatchResponse> call;
  private long returnedRevision;
  private boolean isWithinResponse;

  /**
   * Set only once a response is too large: etcd builds a fragment in time quadratic in its events.
   */
  private boolean isFragmented;

  /** Watches the revisions above {@code afterRevision} on the one member of {@code client}. */
  RevisionWatch(EtcdClient client, long afterRevision) {
    this.client = client;
    connectionNumber = client.getConnectionNumber();
    returnedRevision = afterRevision;
  }

  long getReturnedRevision() {
    return returnedRevision;
  }

  /** Returns the next revision, which etcd must have committed. */
  Revision readRevision() {
    while (events.isEmpty()
        || (isWithinResponse && getRevision(events.getLast()) == getRevision(events.getFirst()))) {
      addResponse(receiveResponse());
    }
    long revision = getRevision(events.getFirst());
    if (revision != returnedRevision + 1) {
      throw new HistoryUnavailableException(
          "etcd's watch sent revision %d after revision %d".formatted(revision, returnedRevision));
    }
    List<Event> revisionEvents = new ArrayList<>();
    while (!events.isEmpty() && getRevision(events.getFirst()) == revision) {
      revisionEvents.add(events.remove());
    }
    returnedRevision = revision;
    return new Revision(revision, revisionEvents);
  }

  /** Throws {@link UnavailableException} if the member may have restarted since the watch began. */
  void checkSameConnection() {
    if (client.getConnectionNumber() != connectionNumber) {
      throw new UnavailableException(
          "the connection to etcd changed during the watch after revision " + returnedRevision);
    }
  }

  private void addResponse(WatchResponse response) {
    if (response.getCompactRevision() > 0) {
      throw new HistoryUnavailableException(
          "etcd has compacted revision %d, and keeps those from %d on"
              .formatted(returnedRevision + 1, response.getCompactRevision()));
    } else if (response.getCanceled()) {
      throw new UnavailableException("etcd has canceled the watch: " + response.getCancelReason());
    } else if (response.getEventsCount() > 0) {
      events.addAll(response.getEventsList());
      isWithinResponse = response.getFragment();
    }
  }

  private WatchResponse receiveResponse() {
    var stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().compareTo(RESPONSE_TIMEOUT) < 0) {
      try {
        WatchResponse response = getCall().read(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        if (response == null) {
          throw new UnavailableException(
              "etcd has ended the watch after revision " + returnedRevision);
        }
        return response;
      } catch (TimeoutException _) {
        // The member may be paused, or a compaction may have dropped the only events.
        client.checkRetained(returnedRevision);
        checkSameConnection();
      } catch (StatusException e) {
        if (isFragmented || e.getStatus().getCode() != Status.Code.RESOURCE_EXHAUSTED) {
          throw new UnavailableException(
              "cannot watch etcd after revision %d: %s".formatted(returnedRevision, e), e);
        }
        isFragmented = true;
        close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new UnavailableException("interrupted while watching etcd", e);
      }
    }
    throw new UnavailableException(
        "etcd has sent no event after revision %d for %d s"
            .formatted(returnedRevision, RESPONSE_TIMEOUT.toSeconds()));
  }

  private BlockingClientCall<WatchRequest, WatchResponse> getCall()
      throws StatusException, InterruptedException, TimeoutException {
    if (call == null) {
      call = client.openWatch();
      var request =
          WatchCreateRequest.newBuilder()
              .setKey(EtcdClient.ZERO_BYTE)
              .setRangeEnd(EtcdClient.ZERO_BYTE)
              .setStartRevision(returnedRevision + 1)
              .setFragment(isFragmented);
      call.write(
          WatchRequest.newBuilder().setCreateRequest(request).build(),
          EtcdClient.LONG_TIMEOUT.toMillis(),
          TimeUnit.MILLISECONDS);
    }
    return call;
  }

  private static long getRevision(Event event) {
    return event.getKv().getModRevision();
  }

  @Override
  public void close() {
    if (call != null) {
      call.cancel("the watch is closed", null);
      try {
        // The call frees the buffer of a received response only when that is read.
        while (call.read(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS) != null) {}
      } catch (StatusException | TimeoutException _) {
        // The cancellation has ended the call.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      call = null;
    }
  }
}
