package io.tidemark.coverage;

import io.tidemark.api.KeyRange;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;

/**
 * Merges the sorted ranges that many groups wait to attach into one sorted sequence. It holds one
 * range of each source at a time, so a rebuild never has all regions in memory as objects.
 */
final class AttachmentQueue {

  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  void addRanges(Iterator<KeyRange> sortedRanges, SharedTimestamp shared) {
    if (sortedRanges.hasNext()) {
      KeyRange range = sortedRanges.next();
      byte[] key = range.startKey().getBytes();
      heads.add(new Head(readWord(key, 0), readWord(key, Long.BYTES), range, sortedRanges, shared));
    }
  }

  /** Empties the queue into {@code consumer}, in the order of the start keys. */
  void drainRanges(BiConsumer<KeyRange, SharedTimestamp> consumer) {
    for (Head head = heads.poll(); head != null; head = heads.poll()) {
      consumer.accept(head.range, head.shared);
      addRanges(head.remainingRanges, head.shared);
    }
  }

  /** Returns 8 bytes of {@code key} in big-endian order, padded with zeros. */
  private static long readWord(byte[] key, int offset) {
    long word = 0;
    for (int index = offset; index < offset + Long.BYTES; index++) {
      word = (word << Byte.SIZE) | (index < key.length ? key[index] & 0xff : 0);
    }
    return word;
  }

  /** The next range of one source. The first 16 bytes of its start key decide most comparisons. */
  private record Head(
      long firstWord,
      long secondWord,
      KeyRange range,
      Iterator<KeyRange> remainingRanges,
      SharedTimestamp shared)
      implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      if (firstWord != other.firstWord) {
        return Long.compareUnsigned(firstWord, other.firstWord);
      }
      return secondWord != other.secondWord
          ? Long.compareUnsigned(secondWord, other.secondWord)
          : range.compareTo(other.range);
    }
  }
}
