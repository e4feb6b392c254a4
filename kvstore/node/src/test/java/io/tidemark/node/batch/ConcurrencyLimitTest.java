package io.tidemark.node.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
  private static final long TARGET_NANOS = 100;

  private final ConcurrencyLimit limit = new ConcurrencyLimit(Duration.ofNanos(TARGET_NANOS), 0);
  private long nowNanos;

  @Test
  void decreasesOncePerSlowRoundDownToMinimum() {
    assertThat(runRounds(8, TARGET_NANOS + 1))
        .containsExactly(2048, 1434, 1004, 703, 492, 345, 256, 256);
  }

  @Test
  void recoversToMaximumOnceLatencyMeetsTarget() {
    assertThat(runRounds(8, TARGET_NANOS + 1)).endsWith(ConcurrencyLimit.MIN_LIMIT);

    assertThat(runRounds(25, TARGET_NANOS)).isSorted().endsWith(ConcurrencyLimit.MAX_LIMIT);
  }

  /** Returns how many operations each round admitted. They finish one by one. */
  private List<Integer> runRounds(int roundCount, long latencyNanos) {
    List<Integer> admittedCounts = new ArrayList<>();
    while (admittedCounts.size() < roundCount) {
      int admittedCount = 0;
      while (limit.tryStartOperation(1)) {
        admittedCount++;
      }
      for (int index = 0; index < admittedCount; index++) {
        limit.finishOperations(1, nowNanos, nowNanos + latencyNanos);
      }
      nowNanos += latencyNanos;
      admittedCounts.add(admittedCount);
    }
    return admittedCounts;
  }
}
