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
    @JsonUnwrapped LagSummary lag) {}
