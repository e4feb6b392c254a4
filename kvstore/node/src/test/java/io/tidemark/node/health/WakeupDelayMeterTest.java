package io.tidemark.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WakeupDelayMeterTest {
  private final WakeupDelayMeter meter = new WakeupDelayMeter();

  @Test
  void ignoresASinglePause() {
    LongStream.of(1, 9000, 2, 3).mapToObj(Duration::ofMillis).forEach(meter::recordPeriod);
    assertThat(meter.findDelay()).isEmpty();

    meter.recordPeriod(Duration.ofMillis(1));
    assertThat(meter.findDelay()).contains(Duration.ofMillis(2));
  }

  @Test
  void sleepsForTheWholePeriod() throws InterruptedException {
    var stopwatch = Stopwatch.createStarted();
    for (int index = 0; index < 5; index++) {
      meter.sleepAndMeasure(Duration.ofMillis(20));
    }

    assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(100));
    assertThat(meter.findDelay()).isPresent();
  }
}
