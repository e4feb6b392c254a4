package io.tidemark.testkit.demo;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.testkit.bench.lag.LagSummary;

/**
 * The outcome of the demo.
 *
 * @param restoreExact whether the restored cluster equals the clients' history at {@code
 *     restoredTs}
 */
public record DemoResult(
    boolean restoreExact,
    @JsonTimestamp long restoredTs,
    long keyCount,
    String expectedChecksum,
    String restoredChecksum,
    long paymentCount,
    @JsonUnwrapped Promotion promotion,
    @JsonUnwrapped LagSummary lag) {
  /**
   * The standby is exact if it equals the history at {@code promotedTs}, and then takes a write.
   */
  public record Promotion(
      boolean promotionExact, @JsonTimestamp long promotedTs, double promotionSeconds) {}
}
