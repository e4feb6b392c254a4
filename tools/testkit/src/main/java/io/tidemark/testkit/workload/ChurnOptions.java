package io.tidemark.testkit.workload;

import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;

/**
 * The parameters of a churn run.
 *
 * @param operationsPerMinute splits, merges and moves together; leader transfers are additional
 */
public record ChurnOptions(int operationsPerMinute, Duration duration, long seed) {
  private static final int MAX_OPERATIONS_PER_MINUTE = 1_000_000;

  public ChurnOptions {
    InputChecks.checkRange(
        "churn operations per minute", operationsPerMinute, 1, MAX_OPERATIONS_PER_MINUTE);
    InputChecks.checkPositive("duration", duration);
  }
}
