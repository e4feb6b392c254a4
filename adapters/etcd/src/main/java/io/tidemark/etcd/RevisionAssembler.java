package io.tidemark.etcd;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.etcd.proto.Event;
import io.tidemark.etcd.proto.KeyValue;
import io.tidemark.etcd.proto.WatchResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;

/** Groups the events of a watch into whole, consecutive revisions. Not thread-safe. */
final class RevisionAssembler {
  private final LongConsumer compactionCheck;
  private final Deque<Event> events = new ArrayDeque<>();
  private final List<Event> returnedEvents = new ArrayList<>();
  private long returnedRevision;
  private boolean isWithinResponse;

  /** Whether the previous response ended at the member's current revision. */
  private boolean isCaughtUp;

  /**
   * Creates an assembler of the revisions above {@code afterRevision}.
   *
   * @param compactionCheck throws {@link HistoryUnavailableException} for a compacted revision
   */
  RevisionAssembler(long afterRevision, LongConsumer compactionCheck) {
    this.compactionCheck = compactionCheck;
    returnedRevision = afterRevision;
  }

  long getReturnedRevision() {
    return returnedRevision;
  }

  /** Returns the SHA-256 hash of the events of the revision that was returned last. */
  ByteString hashReturnedEvents() {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Event event : returnedEvents) {
      KeyValue pair = event.getKv();
      hasher.putLong(pair.getCreateRevision()).putLong(pair.getVersion()).putLong(pair.getLease());
      for (ByteString bytes : List.of(pair.getKey(), pair.getValue())) {
        hasher.putLong(bytes.size()).putBytes(bytes.asReadOnlyByteBuffer());
      }
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  void addResponse(WatchResponse response) {
    if (response.getCompactRevision() > 0) {
      throw new HistoryUnavailableException(
          "etcd has compacted revision %d, and keeps those from %d on"
              .formatted(returnedRevision, response.getCompactRevision()));
    } else if (response.getCanceled()) {
      throw new UnavailableException("etcd has canceled the watch: " + response.getCancelReason());
    } else if (response.getEventsCount() == 0) {
      // A new watch begins with such a response, and then replays history.
      isCaughtUp = false;
      return;
    }
    long memberRevision = response.getHeader().getRevision();
    long firstRevision = getRevision(response.getEvents(0));
    // A compaction at a revision drops its deletes, and a watch that replays history from exactly
    // there is not canceled (etcd issue 18089). Live events do not come from that history.
    boolean isLive = isCaughtUp && firstRevision == memberRevision;
    if (!isWithinResponse && !isLive && firstRevision > returnedRevision) {
      compactionCheck.accept(firstRevision - 1);
    }
    response.getEventsList().stream()
        .filter(event -> getRevision(event) > returnedRevision)
        .forEach(events::add);
    isWithinResponse = response.getFragment();
    isCaughtUp = getRevision(response.getEventsList().getLast()) == memberRevision;
  }

  /** Returns the next revision, or empty until all of its events have arrived. */
  Optional<SourceCommit> pollCommit() {
    if (events.isEmpty()) {
      return Optional.empty();
    }
    long revision = getRevision(events.getFirst());
    if (revision != returnedRevision + 1) {
      throw new HistoryUnavailableException(
          "etcd's watch sent revision %d after revision %d".formatted(revision, returnedRevision));
    }
    if (isWithinResponse && getRevision(events.getLast()) == revision) {
      return Optional.empty();
    }
    Map<Key, Optional<ByteString>> writes = new HashMap<>();
    returnedEvents.clear();
    while (!events.isEmpty() && getRevision(events.getFirst()) == revision) {
      Event event = events.remove();
      returnedEvents.add(event);
      writes.put(
          Key.of(event.getKv().getKey()),
          event.getType() == Event.Type.DELETE
              ? Optional.empty()
              : Optional.of(event.getKv().getValue()));
    }
    returnedRevision = revision;
    return Optional.of(new SourceCommit(revision, writes));
  }

  private static long getRevision(Event event) {
    return event.getKv().getModRevision();
  }
}
