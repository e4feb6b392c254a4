package io.tidemark.testkit.workload;

import io.tidemark.api.InvalidInputException;
import java.time.Duration;

/**
 * The parameters of a churn run.
 *
 * @param operationsPerMinute splits, merges and moves together; leader transfers are additional
 */
public record ChurnOptions(int operationsPerMinute, Duration duration, long seed) {
  private static final int MAX_OPERATIONS_PER_MINUTE = 1_000_000;

  public ChurnOptions {
    if (operationsPerMinute < 1 || operationsPerMinute > MAX_OPERATIONS_PER_MINUTE) {
      throw new InvalidInputException(
          "churn must be from 1 to %d operations per minute: %d"
              .formatted(MAX_OPERATIONS_PER_MINUTE, operationsPerMinute));
    }
    Schedule.checkPositive("duration", duration);
  }
}
