package io.tidemark.runtime.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
  @ParameterizedTest
  @CsvSource({"0s,PT0S", "1500ms,PT1.5S", "90s,PT90S", "10m,PT10M", "36h,PT36H", "7d,P7D"})
  void parsesAndFormats(String text, Duration duration) {
    assertThat(Durations.parseDuration(text)).isEqualTo(duration);
    assertThat(Durations.formatDuration(duration)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "s", "-5s", "1.5s", "5 s", "5M", "5w", "99999999999999999999d"})
  void rejectsOtherForms(String text) {
    assertThatThrownBy(() -> Durations.parseDuration(text))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageEndingWith("'" + text + "'");
  }
}
