package io.tidemark.cli.kv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.cli.option.Encoding;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionLineReaderTest {
  @Test
  void acceptsByteOrderMarkCarriageReturnsBlankLinesAndMissingFinalNewline() throws IOException {
    var reader =
        createReader(
            "\uFEFF{\"id\": \"x\", \"puts\": [{\"key\": \"é\", \"value\": \"\"}]}\r\n \r\n\n"
                + "{\"deletes\": [\"b\"], \"id\": 12345678901234567890}");

    TransactionLine first = reader.readLine().orElseThrow();
    TransactionLine second = reader.readLine().orElseThrow();

    assertThat(first.id().toString()).isEqualTo("\"x\"");
    assertThat(first.writes()).isEqualTo(Map.of(Key.ofUtf8("é"), Optional.of(ByteString.EMPTY)));
    assertThat(second.id().toString()).isEqualTo("12345678901234567890");
    assertThat(second.writes()).isEqualTo(Map.of(Key.ofUtf8("b"), Optional.empty()));
    assertThat(reader.readLine()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"id": 1                                                 | invalid JSON
          [1]                                                      | expected a JSON object
          {} {}                                                    | one JSON object per line
          {"put": []}                                              | unknown field 'put'
          {"puts": [], "puts": []}                                 | Duplicate
          {"puts": {}}                                             | puts must be an array
          {"puts": [{"key": "a"}]}                                 | needs both key and value
          {"puts": [{"key": "a", "value": null}]}                  | value must be a string
          {"deletes": [1]}                                         | must be a string
          {"deletes": [""]}                                        | key is empty
          {"deletes": ["\\ud800"]}                                 | unpaired surrogate
          {"puts": [{"key": "a", "value": ""}], "deletes": ["a"]}  | in both puts and deletes
          {"expect": [{"key": "a"}]}                               | a null value means absent
          {"expect": [{"key": "a", "value": null}, {"key": "a", "value": ""}]} | two different values
          """)
  void rejectsMalformedLineWithItsNumber(String line, String expectedMessage) {
    assertThatThrownBy(createReader("\n" + line + "\n{}")::readLine)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("line 2: ")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void deliversLinesBeforeInvalidUtf8() throws IOException {
    byte[] input = {'{', '}', '\n', '{', (byte) 0xe9, '}', '\n'};
    var reader = new TransactionLineReader(new ByteArrayInputStream(input), Encoding.UTF8);

    assertThat(reader.readLine()).isPresent();
    assertThatThrownBy(reader::readLine)
        .hasMessageContaining("line 2: the input is not valid UTF-8");
  }

  @Test
  void stopsAtKeyLimitBeforeEndOfLine() {
    String keys =
        IntStream.rangeClosed(0, Limits.MAX_TRANSACTION_KEYS)
            .mapToObj("\"%d\","::formatted)
            .collect(Collectors.joining());

    assertThatThrownBy(createReader("{\"deletes\": [" + keys + "unparsable")::readLine)
        .hasMessageContaining("the limit is 100000 keys");
  }

  private static TransactionLineReader createReader(String input) {
    return new TransactionLineReader(
        new ByteArrayInputStream(input.getBytes(UTF_8)), Encoding.UTF8);
  }
}
