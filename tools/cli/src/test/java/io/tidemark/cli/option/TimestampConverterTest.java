package io.tidemark.cli.option;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampConverterTest {
  private static final Instant NOW = Instant.parse("2027-01-08T02:05:00Z");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08T02:00:00Z",
        "2027-01-08t02:00:00.000z",
        "2027-01-08 03:00:00+01:00",
        "-5m"
      })
  void parsesEveryFormOfOneTime(String text) {
    assertThat(TimestampConverter.parseTimestamp(text, NOW))
        .isEqualTo(Timestamps.fromInstant(Instant.parse("2027-01-08T02:00:00Z")));
  }

  @Test
  void keepsLogicalCounterOfDecimalTimestamp() {
    long timestamp = Timestamps.fromInstant(NOW) + 7;
    assertThat(TimestampConverter.parseTimestamp(Long.toString(timestamp), NOW))
        .isEqualTo(timestamp);
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-08 02:00:00, is ambiguous because it has no UTC offset",
    "2027-02-30T02:00:00Z, is not a decimal timestamp",
    "9999-01-01T00:00:00Z, is not a decimal timestamp",
    "99999999999999999999, is not a decimal timestamp",
    "1969-12-31T23:59:59Z, is before 1970",
    "20270108, looks like a Unix time or a date",
    "20270108020000, looks like a Unix time or a date",
    "1799373600, looks like a Unix time or a date",
    "1799373600000, looks like a Unix time or a date",
    "1799373600000000, looks like a Unix time or a date",
    "1799373600000000000, looks like a Unix time or a date",
    "-5, duration must be"
  })
  void rejectsInvalidTime(String text, String expectedMessage) {
    assertThatThrownBy(() -> TimestampConverter.parseTimestamp(text, NOW))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }
}
