package io.tidemark.agent.flush;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class FlushScheduleTest {
  private final FlushSchedule schedule =
      new FlushSchedule(Duration.ofSeconds(3), Duration.ofMillis(300));

  @Test
  void alignedTicksIgnoreThePhase() {
    schedule.beginFlush(MILLISECONDS.toNanos(3010), Instant.ofEpochMilli(3010), false);
    assertThat(getDueMillis()).isEqualTo(6000);
    assertThat(schedule.getTick()).isEqualTo(1);
  }

  @Test
  void keepsTheTickAfterARequestedFlush() {
    beginFlush(300);
    beginFlush(1000);
    assertThat(getDueMillis()).isEqualTo(3300);
  }

  @Test
  void skipsTheTicksThatPassedDuringASlowFlush() {
    beginFlush(300);
    beginFlush(10_000);
    assertThat(getDueMillis()).isEqualTo(12_300);
  }

  private void beginFlush(long startMillis) {
    schedule.beginFlush(MILLISECONDS.toNanos(startMillis), Instant.ofEpochMilli(startMillis), true);
  }

  private long getDueMillis() {
    return schedule.getDelay(0).toMillis();
  }
}
