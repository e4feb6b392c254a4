package io.tidemark.runtime.text;

import io.tidemark.api.InvalidInputException;
import java.time.Duration;

/** Range checks for options, settings and requests. Each throws {@link InvalidInputException}. */
public final class InputChecks {
  private InputChecks() {}

  /** Requires at least one millisecond, the resolution of every duration that a user can give. */
  public static void checkPositive(String parameter, Duration value) {
    if (value.toMillis() <= 0) {
      throw new InvalidInputException(
          "%s must be positive: %s".formatted(parameter, Durations.formatDuration(value)));
    }
  }

  public static void checkPositive(String parameter, long value) {
    if (value <= 0) {
      throw new InvalidInputException("%s must be positive: %d".formatted(parameter, value));
    }
  }

  /** Requires {@code minimum <= value <= maximum}. */
  public static void checkRange(String parameter, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new InvalidInputException(
          "%s must be between %d and %d: %d".formatted(parameter, minimum, maximum, value));
    }
  }
}
