package io.tidemark.restore.verify;

import io.tidemark.archive.window.VerificationPosition;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.runtime.text.JsonTimestamp;
import java.util.function.UnaryOperator;

/** The state of the verification of the times from {@code fromTs} to {@code toTs}. */
public record VerificationProgress(
    @JsonTimestamp long fromTs,
    @JsonTimestamp long toTs,
    VerificationPosition position,
    ScanTotals totals) {
  VerificationProgress advance(UnaryOperator<VerificationPosition> move, ScanTotals addedTotals) {
    return new VerificationProgress(fromTs, toTs, move.apply(position), totals.plus(addedTotals));
  }
}
