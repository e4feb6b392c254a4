package io.tidemark.api.source;

import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A store whose shards come and go, each with its own log and watermark, and which gives its
 * commits their times. Every version is a {@linkplain io.tidemark.api.Timestamps timestamp}, and
 * all writes of a transaction share one, also across shards.
 *
 * <p>Implementations are thread-safe, and several processes use one store at once. Every call
 * returns within a few seconds, or throws {@link UnavailableException}. A call for one shard should
 * not depend on another shard.
 */
public interface ShardedSource extends AutoCloseable {
  /** Returns at least the time of every acknowledged commit, watermark and directory so far. */
  long readTimestamp();

  /** Returns an upper bound of every watermark, if one is available while a shard is not. */
  default long readTimestampBound() {
    return readTimestamp();
  }

  /**
   * Returns the shards up to a recent time. It may omit only those that were removed at or before
   * {@code afterTs}, so it also has a shard that was added and removed since then.
   *
   * @param previous the last result of any process, for a store that keeps no group numbers or
   *     times of addition. The result is stored only if that is still the last.
   * @throws HistoryUnavailableException if the store no longer knows the shards of that time
   */
  ShardDirectory readDirectory(long afterTs, Optional<ShardDirectory> previous);

  /**
   * Returns a recent time at or below which nothing more can commit in {@code shard}. It is below
   * every prepared transaction, and rises also while the shard is idle. Its positions identify the
   * shard's history, for example by the time and the hash of the last log entry.
   */
  SourceWatermark readWatermark(Shard shard);

  /**
   * Returns false unless the shard's history at {@code later}, which has the same history ID and no
   * lower version, includes {@code earlier}. The result may be true if the log at {@code earlier}
   * is discarded, and {@link #openReader} refuses that time and all earlier ones.
   */
  boolean isContinuation(Shard shard, SourceWatermark earlier, SourceWatermark later);

  /**
   * Opens a reader of exactly the shard's commits after {@code afterTs}, in the order of their
   * times. It includes a transaction that was prepared before that time and commits after it.
   *
   * @throws HistoryUnavailableException if the store has discarded any part of those commits
   */
  CommitReader openReader(Shard shard, long afterTs);

  /**
   * Returns the first rows of {@code range} at {@code timestamp}, in key order and up to about
   * {@code maxBytes}. The result is empty only if the range has no row. The time is that of {@code
   * watermark} for a page of the base snapshot, and {@link Shard#addedTs} for a new shard.
   *
   * @throws HistoryUnavailableException if the shard can no longer read that time, or the rows are
   *     not of the history of {@code watermark}
   */
  List<Row> scanSnapshot(
      Shard shard, SourceWatermark watermark, long timestamp, KeyRange range, int maxBytes);

  /** Returns how long each reachable shard keeps a log entry, by the shard's name. */
  default Map<String, Duration> estimateLogWindows() {
    return Map.of();
  }

  @Override
  void close();
}
