package io.tidemark.coordinator.statemachine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class PublishPacerTest {
  private static final OptionalLong PUBLISHED_TS = OptionalLong.of(Timestamps.fromMillis(1000));

  private final PublishPacer pacer = new PublishPacer(Duration.ofSeconds(2));

  @Test
  void publishesEachFlushOfAShortIntervalAtOnce() {
    long publishedTs = Timestamps.fromInstant(Instant.EPOCH);
    assertThat(
            new PublishPacer(Duration.ofMillis(100))
                .shouldPublish(
                    OptionalLong.of(publishedTs),
                    Timestamps.plus(publishedTs, Duration.ofMillis(90)),
                    0))
        .isTrue();
  }

  @Test
  void publishesFirstCheckpointAndLargeGainAtOnce() {
    assertThat(pacer.shouldPublish(OptionalLong.empty(), Timestamps.fromMillis(1000), 0)).isTrue();
    assertThat(pacer.shouldPublish(PUBLISHED_TS, Timestamps.fromMillis(1100), 0)).isTrue();
  }

  @Test
  void publishesSmallGainAfterItHasWaited() {
    long minimumTs = PUBLISHED_TS.getAsLong() + 1;

    assertThat(pacer.shouldPublish(PUBLISHED_TS, minimumTs, MILLISECONDS.toNanos(500))).isFalse();
    assertThat(pacer.shouldPublish(PUBLISHED_TS, minimumTs, MILLISECONDS.toNanos(599))).isFalse();
    assertThat(pacer.shouldPublish(PUBLISHED_TS, minimumTs, MILLISECONDS.toNanos(600))).isTrue();
  }

  @Test
  void neverPublishesWithoutGain() {
    assertThat(pacer.shouldPublish(PUBLISHED_TS, PUBLISHED_TS.getAsLong(), 0)).isFalse();
    assertThat(pacer.shouldPublish(PUBLISHED_TS, PUBLISHED_TS.getAsLong(), SECONDS.toNanos(9)))
        .isFalse();
  }
}
