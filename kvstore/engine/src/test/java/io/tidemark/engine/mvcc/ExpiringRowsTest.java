package io.tidemark.engine.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExpiringRowsTest {
  private static final byte[] ALPHABET = {0, 1, (byte) 0x80, (byte) 0xff};

  @Test
  void rowKeysSortByKeyThenByDescendingTimestamp() {
    var random = new Random(1);
    for (int round = 0; round < 100_000; round++) {
      Key firstKey = generateKey(random);
      Key secondKey = generateKey(random);
      long firstTs = random.nextLong(Long.MAX_VALUE) >> random.nextInt(64);
      long secondTs = random.nextLong(Long.MAX_VALUE) >> random.nextInt(64);
      Key firstRowKey = ExpiringRows.encodeRowKey(firstKey, firstTs);
      int expectedOrder =
          firstKey.equals(secondKey)
              ? Long.compare(secondTs, firstTs)
              : firstKey.compareTo(secondKey);
      var range = new KeyRange(secondKey, Key.MAXIMUM);

      assertThat(
              Integer.signum(firstRowKey.compareTo(ExpiringRows.encodeRowKey(secondKey, secondTs))))
          .isEqualTo(Integer.signum(expectedOrder));
      assertThat(ExpiringRows.decodeKey(firstRowKey)).isEqualTo(firstKey);
      assertThat(ExpiringRows.encodeRange(range).contains(firstRowKey))
          .isEqualTo(range.contains(firstKey));
    }
  }

  private static Key generateKey(Random random) {
    byte[] bytes = new byte[random.nextInt(4)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = ALPHABET[random.nextInt(ALPHABET.length)];
    }
    return Key.wrap(bytes);
  }
}
