package io.tidemark.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.option.Encoding;
import io.tidemark.runtime.text.Json;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JsonLinesTest {
  private record Pair(String key, String value) {}

  private record Write(String commitTs, String commitTime, String key, @Nullable String value) {}

  @ParameterizedTest
  @EnumSource
  void equalsTheTextOfTheMapper(Encoding encoding) {
    var random = new Random(1);
    var lines = new JsonLines(encoding, 0);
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

      var pair = new Pair(encoding.formatKey(key), encoding.formatValue(value));
      String commitTime = Timestamps.toInstant(commitTs).toString();
      var write = new Write("" + commitTs, commitTime, pair.key(), isDelete ? null : pair.value());
      expected.append(Json.MAPPER.writeValueAsString(pair)).append('\n');
      expected.append(Json.MAPPER.writeValueAsString(write)).append('\n');
    }

    assertThat(drainText(lines)).isEqualTo(expected.toString());
    assertThat(drainText(lines)).isEmpty();
  }

  @Test
  void leavesNoPartOfALineThatItRefuses() {
    var lines = new JsonLines(Encoding.UTF8, 0);

    assertThatThrownBy(() -> lines.addPair(Key.ofUtf8("k"), ByteString.fromHex("ff")))
        .hasMessageContaining("--encoding hex");
    assertThat(drainText(lines)).isEmpty();
  }

  @Test
  void refusesAnInvalidByteAtEveryIndex() {
    for (int index = 0; index < 30; index++) {
      byte[] value = "a\"bcdefghijklmnopq\nrstuvwxyz01".getBytes(UTF_8);
      value[index] = (byte) 0xc3;
      var lines = new JsonLines(Encoding.UTF8, 0);

      assertThatThrownBy(() -> lines.addPair(Key.ofUtf8("k"), ByteString.copyFrom(value)))
          .hasMessageContaining("--encoding hex");
    }
  }

  @Test
  void standardOutputKeepsTheOrderOfTextAndLines() {
    var bytes = new ByteArrayOutputStream();
    var output = new StandardOutput(bytes);
    var lines = new JsonLines(Encoding.UTF8, 0);
    lines.addPair(Key.ofUtf8("k"), ByteString.copyFromUtf8("v"));

    output.print("first");
    lines.drainLines(output);
    output.print("last");
    output.flush();

    assertThat(bytes.toString(UTF_8)).isEqualTo("first{\"key\":\"k\",\"value\":\"v\"}\nlast");
  }

  private static String drainText(JsonLines lines) {
    var text = new StringWriter();
    lines.drainLines(new PrintWriter(text));
    return text.toString();
  }

  /** Has runs of plain characters of every length between the others. */
  private static String generateText(Random random, int maxLength) {
    int[] codePoints = {0xe9, 0xa2, 0x710, 0x2028, 0x1f600};
    var text = new StringBuilder();
    for (int count = random.nextInt(maxLength); count > 0; count--) {
      text.appendCodePoint(
          random.nextBoolean()
              ? random.nextInt(128)
              : codePoints[random.nextInt(codePoints.length)]);
      text.repeat('a', random.nextBoolean() ? 0 : random.nextInt(20));
    }
    return text.toString();
  }
}
