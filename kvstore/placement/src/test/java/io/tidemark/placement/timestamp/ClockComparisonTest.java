package io.tidemark.placement.timestamp;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.rpc.ClockProbe.Reading;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClockComparisonTest {
  private static final Instant NOW = Instant.parse("2026-03-01T12:00:00Z");

  @Test
  void namesTheMajorityThatDisagrees() {
    assertThat(createComparison(3600, 0, 3600).findDisagreement(NOW, 0))
        .contains("its clock is 3600 s behind node-1, 3600 s behind node-3");
  }

  @Test
  void ignoresAMinorityASingleNodeAndSmallOffsets() {
    assertThat(createComparison(3600, 3600, 0, 0).findDisagreement(NOW, 0)).isEmpty();
    assertThat(createComparison(3600).findDisagreement(NOW, 0)).isEmpty();
    assertThat(createComparison(2, 2, -2).findDisagreement(NOW, 0)).isEmpty();
  }

  @Test
  void detectsAStepOfTheLocalClockWithoutANewReading() {
    ClockComparison comparison = createComparison(0, 0);
    Instant later = NOW.plusSeconds(60);
    assertThat(comparison.findDisagreement(later, Duration.ofSeconds(60).toNanos())).isEmpty();
    assertThat(comparison.findDisagreement(later, 0))
        .contains("its clock is 60 s ahead of node-1, 60 s ahead of node-2");
  }

  @Test
  void ignoresAnOffsetThatAPauseDuringTheCallExplains() {
    long pauseNanos = Duration.ofSeconds(10).toNanos();
    var reading = new Reading(NOW, 0, pauseNanos);
    var comparison = new ClockComparison(Map.of("node-1", reading, "node-2", reading));
    assertThat(comparison.findDisagreement(NOW.plusSeconds(10), pauseNanos)).isEmpty();
  }

  private static ClockComparison createComparison(int... offsetSeconds) {
    Map<String, Reading> readings = new HashMap<>();
    for (int offset : offsetSeconds) {
      readings.put("node-" + (readings.size() + 1), new Reading(NOW.plusSeconds(offset), 0, 0));
    }
    return new ClockComparison(readings);
  }
}
