package io.tidemark.testkit.workload;

import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Traffic that is harder than evenly spread payments. Null disables a kind.
 *
 * @param longTransactionDuration how long one transaction after another holds its locks
 * @param orphanInterval how often a client stops between prewrite and commit
 * @param bulkInterval how often a transaction writes 10,000 keys
 * @param burst the payments of this long also arrive at once, a quarter into the measured period
 */
public record StressOptions(
    @Nullable Duration longTransactionDuration,
    @Nullable Duration orphanInterval,
    @Nullable Duration bulkInterval,
    @Nullable Duration burst,
    SharedKeys sharedKeys) {
  public static final StressOptions NONE =
      new StressOptions(null, null, null, null, SharedKeys.NONE);

  public StressOptions {
    checkPositive("long transaction duration", longTransactionDuration);
    checkPositive("orphan interval", orphanInterval);
    checkPositive("bulk interval", bulkInterval);
    checkPositive("burst", burst);
  }

  private static void checkPositive(String name, @Nullable Duration duration) {
    if (duration != null) {
      InputChecks.checkPositive(name, duration);
    }
  }
}
