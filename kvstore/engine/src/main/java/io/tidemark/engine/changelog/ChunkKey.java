package io.tidemark.engine.changelog;

import com.google.common.primitives.Longs;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.nio.ByteBuffer;

/**
 * The row key of a changelog chunk. Every component grows from one chunk to the next, so the rows
 * are an index by offset, by timestamp and by size, and none is kept in memory.
 *
 * @param endOffset the exclusive end of the chunk's records
 * @param maxCommitTs the largest commit timestamp in this chunk and all earlier ones
 * @param precedingBytes the total size of all earlier chunks
 */
record ChunkKey(long endOffset, long maxCommitTs, long precedingBytes) {
  static ChunkKey decodeKey(Key rowKey) {
    var buffer = ByteBuffer.wrap(rowKey.getBytes());
    return new ChunkKey(buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  /** Returns the row keys of the chunk that contains {@code offset} and of all later chunks. */
  static KeyRange encodeRangeFrom(long offset) {
    return new KeyRange(Key.wrap(Longs.toByteArray(offset + 1)), StagedChunks.FIRST_ROW);
  }

  Key encodeKey() {
    var buffer = ByteBuffer.allocate(3 * Long.BYTES);
    buffer.putLong(endOffset).putLong(maxCommitTs).putLong(precedingBytes);
    return Key.wrap(buffer.array());
  }
}
