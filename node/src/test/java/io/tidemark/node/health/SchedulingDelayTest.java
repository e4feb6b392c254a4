package io.tidemark.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SchedulingDelayTest {
  @Test
  void ignoresOnePauseAndReportsRepeatedOnes() {
    var delay = new SchedulingDelay();

    Stream<Long> mediansMillis =
        Stream.of(900, 1, 2, 300, 400, 3, 4)
            .map(millis -> delay.recordDelay(Duration.ofMillis(millis)).toMillis());

    assertThat(mediansMillis).containsExactly(0L, 1L, 2L, 2L, 300L, 300L, 4L);
  }
}
