package io.tidemark.etcd;

import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Returns the revisions of a watch once it has proved that no compaction has dropped a delete from
 * them. If a compaction has reached them, the proof is that etcd has as many keys as the events
 * imply: a dropped delete makes that number too high at every later revision.
 *
 * <p>It uses one connection, and so reads one history, which a {@link Marker} identifies.
 */
final class WatchReader implements CommitReader {
  private static final int BATCH_BYTES = 4 << 20;
  private static final long UNCOUNTED = -1;

  private final EtcdClient client;
  private final LargeRevisions largeRevisions;
  private final ReaderPace pace;
  private final BooleanSupplier memberSwitch;
  private final RevisionWatch watch;
  private final Deque<Revision> revisions = new ArrayDeque<>();

  /** The number of keys at the watch's returned revision. */
  private long keyCount = UNCOUNTED;

  /** What the last returned revision has put into the marker key; null before the first. */
  private @Nullable Marker lastMarker;

  /**
   * Reads from the one member of {@code client}.
   *
   * @param memberSwitch makes the next reader use another member, and returns whether there is one
   */
  WatchReader(
      EtcdClient client,
      LargeRevisions largeRevisions,
      ReaderPace pace,
      BooleanSupplier memberSwitch,
      long afterRevision) {
    this.client = client;
    this.largeRevisions = largeRevisions;
    this.pace = pace;
    this.memberSwitch = memberSwitch;
    watch = new RevisionWatch(client, afterRevision);
  }

  @Override
  public Optional<SourceCommit> readCommit(long untilVersion) {
    if (revisions.isEmpty() && watch.getReturnedRevision() < untilVersion) {
      bufferRevisions(untilVersion);
    }
    if (revisions.isEmpty() || revisions.getFirst().number() > untilVersion) {
      return Optional.empty();
    }
    Revision revision = revisions.remove();
    lastMarker = new Marker(revision.number(), revision.findMarkerValue());
    return Optional.of(revision.toCommit());
  }

  @Override
  public void checkWatermark(SourceWatermark watermark) {
    Marker.findInWatermark(watermark)
        .ifPresent(expected -> expected.checkEqual(findMarker(expected.revision())));
  }

  /** Prefers the events, because a compaction may have passed them while the watch was open. */
  private Marker findMarker(long number) {
    if (lastMarker != null && lastMarker.revision() == number) {
      return lastMarker;
    }
    while (true) {
      for (Revision revision : revisions) {
        if (revision.number() == number) {
          return new Marker(number, revision.findMarkerValue());
        }
      }
      try {
        Marker marker = Marker.read(client, number);
        watch.checkSameConnection();
        return marker;
      } catch (HistoryUnavailableException e) {
        if (watch.getReturnedRevision() >= number) {
          throw e;
        }
        bufferRevisions(number);
      }
    }
  }

  /** Adds at least one revision. */
  private void bufferRevisions(long untilRevision) {
    long lastRevision = watch.getReturnedRevision();
    pace.startBatch();
    // A member that lags can keep its watch alive for ever. The next reader takes another one.
    long appliedRevision = client.awaitRevision(untilRevision);
    if (keyCount == UNCOUNTED) {
      largeRevisions.checkReadable(client, lastRevision);
      keyCount = client.countKeys(lastRevision).getCount();
    }
    receiveBatch(untilRevision);
    if (client.isCompacted(lastRevision)) {
      checkKeyCount(lastRevision);
    }
    watch.checkSameConnection();
    pace.finishBatch(appliedRevision - lastRevision);
  }

  @Override
  public boolean shouldReopen() {
    return pace.isFallingBehind() && memberSwitch.getAsBoolean();
  }

  private void receiveBatch(long untilRevision) {
    long byteCount = 0;
    while (watch.getReturnedRevision() < untilRevision && byteCount < BATCH_BYTES) {
      Revision revision =
          watch
              .readRevision()
              .orElseGet(() -> largeRevisions.readRevision(client, watch.getReturnedRevision()));
      revisions.add(revision);
      keyCount += revision.computeKeyCountChange();
      byteCount += revision.computeSizeBytes();
    }
  }

  private void checkKeyCount(long compactedRevision) {
    while (client.isCompacted(watch.getReturnedRevision())) {
      receiveBatch(client.readHeader(EtcdClient.CURRENT_REVISION).getRevision());
    }
    long actualCount = client.countKeys(watch.getReturnedRevision()).getCount();
    watch.checkSameConnection();
    if (actualCount != keyCount) {
      throw HistoryUnavailableException.ofDiscardedLog(
          "etcd has compacted revision %d and dropped deletes: it has %d keys at revision %d; expected %d"
              .formatted(compactedRevision, actualCount, watch.getReturnedRevision(), keyCount));
    }
  }

  @Override
  public void close() {
    watch.close();
  }
}
