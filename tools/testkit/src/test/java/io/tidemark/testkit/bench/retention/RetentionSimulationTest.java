package io.tidemark.testkit.bench.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The target deployment with a hundredth of the data and five times its turnover. */
class RetentionSimulationTest {
  private static final long DATA_BYTES = 400_000_000_000L;
  private static final long WRITES_PER_SECOND = 20_000;
  private static final Duration RETENTION = Duration.ofDays(7);

  @Test
  void meetsTheBoundsOfTheTargetOnStorageAndReads() {
    RetentionSimulation.Result result = simulate(DATA_BYTES);

    assertThat(result.peakBytes()).isLessThanOrEqualTo(350_000_000_000_000L / 100);
    assertThat(result.minWindowDays()).isBetween(7.0, 7.1);
    assertThat(result.maxLatestReadRatio()).isLessThanOrEqualTo(1.5);
    assertThat(result.maxReadRatio()).isLessThanOrEqualTo(3);
    assertThat(result.plannedReadRatio()).isCloseTo(result.maxReadRatio(), within(0.01));
  }

  @Test
  void writesFollowTheWriteRateAndNotTheDataSize() {
    long logBytesPerMonth = WRITES_PER_SECOND * 100 * Duration.ofDays(30).toSeconds();

    assertThat(simulate(3 * DATA_BYTES).writtenBytesPerMonth())
        .isBetween(3 * logBytesPerMonth, 5 * logBytesPerMonth);
  }

  private static RetentionSimulation.Result simulate(long dataBytes) {
    return new RetentionSimulation(
            dataBytes, WRITES_PER_SECOND, 2, RETENTION, Duration.ofDays(11), 70_000_000, 50_000_000)
        .runSimulation(_ -> {});
  }
}
