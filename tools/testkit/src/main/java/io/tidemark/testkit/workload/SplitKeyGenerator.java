package io.tidemark.testkit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Makes up split keys for regions whose contents are unknown. */
final class SplitKeyGenerator {
  private static final byte[] ALPHABET = "0123456789abcdef".getBytes(UTF_8);

  private SplitKeyGenerator() {}

  /**
   * Returns a short key strictly inside {@code range}: a prefix of its start key plus one digit, so
   * that printable bounds stay printable. Returns empty if the range is too narrow for that.
   */
  static Optional<Key> chooseSplitKey(KeyRange range, RandomGenerator random) {
    Key startKey = range.startKey();
    int maxPrefixLength = Math.min(startKey.size(), Limits.MAX_KEY_BYTES - 1);
    for (int prefixLength = 0; prefixLength <= maxPrefixLength; prefixLength++) {
      List<Key> candidates = new ArrayList<>();
      for (byte lastByte : ALPHABET) {
        byte[] bytes = Arrays.copyOf(startKey.getBytes(), prefixLength + 1);
        bytes[prefixLength] = lastByte;
        Key candidate = Key.wrap(bytes);
        if (range.contains(candidate) && !candidate.equals(startKey)) {
          candidates.add(candidate);
        }
      }
      if (!candidates.isEmpty()) {
        return Optional.of(candidates.get(random.nextInt(candidates.size())));
      }
    }
    return Optional.empty();
  }
}
