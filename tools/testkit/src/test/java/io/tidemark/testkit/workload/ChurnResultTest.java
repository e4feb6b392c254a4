package io.tidemark.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChurnResultTest {
  @Test
  void comparesCompletedOperationsWithScheduledOnes() {
    assertThat(new ChurnResult(30, 30, 30, 5, 5).hasCompletedFraction(0.95)).isTrue();
    assertThat(new ChurnResult(30, 30, 30, 4, 6).hasCompletedFraction(0.95)).isFalse();
    assertThat(ChurnResult.NONE.hasCompletedFraction(0.95)).isTrue();
  }
}
