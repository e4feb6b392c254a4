package io.tidemark.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttachmentQueueTest {
  private static final byte[] KEY_BYTES = {0, 0, 0, 0, 0, 1, (byte) 0xff};

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 60})
  void drainsEveryRangeOnceInKeyOrder(int sourceCount) {
    var random = new Random(sourceCount);
    List<Key> keys =
        Stream.generate(() -> generateKey(random)).limit(50_000).distinct().sorted().toList();
    List<KeyRange> ranges =
        IntStream.range(1, keys.size())
            .mapToObj(index -> new KeyRange(keys.get(index - 1), keys.get(index)))
            .toList();
    List<List<KeyRange>> sources =
        Stream.<List<KeyRange>>generate(ArrayList::new).limit(sourceCount).toList();
    ranges.forEach(
        range -> sources.get(random.nextInt(1 + random.nextInt(sourceCount))).add(range));
    var queue = new AttachmentQueue();
    sources.forEach(source -> queue.addRanges(source.iterator(), new SharedTimestamp(0, 0)));

    List<KeyRange> drained = new ArrayList<>();
    queue.drainRanges((range, _) -> drained.add(range), PairRunner.SERIAL);

    assertThat(drained).isEqualTo(ranges);
  }

  /** The keys have long common prefixes, and many are prefixes of others. */
  private static Key generateKey(Random random) {
    byte[] bytes = new byte[random.nextInt(24)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return Key.of(ByteString.copyFrom(bytes));
  }
}
