package io.tidemark.testkit.bench.lag;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidemark.testkit.workload.ChurnResult;
import io.tidemark.testkit.workload.LedgerResult;

/**
 * The figures of a lag benchmark.
 *
 * @param valid whether at least 95% of the offered writes, and of the churn, completed
 * @param restoreExact whether the backup equalled the history at every checked time
 */
public record LagResult(
    @JsonUnwrapped LagSummary lag,
    @JsonUnwrapped LedgerResult ledger,
    boolean valid,
    boolean restoreExact,
    ChurnResult churn,
    @JsonUnwrapped ResourceUsage usage,
    long seed) {

  /** Returns text for a terminal. */
  public String formatSummary() {
    return String.join(
        "\n",
        lag.formatSummary(),
        ledger.formatSummary(),
        churn.formatSummary(),
        usage.formatSummary(),
        "Valid: %s; restore exact: %s; seed %d".formatted(valid, restoreExact, seed));
  }
}
