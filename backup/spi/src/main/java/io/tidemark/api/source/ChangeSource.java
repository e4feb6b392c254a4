package io.tidemark.api.source;

import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import java.util.List;
import java.util.OptionalLong;

/**
 * A store that a sidecar agent backs up.
 *
 * <p>A <em>version</em> is a non-negative number that orders the commits of the whole store, such
 * as a revision or a log sequence number. All writes of a transaction share one. Versions need not
 * be consecutive or contain a time, but must rise by less than 262,144 per millisecond on average.
 *
 * <p>Implementations are thread-safe, and several processes use one store at once. Every call
 * returns within a few seconds, or throws {@link UnavailableException}.
 */
public interface ChangeSource extends AutoCloseable {
  /**
   * @deprecated see {@link #getConnectionEpoch}
   */
  @Deprecated long NO_EPOCH = 0;

  /**
   * Returns the key range of each partition. The ranges are in order, cover all keys and never
   * change. Each partition has its own log, and one agent reads it. Does no I/O.
   */
  default List<KeyRange> listPartitions() {
    return List.of(KeyRange.ALL);
  }

  /**
   * Returns a watermark whose version is at least that of every commit acknowledged, and of every
   * watermark returned to any process, before this call.
   */
  SourceWatermark readWatermark();

  /**
   * As {@link #readWatermark()}, for a backup that has followed the history {@code historyId}. A
   * source whose servers can belong to several stores asks only that store. It throws {@link
   * UnavailableException} if that one may just be unreachable, because another ID fails every task.
   */
  default SourceWatermark readWatermark(String historyId) {
    return readWatermark();
  }

  /**
   * Returns {@code watermark} with what {@link #isContinuation} needs in its positions, such as a
   * hash of the commit at its version. Unlike {@link #readWatermark}, it may be slow.
   */
  default SourceWatermark addFingerprint(SourceWatermark watermark) {
    return watermark;
  }

  /**
   * Returns false unless the store's history at {@code later}, which has the same ID and no lower
   * version, includes {@code earlier}. A store that keeps its ID when it is restored must override
   * this. Both arguments come from {@link #addFingerprint}. The result may be true if {@link
   * #openReader} refuses {@code earlier} as discarded.
   */
  default boolean isContinuation(SourceWatermark earlier, SourceWatermark later) {
    return true;
  }

  /**
   * @deprecated The sidecar no longer calls it, and compares no scans. Make each watermark unique,
   *     and override {@link #isContinuation} and {@link CommitReader#checkWatermark}.
   */
  @Deprecated
  default long getConnectionEpoch() {
    return NO_EPOCH;
  }

  /**
   * Opens a reader of the commits of {@code partition} above the version of {@code after}. The
   * reader may also return earlier commits, which the caller skips.
   *
   * @throws HistoryUnavailableException if the store has discarded any of those commits
   */
  CommitReader openReader(int partition, SourceWatermark after);

  /**
   * Returns the version of a new task's base snapshot, which is at least that of every earlier
   * watermark. A store that cannot scan at an arbitrary recent version pins a snapshot here.
   */
  default long beginSnapshot() {
    return readWatermark().version();
  }

  /**
   * Returns the first rows of {@code range} at {@code version}, in key order and up to about {@code
   * maxBytes}. The result is empty only if the range has no row.
   *
   * @throws HistoryUnavailableException if the store can no longer read that version
   */
  List<Row> scanSnapshot(long version, KeyRange range, int maxBytes);

  /**
   * As {@link #scanSnapshot(long, KeyRange, int)}, and throws {@link HistoryUnavailableException}
   * unless the rows are of the history of {@code watermark}, whose version is at least {@code
   * version}.
   */
  default List<Row> scanSnapshot(
      SourceWatermark watermark, long version, KeyRange range, int maxBytes) {
    return scanSnapshot(version, range, maxBytes);
  }

  /**
   * Returns the time to live that was granted to a lease which a {@link SourceCommit} or a {@link
   * Row} names, or empty if that lease has ended.
   */
  default OptionalLong readLeaseTtlSeconds(long leaseId) {
    return OptionalLong.empty();
  }

  /**
   * Tells a store that can hold its history, as a replication slot does, that no task needs the
   * commits up to {@code watermark}. Calls can arrive out of order.
   */
  default void releaseHistory(SourceWatermark watermark) {}

  /**
   * Returns the faults that stall no task of {@code historyId}, such as a server that belongs to
   * another store. {@code task status} shows them.
   */
  default List<String> readWarnings(String historyId) {
    return List.of();
  }

  @Override
  void close();
}
