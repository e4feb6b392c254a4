package io.tidemark.cli.option;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;

class RangeOptionsTest {
  static final class TestCommand {
    @Mixin RangeOptions options;
  }

  @Test
  void defaultsToAllKeys() {
    assertThat(parseRanges()).isEqualTo(KeyRanges.ALL);
  }

  @Test
  void unitesRangesAndPrefixes() {
    assertThat(parseRanges("--range=..b", "--prefix=b", "--range=x..").ranges())
        .containsExactly(KeyRange.ofUtf8("", "c"), KeyRange.ofUtf8("x", ""));
  }

  @Test
  void encodingAppliesToEarlierOptions() {
    assertThat(parseRanges("--prefix=ff", "--encoding=HEX").ranges())
        .containsExactly(new KeyRange(Key.parseHex("ff"), Key.MAXIMUM));
  }

  @ParameterizedTest
  @CsvSource({
    "--range=.., has no bound",
    "--range=a, expected START..END",
    "--range=b..a, start key must be less",
    "--range=a...b, is ambiguous",
    "--prefix=, key is empty"
  })
  void invalidRangeIsUsageError(String argument, String expectedMessage) {
    assertThatThrownBy(() -> parseRanges(argument))
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static KeyRanges parseRanges(String... arguments) {
    return CommandLine.populateCommand(new TestCommand(), arguments).options.getRanges();
  }
}
