package io.tidemark.cli.workload;

import io.tidemark.testkit.workload.SharedKeys;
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

  @Option(
      names = "--burst",
      paramLabel = "DURATION",
      description = "Also offer the payments of this long at once, a quarter into --duration.")
  private @Nullable Duration burst;

  @Option(
      names = "--shared-keys",
      paramLabel = "N",
      description = "Balances that all clients read and write. Default: ${DEFAULT-VALUE}.")
  private int sharedKeyCount;

  @Option(
      names = "--shared-key-rate",
      paramLabel = "PER_S",
      description =
          "Payments a second that all clients together offer to each shared key, at most all of them. Default: ${DEFAULT-VALUE}.")
  private int sharedKeyRate = 15;

  public double getStepFactor() {
    return stepFactor;
  }

  public StressOptions getStressOptions() {
    return new StressOptions(
        longTransactionDuration,
        orphanInterval,
        bulkInterval,
        burst,
        new SharedKeys(sharedKeyCount, sharedKeyRate));
  }
}
