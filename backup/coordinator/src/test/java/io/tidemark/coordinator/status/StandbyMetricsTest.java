package io.tidemark.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.standby.StandbyStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The alerts use these series, which a cluster without a standby lacks. */
class StandbyMetricsTest {
  private static final Instant APPLIED_TIME = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void exportsTheStateTheLagAndTheBlocker() {
    long appliedTs = Timestamps.fromInstant(APPLIED_TIME);
    var spec =
        new StandbySpec(
            "standby",
            "s3://backups",
            new TaskName("payments"),
            null,
            KeyRanges.ALL,
            /* hasAllRanges= */ true,
            Duration.ofMinutes(1),
            IncarnationId.generate(),
            appliedTs,
            null);
    StandbyRecord record =
        StandbyRecord.createInitial(spec)
            .recordApplied(appliedTs)
            .withBlocker(new StandbyRecord.Blocker(StandbyRecord.Reason.NEEDS_SEED, "node-1", ""));

    assertThat(listSeries(Optional.of(StandbyStatus.of(record, APPLIED_TIME.plusSeconds(90)))))
        .containsExactlyInAnyOrder(
            "tidemark_standby_state{state=\"following\",task=\"payments\"} 1.0",
            "tidemark_standby_lag_seconds{task=\"payments\"} 90.0",
            "tidemark_standby_delay_seconds{task=\"payments\"} 60.0",
            "tidemark_standby_blocked{reason=\"needs_seed\",task=\"payments\"} 1.0");
    assertThat(listSeries(Optional.empty())).isEmpty();
  }

  private static List<String> listSeries(Optional<StandbyStatus> status) {
    return StandbyMetrics.createSnapshots(status).stream()
        .flatMap(
            metric ->
                ((GaugeSnapshot) metric)
                    .getDataPoints().stream()
                        .map(
                            point ->
                                metric.getMetadata().getName()
                                    + point.getLabels()
                                    + " "
                                    + point.getValue()))
        .toList();
  }
}
