package io.tidemark.cli.workload;

import io.tidemark.testkit.workload.StressOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that add harder cases to the ledger's reference load. */
public final class LedgerStressOptions {
  @Option(
      names = "--step-factor",
      paramLabel = "X",
      description = "Multiply the rate by X halfway through --duration. Default: 1.")
  private double stepFactor = 1;

  @Option(
      names = "--long-transaction",
      paramLabel = "DURATION",
      description = "Also run transactions, one at a time, that hold their locks this long.")
  private @Nullable Duration longTransactionDuration;

  @Option(
      names = "--orphan-interval",
      paramLabel = "DURATION",
      description = "Also abandon a transaction between prewrite and commit this often.")
  private @Nullable Duration orphanInterval;

  @Option(
      names = "--bulk-interval",
      paramLabel = "DURATION",
      description = "Also commit a transaction of 10,000 keys this often.")
  private @Nullable Duration bulkInterval;

  public double getStepFactor() {
    return stepFactor;
  }

  public StressOptions getStressOptions() {
    return new StressOptions(longTransactionDuration, orphanInterval, bulkInterval);
  }
}
