package io.tidemark.testkit.bench.advancer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.coverage.Advancer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyntheticStoreTest {
  private static final IncarnationId INCARNATION = new IncarnationId("benchmark");

  /** The benchmark relies on this, also when a delayed flush is followed closely by the next. */
  @ParameterizedTest
  @ValueSource(ints = {160, 130, 20})
  void latestFlushAloneDecidesTheCheckpoint(int gapMillis) {
    var store =
        new SyntheticStore(
            new AdvancerOptions(
                /* nodeCount= */ 40,
                /* regionCount= */ 4000,
                /* churnPerMinute= */ 6000,
                /* writesPerSecond= */ 53_000,
                /* deltaReports= */ true,
                /* flushInterval= */ Duration.ofMillis(160),
                /* slowNodeDelay= */ Duration.ZERO,
                /* duration= */ Duration.ofSeconds(4),
                /* seed= */ 1,
                List.of()));
    long closedTs = Timestamps.fromInstant(Instant.parse("2026-01-01T00:00:00Z"));
    var advancer =
        new Advancer(INCARNATION, KeyRanges.ALL, Timestamps.minus(closedTs, Duration.ofSeconds(5)));
    for (int sequence = 1; sequence <= 100; sequence++) {
      closedTs = Timestamps.plus(closedTs, Duration.ofMillis(gapMillis));
      store.applyChurn(Timestamps.minus(closedTs, Duration.ofSeconds(1)));
      List<Watermark> watermarks = store.closeTimestamp(closedTs);
      List<StreamFlush> streams =
          watermarks.stream()
              .map(watermark -> new StreamFlush(0, watermark.foldRecentLocks(KeyRanges.ALL)))
              .toList();
      advancer.mergeReport(new FlushReport(INCARNATION, "node", 1, sequence, streams));

      assertThat(advancer.findMinimumTs())
          .as("sequence=%d", sequence)
          .hasValue(watermarks.stream().mapToLong(Watermark::getLowestTs).min().orElseThrow());
    }
  }
}
