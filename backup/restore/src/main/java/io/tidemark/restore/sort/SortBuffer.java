package io.tidemark.restore.sort;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies of sorted sequences, in large arrays that are reused. Holding the blocks themselves would
 * make the garbage collector copy them and grow the heap to its limit. Not thread-safe.
 */
final class SortBuffer {
  /** With its header, an array of this size fills whole heap regions. */
  private static final int MAX_CHUNK_BYTES = (4 << 20) - 64;

  /** The heap that a sequence needs besides its records. */
  private static final int SEQUENCE_OVERHEAD_BYTES = 512;

  private final long capacityBytes;
  private final int chunkBytes;
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private final List<List<ByteBuffer>> sequences = new ArrayList<>();
  private int usedChunkCount;
  private long usedBytes;

  SortBuffer(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.chunkBytes = (int) Math.min(MAX_CHUNK_BYTES, capacityBytes / 4);
  }

  void addSequence(List<byte[]> blocks) {
    List<ByteBuffer> sequence = new ArrayList<>(blocks.size());
    blocks.forEach(block -> sequence.add(storeBlock(block)));
    sequences.add(sequence);
    usedBytes += SEQUENCE_OVERHEAD_BYTES;
  }

  private ByteBuffer storeBlock(byte[] block) {
    usedBytes += block.length;
    if (block.length > chunkBytes / 8) {
      return ByteBuffer.wrap(block); // It could leave much of a chunk unused.
    }
    if (usedChunkCount == 0 || chunks.get(usedChunkCount - 1).remaining() < block.length) {
      if (usedChunkCount++ == chunks.size()) {
        chunks.add(ByteBuffer.allocate(chunkBytes));
      }
    }
    ByteBuffer chunk = chunks.get(usedChunkCount - 1).put(block);
    return chunk.slice(chunk.position() - block.length, block.length);
  }

  boolean isEmpty() {
    return sequences.isEmpty();
  }

  boolean isFull() {
    return usedBytes >= capacityBytes;
  }

  /** Returns a cursor that is valid until {@link #clear}. */
  RecordCursor openCursor(VersionPolicy policy) {
    return new RecordCursor(sequences.stream().map(List::iterator), policy);
  }

  void clear() {
    sequences.clear();
    chunks.forEach(ByteBuffer::clear);
    usedChunkCount = 0;
    usedBytes = 0;
  }
}
