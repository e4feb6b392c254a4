package io.tidemark.restore.sort;

import io.tidemark.archive.format.Records;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Iterator;

/**
 * The position of a merge in one sorted sequence of blocks. It caches the first 16 bytes of the
 * current key, so that most comparisons do not touch the blocks, which exceed the CPU's caches.
 */
final class MergeInput {
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final Iterator<ByteBuffer> blocks;
  private int nextOffset;
  private int endOffset;

  byte[] block = new byte[0];
  int offset;
  long highPrefix;
  long lowPrefix;
  boolean isExhausted;

  MergeInput(Iterator<ByteBuffer> blocks) {
    this.blocks = blocks;
    advanceRecord();
  }

  void advanceRecord() {
    if (nextOffset == endOffset && !advanceBlock()) {
      isExhausted = true;
      highPrefix = ~0L;
      lowPrefix = ~0L;
      return;
    }
    offset = nextOffset;
    nextOffset += Records.getSize(block, offset);
    int keyOffset = Records.getKeyOffset(offset);
    int keyLength = Records.getKeyLength(block, offset);
    highPrefix = readPrefix(keyOffset, keyLength);
    lowPrefix = readPrefix(keyOffset + Long.BYTES, keyLength - Long.BYTES);
  }

  private boolean advanceBlock() {
    while (blocks.hasNext()) {
      ByteBuffer records = blocks.next();
      block = records.array();
      nextOffset = records.arrayOffset();
      endOffset = nextOffset + records.remaining();
      if (records.hasRemaining()) {
        return true;
      }
    }
    return false;
  }

  /** Reads up to 8 of {@code length} bytes at {@code start}, padded with zeros. */
  private long readPrefix(int start, int length) {
    if (length >= Long.BYTES) {
      return (long) BIG_ENDIAN_LONG.get(block, start);
    }
    long prefix = 0;
    for (int index = 0; index < length; index++) {
      prefix |= Byte.toUnsignedLong(block[start + index]) << (Long.SIZE - Byte.SIZE * (index + 1));
    }
    return prefix;
  }

  /** Returns whether this record sorts before that of {@code other}. An exhausted input is last. */
  boolean precedes(MergeInput other) {
    if (highPrefix != other.highPrefix) {
      return Long.compareUnsigned(highPrefix, other.highPrefix) < 0;
    }
    if (lowPrefix != other.lowPrefix) {
      return Long.compareUnsigned(lowPrefix, other.lowPrefix) < 0;
    }
    if (isExhausted || other.isExhausted) {
      return !isExhausted;
    }
    int order = Records.compareRecords(block, offset, other.block, other.offset);
    // A merge keeps the first copy of a version.
    return order != 0
        ? order < 0
        : Records.getCopyRank(block, offset) > Records.getCopyRank(other.block, other.offset);
  }
}
