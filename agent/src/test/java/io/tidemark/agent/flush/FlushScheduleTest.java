package io.tidemark.agent.flush;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FlushScheduleTest {
  @Test
  void returnsPositiveDelayToTheNextTick() {
    var schedule = new FlushSchedule(2000, 300);
    assertThat(
            LongStream.of(0, 299, 300, 301, 4299)
                .map(
                    millis -> schedule.getDelayToNextTick(Instant.ofEpochMilli(millis)).toMillis()))
        .containsExactly(300L, 1L, 2000L, 1999L, 1L);
  }
}
