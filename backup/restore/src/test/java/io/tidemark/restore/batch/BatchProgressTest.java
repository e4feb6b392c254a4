package io.tidemark.restore.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import org.junit.jupiter.api.Test;

class BatchProgressTest {
  /** A resumed restore replaces the record by comparing its text, so that must not change. */
  @Test
  void readsAndWritesFirstFormat() {
    String json =
        """
        {"incarnation":"a1","timestamp":300,"ranges":"[a..b\\\\x0a, x..]","next_key_hex":"6100"}\
        """;
    KeyRanges ranges = KeyRanges.of(KeyRange.ofUtf8("a", "b\n"), KeyRange.ofUtf8("x", ""));
    var expected =
        new BatchProgress("a1", 300, ranges.toString(), "", null, null, null, null, null)
            .withNextKey(Key.parseHex("6100"));

    assertThat(expected.toJson()).isEqualTo(json);
    assertThat(BatchProgress.parse(json)).isEqualTo(expected);
  }

  @Test
  void readsAndWritesTheMinimumVersion() {
    String json =
        """
        {"incarnation":"a1","timestamp":300,"ranges":"[..]","next_key_hex":"","min_version":20007}\
        """;
    var expected = new BatchProgress("a1", 300, "[..]", "", null, null, null, 20_007L, null);

    assertThat(expected.toJson()).isEqualTo(json);
    assertThat(BatchProgress.parse(json)).isEqualTo(expected);
    assertThat(expected.markRaised().toJson()).isEqualTo(json.replace("min_", "raised_"));
  }
}
