package io.tidemark.runtime.config;

import io.tidemark.api.InvalidInputException;
import java.time.Duration;

/** Range checks for configuration values. Each throws {@link InvalidInputException}. */
final class ConfigChecks {
  private ConfigChecks() {}

  static void checkPositive(String key, Duration value) {
    checkPositive(key, value.toMillis());
  }

  static void checkPositive(String key, long value) {
    if (value <= 0) {
      throw new InvalidInputException("%s must be positive: %d".formatted(key, value));
    }
  }
}
