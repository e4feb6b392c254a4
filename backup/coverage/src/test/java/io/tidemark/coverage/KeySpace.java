package io.tidemark.coverage;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A key space cut into numbered cells, with unbounded ends and bounds that contain 0x00 and 0xff.
 */
record KeySpace(List<Key> bounds) {
  private static final byte[] ALPHABET = {0x00, 0x01, 0x7f, (byte) 0x80, (byte) 0xff};

  static KeySpace generate(Random random, int cellCount) {
    var bounds = new TreeSet<>(List.of(Key.MINIMUM, Key.MAXIMUM));
    while (bounds.size() <= cellCount) {
      byte[] key = new byte[random.nextInt(1, 6)];
      for (int index = 0; index < key.length; index++) {
        key[index] = ALPHABET[random.nextInt(ALPHABET.length)];
      }
      bounds.add(Key.wrap(key));
    }
    return new KeySpace(List.copyOf(bounds));
  }

  int getCellCount() {
    return bounds.size() - 1;
  }

  KeyRange generateRange(Random random, int maxCellCount) {
    int start = random.nextInt(getCellCount());
    int end = Math.min(getCellCount(), start + 1 + random.nextInt(maxCellCount));
    // A round trip through the wire form gives equal keys distinct identities.
    return KeyRange.fromMessage(new KeyRange(bounds.get(start), bounds.get(end)).toMessage());
  }

  IntStream streamCells(KeyRange range) {
    return IntStream.range(
        Collections.binarySearch(bounds, range.startKey()),
        Collections.binarySearch(bounds, range.endKey()));
  }
}
