package io.tidemark.etcd;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.etcd.EtcdClient.TooLargeException;
import io.tidemark.etcd.proto.Event;
import io.tidemark.etcd.proto.WatchResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive revisions from a watch of all keys, where every revision has an event. It uses
 * no progress notification, which can overtake events (etcd issue 15220). Not thread-safe.
 *
 * <p>For each response to a watch that is behind, etcd scans the whole backlog and blocks its
 * writes. One scan serves all watches, so a backlog is read with parallel watches, each for one
 * response. No watch is open while the caller consumes those responses.
 *
 * <p>A compaction at a revision drops its deletes and does not cancel a watch that replays history
 * from there (etcd issue 18089). The caller must rule that out.
 */
final class RevisionWatch implements AutoCloseable {
  /** Each watch lengthens the scan. See journal/other-stores.md. */
  private static final int MAX_WATCH_COUNT = 64;

  private static final int MAX_BUFFER_BYTES = EtcdClient.MAX_WATCH_RESPONSE_BYTES;

  private static final int MAX_FRAGMENTED_EVENT_COUNT = 10_000;

  private final EtcdClient client;
  private final long connectionNumber;
  private final Deque<Event> events = new ArrayDeque<>();
  private @Nullable WatchStream stream;
  private int watchCount = 1;
  private long returnedRevision;
  private boolean isWithinResponse;

  /** The heap size of the last response, summed over its fragments. */
  private long responseBytes;

  /** Not the default: etcd builds a fragment in time quadratic in its events. */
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

  /**
   * Returns the next revision, which etcd must have committed. Skips it and returns empty if it has
   * too many events to receive in fragments.
   */
  Optional<Revision> readRevision() {
    while (events.isEmpty()
        || (isWithinResponse && getRevision(events.getLast()) == getRevision(events.getFirst()))) {
      if (events.size() > MAX_FRAGMENTED_EVENT_COUNT) {
        returnedRevision = getFirstRevision();
        close();
        events.clear();
        isWithinResponse = false;
        isFragmented = false;
        return Optional.empty();
      }
      receiveEvents();
    }
    long revision = getFirstRevision();
    List<Event> revisionEvents = new ArrayList<>();
    while (!events.isEmpty() && getRevision(events.getFirst()) == revision) {
      revisionEvents.add(events.remove());
    }
    returnedRevision = revision;
    return Optional.of(new Revision(revision, revisionEvents));
  }

  private long getFirstRevision() {
    long revision = getRevision(events.getFirst());
    if (revision != returnedRevision + 1) {
      throw createGapException(
          "etcd's watch sent revision %d after revision %d".formatted(revision, returnedRevision));
    }
    return revision;
  }

  /**
   * A member that loads a Raft snapshot continues its watches from an old revision (etcd issue
   * 15271), which may be compacted. So only a read shows that history is lost.
   */
  private TidemarkException createGapException(String lossMessage) {
    return client.isCompacted(returnedRevision)
        ? HistoryUnavailableException.ofDiscardedLog(lossMessage)
        : new UnavailableException(
            "etcd's watch has not continued after revision " + returnedRevision);
  }

  /** Throws {@link UnavailableException} if the member may have restarted since the watch began. */
  void checkSameConnection() {
    client.checkConnection(connectionNumber);
  }

  private void receiveEvents() {
    List<WatchResponse> responses;
    try {
      responses = getStream().receiveResponses(MAX_BUFFER_BYTES);
    } catch (TooLargeException _) {
      close();
      isFragmented = watchCount == 1;
      watchCount = Math.ceilDiv(watchCount, 2);
      return;
    }
    addResponse(responses.getFirst());
    for (WatchResponse response : responses.subList(1, responses.size())) {
      if (response.getEventsCount() == 0
          || getRevision(response.getEvents(0)) != getRevision(events.getLast()) + 1) {
        // The next stream starts at the missing revision, and reports it if it is compacted.
        break;
      }
      addResponse(response);
    }
    if (!isWithinResponse) {
      updateWatchCount(responses.getFirst().getHeader().getRevision());
    }
  }

  private void addResponse(WatchResponse response) {
    if (response.getCompactRevision() > 0) {
      throw createGapException(
          "etcd has compacted revision %d, and keeps those from %d on"
              .formatted(returnedRevision + 1, response.getCompactRevision()));
    }
    events.addAll(response.getEventsList());
    responseBytes =
        (isWithinResponse ? responseBytes : 0) + WatchStream.estimateHeapBytes(response);
    isWithinResponse = response.getFragment();
  }

  /** Keeps the stream only if it has one watch, and one suffices for the remaining backlog. */
  private void updateWatchCount(long currentRevision) {
    long remainingResponseCount =
        Math.ceilDiv(
            currentRevision - getRevision(events.getLast()), WatchStream.RESPONSE_REVISION_COUNT);
    int nextWatchCount =
        Math.clamp(
            Math.min(remainingResponseCount, MAX_BUFFER_BYTES / responseBytes), 1, MAX_WATCH_COUNT);
    if (watchCount > 1 || nextWatchCount > 1) {
      close();
      isFragmented = false;
    }
    watchCount = nextWatchCount;
  }

  private WatchStream getStream() {
    if (stream == null) {
      // A slow link needs fragments too: the timeout discards a response that is still arriving.
      // Fragments of small events time out as well, so the attempts alternate.
      boolean needsFragments =
          isFragmented || (watchCount == 1 && client.getWatchTimeout().hasOddExpiryCount());
      stream =
          new WatchStream(
              client, returnedRevision + 1, watchCount, needsFragments, this::probeMember);
    }
    return stream;
  }

  /** The member may be paused, or a compaction may have dropped the only events. */
  private void probeMember() {
    client.checkRetained(returnedRevision);
    checkSameConnection();
  }

  private static long getRevision(Event event) {
    return event.getKv().getModRevision();
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
