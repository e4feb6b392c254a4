package io.tidemark.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.option.Encoding;
import io.tidemark.runtime.text.Json;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JsonLinesTest {
  private record Write(String commitTs, String commitTime, String key, @Nullable String value) {}

  @ParameterizedTest
  @EnumSource
  void equalsTheTextOfTheMapper(Encoding encoding) {
    var random = new Random(1);
    var lines = new JsonLines(encoding);
    var expected = new StringBuilder();
    long commitTs = Timestamps.fromMillis(1_800_000_000_000L);
    for (int index = 0; index < 300; index++) {
      Key key = Key.ofUtf8("k" + generateText(random, 20));
      ByteString value =
          ByteString.copyFromUtf8(generateText(random, index % 50 == 0 ? 20_000 : 30));
      commitTs += random.nextInt(1 << 18);
      boolean isDelete = random.nextInt(5) == 0;

      lines.addPair(key, value);
      lines.addWrite(new Change(key, commitTs, isDelete ? null : value));

      KeyValueDocument pair = KeyValueDocument.of(key, value, encoding);
      String commitTime = Timestamps.toInstant(commitTs).toString();
      var write = new Write("" + commitTs, commitTime, pair.key(), isDelete ? null : pair.value());
      expected.append(Json.MAPPER.writeValueAsString(pair)).append('\n');
      expected.append(Json.MAPPER.writeValueAsString(write)).append('\n');
    }

    assertThat(lines.takeText()).isEqualTo(expected.toString());
    assertThat(lines.takeText()).isEmpty();
  }

  @Test
  void leavesNoPartOfALineThatItRefuses() {
    var lines = new JsonLines(Encoding.UTF8);

    assertThatThrownBy(() -> lines.addPair(Key.ofUtf8("k"), ByteString.fromHex("ff")))
        .hasMessageContaining("--encoding hex");
    assertThat(lines.takeText()).isEmpty();
  }

  private static String generateText(Random random, int maxLength) {
    int[] codePoints = {0, '\n', 0x1f, '"', '\\', '/', 'a', 0x7f, 0xe9, 0x2028, 0x1f600};
    var text = new StringBuilder();
    random
        .ints(random.nextInt(maxLength), 0, codePoints.length)
        .forEach(index -> text.appendCodePoint(codePoints[index]));
    return text.toString();
  }
}
