package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KeyRangesTest {
  private final KeyRanges ranges =
      KeyRanges.of(KeyRange.ofUtf8("t", ""), KeyRange.ofUtf8("d", "f"), KeyRange.ofUtf8("b", "d"));

  @Test
  void sortsAndCoalescesRanges() {
    assertThat(ranges).hasToString("[b..f, t..]");
    assertThat(ranges.contains(Key.ofUtf8("b"))).isTrue();
    assertThat(ranges.contains(Key.ofUtf8("f"))).isFalse();
    assertThat(ranges.contains(Key.parseHex("ffff"))).isTrue();
  }

  @Test
  void computesSetOperations() {
    assertThat(ranges.complement()).hasToString("[..b, f..t]");
    assertThat(ranges.clip(KeyRange.ofUtf8("c", "x"))).hasToString("[c..f, t..x]");
    assertThat(ranges.subtract(KeyRanges.of(KeyRange.ofUtf8("c", "x")))).hasToString("[b..c, x..]");
    assertThat(ranges.overlaps(ranges.complement())).isFalse();
  }

  @Test
  void endsPrefixRangeAfterTrailingMaximumBytes() {
    assertThat(KeyRange.ofPrefix(Key.parseHex("61ff"))).hasToString("a\\xff..b");
    assertThat(KeyRange.ofPrefix(Key.parseHex("ffff")).endKey()).isEqualTo(Key.MAXIMUM);
  }

  @Test
  void rejectsInvertedRange() {
    assertThatThrownBy(() -> KeyRange.ofUtf8("z", "a"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessage("range start key must be less than its end key: start='z', end='a'");
  }
}
