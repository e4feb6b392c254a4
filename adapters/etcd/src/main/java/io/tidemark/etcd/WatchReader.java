package io.tidemark.etcd;

import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceCommit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Returns the revisions of a watch once it has proved that no compaction has dropped a delete from
 * them. If a compaction has reached them, the proof is that etcd has as many keys as the events
 * imply: a dropped delete makes that number too high at every later revision.
 */
final class WatchReader implements CommitReader {
  private static final int BATCH_BYTES = 4 << 20;
  private static final long UNCOUNTED = -1;

  private final EtcdClient client;
  private final Fingerprints fingerprints;
  private final LargeRevisions largeRevisions;
  private final ReaderPace pace;
  private final BooleanSupplier memberSwitch;
  private final RevisionWatch watch;
  private final Deque<Revision> revisions = new ArrayDeque<>();

  /** The number of keys at the watch's returned revision. */
  private long keyCount = UNCOUNTED;

  /**
   * Reads from the one member of {@code client}.
   *
   * @param memberSwitch makes the next reader use another member, and returns whether there is one
   */
  WatchReader(
      EtcdClient client,
      Fingerprints fingerprints,
      LargeRevisions largeRevisions,
      ReaderPace pace,
      BooleanSupplier memberSwitch,
      long afterRevision) {
    this.fingerprints = fingerprints;
    this.client = client;
    this.largeRevisions = largeRevisions;
    this.pace = pace;
    this.memberSwitch = memberSwitch;
    watch = new RevisionWatch(client, afterRevision);
  }

  @Override
  public Optional<SourceCommit> readCommit(long untilVersion) {
    long lastRevision = watch.getReturnedRevision();
    if (revisions.isEmpty() && lastRevision < untilVersion) {
      pace.startBatch();
      // A member that lags can keep its watch alive for ever. The next reader takes another one.
      long appliedRevision = client.awaitRevision(untilVersion);
      if (keyCount == UNCOUNTED) {
        largeRevisions.checkReadable(client, lastRevision);
        keyCount = client.countKeys(lastRevision).getCount();
      }
      receiveBatch(untilVersion);
      if (client.isCompacted(lastRevision)) {
        checkKeyCount(lastRevision);
      }
      watch.checkSameConnection();
      fingerprints.checkRevision(revisions.getLast());
      pace.finishBatch(appliedRevision - lastRevision);
    }
    return revisions.isEmpty() || revisions.getFirst().number() > untilVersion
        ? Optional.empty()
        : Optional.of(revisions.remove().toCommit());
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
      throw new HistoryUnavailableException(
          "etcd has compacted revision %d and dropped deletes: it has %d keys at revision %d; expected %d"
              .formatted(compactedRevision, actualCount, watch.getReturnedRevision(), keyCount));
    }
  }

  @Override
  public void close() {
    watch.close();
  }
}
