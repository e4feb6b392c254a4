package io.tidemark.testkit.chaos;

import io.tidemark.testkit.checker.Findings.Violation;
import io.tidemark.testkit.checker.Guarantee;
import io.tidemark.testkit.fault.Fault;
import io.tidemark.testkit.workload.ChurnResult;
import io.tidemark.testkit.workload.LedgerResult;
import java.util.List;
import java.util.Map;

/** What a fault run did and found. */
public record ChaosResult(
    List<Round> rounds,
    LedgerResult ledger,
    ChurnResult churn,
    Map<Guarantee, Long> checkCounts,
    List<Violation> violations) {
  /**
   * Simultaneous faults and their effect.
   *
   * @param commitsPerSecond the rate of payments while the faults lasted
   * @param recoverySeconds from the end of the last fault until lag and commits were normal
   */
  public record Round(
      List<Fault> faults, double commitsPerSecond, double maxLagSeconds, double recoverySeconds) {}
}
