package io.tidemark.runtime.text;

import com.google.common.collect.ImmutableMap;
import io.tidemark.api.InvalidInputException;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text form of durations in options and configuration: {@code 500ms}, {@code 2s}, {@code 7d}.
 */
public final class Durations {
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,9})([a-z]+)");

  /** In descending order of length. */
  private static final ImmutableMap<String, Duration> UNITS =
      ImmutableMap.of(
          "d", Duration.ofDays(1),
          "h", Duration.ofHours(1),
          "m", Duration.ofMinutes(1),
          "s", Duration.ofSeconds(1),
          "ms", Duration.ofMillis(1));

  private Durations() {}

  /** Parses a non-negative integer followed by a unit, or throws {@link InvalidInputException}. */
  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text);
    Duration unit = matcher.matches() ? UNITS.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new InvalidInputException(
          "duration must be an integer followed by ms, s, m, h or d, such as 500ms or 7d: '%s'"
              .formatted(text));
    }
    return unit.multipliedBy(Long.parseLong(matcher.group(1)));
  }

  /** Returns {@code duration} in seconds, with the fraction. */
  public static double toSeconds(Duration duration) {
    return duration.toNanos() / 1e9;
  }

  /** Formats whole milliseconds in the largest unit that represents them exactly. */
  public static String formatDuration(Duration duration) {
    long millis = duration.toMillis();
    for (Map.Entry<String, Duration> unit : UNITS.entrySet()) {
      long unitMillis = unit.getValue().toMillis();
      if (millis != 0 && millis % unitMillis == 0) {
        return millis / unitMillis + unit.getKey();
      }
    }
    return "0s";
  }
}
