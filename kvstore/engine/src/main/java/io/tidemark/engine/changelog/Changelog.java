package io.tidemark.engine.changelog;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.Decision;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.Mutation;
import io.tidemark.engine.proto.ChangelogChunk;
import io.tidemark.engine.proto.ChangelogRecord;
import io.tidemark.engine.proto.ChangelogState;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.Table;
import io.tidemark.engine.transaction.Lock;
import java.util.ArrayList;
import java.util.List;

/**
 * The committed writes of a group at consecutive offsets, identical on every replica. The writes of
 * one Raft entry share a row, so a write costs a copy and not a memtable insertion.
 */
public final class Changelog {
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final Storage storage;
  private ChangelogChunk.Builder openChunk = ChangelogChunk.newBuilder();
  private int openChunkBytes;
  private long firstOffset;
  private long endOffset;
  private long maxCommitTs;
  private long totalBytes;

  public Changelog(Storage storage, GroupSnapshot snapshot) {
    this.storage = storage;
    ChangelogState state = snapshot.getChangelog();
    firstOffset = state.getFirstOffset();
    endOffset = state.getEndOffset();
    maxCommitTs = state.getMaxCommitTs();
    totalBytes = state.getTotalBytes();
  }

  /** Returns the offsets from the truncation point to the end. */
  public OffsetRange getOffsets() {
    return new OffsetRange(firstOffset, endOffset);
  }

  /** Returns a bound on all commit timestamps ever appended, which are not in order. */
  public long getMaxCommitTs() {
    return maxCommitTs;
  }

  /** Appends the write of {@code lock}, while the group's closed timestamp is {@code closedTs}. */
  public void appendRecord(Lock lock, long commitTs, long closedTs) {
    ByteString value = lock.value();
    var builder =
        ChangelogRecord.newBuilder()
            .setKey(lock.key().toByteString())
            .setStartTs(lock.startTs())
            .setIsSecondary(lock.isStorable())
            .setCommitTs(commitTs);
    if (value != null) {
      builder.setValue(value);
    }
    if (lock.isStorable()) {
      // A watermark may have passed the lock. No checkpoint up to it makes this record needless.
      maxCommitTs = Math.max(maxCommitTs, closedTs + 1);
    }
    addRecord(builder.build());
  }

  /** Appends a write of a rollback. No lock depends on it, so it is not a decision. */
  public void appendRollbackRecord(Mutation mutation, long commitTs) {
    var builder =
        ChangelogRecord.newBuilder()
            .setKey(mutation.getKey())
            .setStartTs(commitTs)
            .setIsSecondary(true)
            .setCommitTs(commitTs);
    if (mutation.hasValue()) {
      builder.setValue(mutation.getValue());
    }
    addRecord(builder.build());
  }

  private void addRecord(ChangelogRecord record) {
    openChunk.addRecords(record);
    openChunkBytes += record.getSerializedSize();
    endOffset++;
    maxCommitTs = Math.max(maxCommitTs, record.getCommitTs());
    if (openChunkBytes >= MAX_CHUNK_BYTES) {
      sealChunk();
    }
  }

  /** Makes the appended records readable. Call it at the end of each Raft entry. */
  public void sealChunk() {
    if (openChunkBytes == 0) {
      return;
    }
    byte[] row = openChunk.build().toByteArray();
    storage.putRow(
        Table.CHANGELOG, new ChunkKey(endOffset, maxCommitTs, totalBytes).encodeKey(), row);
    totalBytes += row.length;
    openChunk = ChangelogChunk.newBuilder();
    openChunkBytes = 0;
  }

  /** Drops the prefix that {@link #findPrefixEnd} finds. */
  public void truncatePrefix(long maxOffset, long retentionTs) {
    firstOffset = findPrefixEnd(maxOffset, retentionTs);
  }

  /**
   * Returns the end of the longest prefix of whole chunks that ends at or below {@code maxOffset}
   * and has no commit timestamp above {@code retentionTs}.
   */
  long findPrefixEnd(long maxOffset, long retentionTs) {
    sealChunk();
    long prefixEnd = firstOffset;
    long searchEnd = Math.min(maxOffset, endOffset);
    while (prefixEnd < searchEnd) {
      long middle = (prefixEnd + searchEnd) >>> 1;
      ChunkKey chunk = findChunk(middle);
      if (chunk.endOffset() <= maxOffset && chunk.maxCommitTs() <= retentionTs) {
        prefixEnd = chunk.endOffset();
      } else {
        searchEnd = middle;
      }
    }
    return prefixEnd;
  }

  /** Returns the row keys of the truncated chunks, which nothing reads again. */
  public KeyRange getTruncatedRows() {
    return new KeyRange(Key.MINIMUM, ChunkKey.encodeRangeFrom(firstOffset).startKey());
  }

  /** Returns the size of all chunks that have ever been truncated. */
  public long getTruncatedBytes() {
    return totalBytes - estimateBytesFrom(firstOffset);
  }

  public long estimateBytesFrom(long offset) {
    long retainedOffset = Math.max(offset, firstOffset);
    return retainedOffset >= endOffset
        ? 0
        : totalBytes - findChunk(retainedOffset).precedingBytes();
  }

  /** Prepares to read a prefix of {@code offsets} that has about {@code maxBytes}. */
  public PreparedRead<ChangeBatch> prepareRead(OffsetRange offsets, int maxBytes) {
    if (offsets.last() > endOffset) {
      throw new UnavailableException(
          "offsets %s have not been applied: the changelog holds %s"
              .formatted(offsets, getOffsets()));
    }
    if (offsets.first() < firstOffset) {
      throw new HistoryUnavailableException(
          "offsets %s have been truncated: the changelog holds %s"
              .formatted(offsets, getOffsets()));
    }
    return snapshot -> {
      List<Change> changes = new ArrayList<>();
      List<Decision> decisions = new ArrayList<>();
      long byteCount = 0;
      try (var records = new ChangelogIterator(snapshot, offsets)) {
        while (records.hasNext() && (changes.isEmpty() || byteCount < maxBytes)) {
          ChangelogRecord record = records.next();
          Change change = toChange(record);
          if (!record.getIsSecondary()) {
            decisions.add(new Decision(change.key(), record.getStartTs(), change.commitTs()));
          }
          changes.add(change);
          byteCount += change.getLogicalBytes();
        }
      }
      return new ChangeBatch(offsets.first(), changes, decisions);
    };
  }

  public static Change toChange(ChangelogRecord record) {
    return new Change(
        Key.of(record.getKey()),
        record.getCommitTs(),
        record.hasValue() ? record.getValue() : null);
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot
        .getChangelogBuilder()
        .setFirstOffset(firstOffset)
        .setEndOffset(endOffset)
        .setMaxCommitTs(maxCommitTs)
        .setTotalBytes(totalBytes);
  }

  private ChunkKey findChunk(long offset) {
    try (RowIterator rows =
        storage.openIterator(Table.CHANGELOG, List.of(ChunkKey.encodeRangeFrom(offset)))) {
      checkState(rows.advanceRow(), "no chunk contains offset %s of %s", offset, getOffsets());
      return ChunkKey.decodeKey(rows.getKey());
    }
  }
}
