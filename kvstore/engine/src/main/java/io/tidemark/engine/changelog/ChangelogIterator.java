package io.tidemark.engine.changelog;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.engine.proto.ChangelogChunk;
import io.tidemark.engine.proto.ChangelogRecord;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.RowMessages;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Reads exactly the records at a range of offsets, or fails: it never skips one. */
public final class ChangelogIterator implements Iterator<ChangelogRecord>, AutoCloseable {
  private final RowIterator rows;
  private final long endOffset;
  private long nextOffset;
  private Iterator<ChangelogRecord> chunkRecords = Collections.emptyIterator();

  public ChangelogIterator(StorageReader reader, OffsetRange offsets) {
    nextOffset = offsets.first();
    endOffset = offsets.last();
    rows = reader.openIterator(Table.CHANGELOG, List.of(ChunkKey.encodeRangeFrom(nextOffset)));
  }

  public long getNextOffset() {
    return nextOffset;
  }

  @Override
  public boolean hasNext() {
    return nextOffset < endOffset;
  }

  /**
   * Returns the record at {@link #getNextOffset}.
   *
   * @throws HistoryUnavailableException if it has been discarded since the read was prepared
   */
  @Override
  public ChangelogRecord next() {
    if (!chunkRecords.hasNext()) {
      chunkRecords = readChunk();
    }
    nextOffset++;
    return chunkRecords.next();
  }

  private Iterator<ChangelogRecord> readChunk() {
    if (rows.advanceRow()) {
      ByteString row = UnsafeByteOperations.unsafeWrap(rows.getValue());
      ChangelogChunk chunk = RowMessages.parseRow(ChangelogChunk.parser(), row);
      long chunkOffset = ChunkKey.decodeKey(rows.getKey()).endOffset() - chunk.getRecordsCount();
      if (chunkOffset <= nextOffset) {
        return chunk.getRecordsList().listIterator(Math.toIntExact(nextOffset - chunkOffset));
      }
    }
    throw new HistoryUnavailableException("offset " + nextOffset + " has been truncated");
  }

  @Override
  public void close() {
    rows.close();
  }
}
