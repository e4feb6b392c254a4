package io.tidemark.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SplitKeyGeneratorTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void choosesPrintableKeyStrictlyInsideRange() {
    for (KeyRange range :
        List.of(KeyRange.ALL, KeyRange.ofUtf8("a/0f", "a/10"), KeyRange.ofUtf8("zz", ""))) {
      Key splitKey = SplitKeyGenerator.chooseSplitKey(range, random).orElseThrow();

      assertThat(splitKey).isStrictlyBetween(range.startKey(), range.endKey());
      assertThat(splitKey.toString()).matches("[a-z/0-9]+");
    }
  }

  @Test
  void findsNoKeyInRangeOfOneKey() {
    Key key = Key.ofUtf8("a");

    assertThat(SplitKeyGenerator.chooseSplitKey(new KeyRange(key, key.getSuccessor()), random))
        .isEmpty();
  }
}
