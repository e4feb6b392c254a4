package io.tidemark.coverage;

import io.tidemark.api.KeyRange;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A range that is queued to follow a shared timestamp, ordered by start key. The first 16 bytes of
 * that key are stored inline, because loading a key costs three cache misses.
 */
record Attachment(long firstKeyWord, long secondKeyWord, KeyRange range, SharedTimestamp shared)
    implements Comparable<Attachment> {

  static Attachment of(KeyRange range, SharedTimestamp shared) {
    var prefix = ByteBuffer.wrap(Arrays.copyOf(range.startKey().getBytes(), 2 * Long.BYTES));
    return new Attachment(prefix.getLong(), prefix.getLong(), range, shared);
  }

  @Override
  public int compareTo(Attachment other) {
    if (firstKeyWord != other.firstKeyWord) {
      return Long.compareUnsigned(firstKeyWord, other.firstKeyWord);
    }
    return secondKeyWord != other.secondKeyWord
        ? Long.compareUnsigned(secondKeyWord, other.secondKeyWord)
        : range.compareTo(other.range);
  }
}
