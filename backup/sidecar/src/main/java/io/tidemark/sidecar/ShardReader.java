package io.tidemark.sidecar;

import static com.google.common.base.Preconditions.checkState;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns one shard into changelog records. Not thread-safe.
 *
 * <p>From the shard's addition on, offsets are timestamps: {@code [first, last)} holds the commits
 * above {@code first} up to {@code last}. The offsets below it hold the rows that the shard had at
 * its addition, one each and in key order. So every process returns the same records for an offset,
 * and no watermark of a new shard is reported before its rows are stored.
 */
final class ShardReader implements StreamReader {
  private static final long MAX_INITIAL_ROW_COUNT = 1L << 40;

  private final ShardedSource source;
  private final Shard shard;
  private final ShardHistory history;
  private @Nullable CommitReader commits;
  private long nextOffset;

  /** The initial rows below this key have been scanned. They end at {@link #scannedOffset}. */
  private Key scannedKey;

  private long scannedOffset;

  ShardReader(ShardedSource source, Shard shard, ShardHistory history, long firstOffset) {
    this.source = source;
    this.shard = shard;
    this.history = history;
    nextOffset = firstOffset;
    scannedKey = shard.range().startKey();
    scannedOffset = shard.addedTs() - MAX_INITIAL_ROW_COUNT;
  }

  /** Returns the offset at which the shard's stream begins for a task with {@code startTs}. */
  static long getFirstOffset(Shard shard, long startTs) {
    return shard.addedTs() <= startTs ? startTs : shard.addedTs() - MAX_INITIAL_ROW_COUNT;
  }

  @Override
  public boolean isAt(GroupId group, long offset) {
    return shard.group().equals(group) && nextOffset == offset;
  }

  @Override
  public ChangeBatch readBatch(OffsetRange offsets, int maxBytes) {
    ShardHistory.State state = history.readState();
    history.checkOrigin(state, offsets.last());
    if (state.closedTs() < offsets.last()) {
      throw new UnavailableException(
          "the metadata servers have lost the watermark %s of shard %s"
              .formatted(offsets.last(), shard.group()));
    }
    var records = new CommitRecords(shard.range());
    if (nextOffset < shard.addedTs()) {
      readInitialRows(state.toWatermark(), records, maxBytes);
    } else {
      readCommits(state.toWatermark(), offsets.last(), records, maxBytes);
    }
    return records.toBatch(offsets.first(), nextOffset);
  }

  /** Reads until it has a new row. A reader that resumes has to count the stored ones again. */
  private void readInitialRows(SourceWatermark watermark, CommitRecords records, int maxBytes) {
    Key endKey = shard.range().endKey();
    while (scannedOffset <= nextOffset) {
      List<Row> rows =
          scannedKey.compareTo(endKey) < 0
              ? source.scanSnapshot(
                  shard, watermark, shard.addedTs(), new KeyRange(scannedKey, endKey), maxBytes)
              : List.of();
      if (rows.isEmpty()) {
        nextOffset = shard.addedTs();
        return;
      }
      for (Row row : rows) {
        checkState(
            row.key().compareTo(scannedKey) >= 0,
            "shard %s returned rows out of key order",
            shard.group());
        scannedKey = row.key().getSuccessor();
        if (scannedOffset++ >= nextOffset) {
          records.addWrite(
              shard.addedTs(), new Change(row.key(), shard.addedTs(), row.value(), row.lease()));
        }
      }
    }
    nextOffset = scannedOffset;
  }

  private void readCommits(
      SourceWatermark watermark, long untilTs, CommitRecords records, int maxBytes) {
    if (commits == null) {
      commits = source.openReader(shard, nextOffset);
    }
    while (nextOffset < untilTs && records.getHeapBytes() < maxBytes) {
      SourceCommit commit =
          commits.readCommit(untilTs).orElseGet(() -> new SourceCommit(untilTs, Map.of()));
      checkState(
          nextOffset < commit.version() && commit.version() <= untilTs,
          "shard %s returned version %s; expected one above %s and at most %s",
          shard.group(),
          commit.version(),
          nextOffset,
          untilTs);
      records.addCommit(commit, commit.version());
      nextOffset = commit.version();
    }
    commits.checkWatermark(watermark);
  }

  @Override
  public boolean shouldReopen() {
    return commits != null && commits.shouldReopen();
  }

  @Override
  public void close() {
    if (commits != null) {
      commits.close();
    }
  }
}
