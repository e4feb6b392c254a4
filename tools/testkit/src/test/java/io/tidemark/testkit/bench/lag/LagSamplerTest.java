package io.tidemark.testkit.bench.lag;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LagSamplerTest {
  @Test
  void failedAndHungReadsCountAsPreviousValue() throws InterruptedException {
    var readCount = new AtomicInteger();
    var hungRead = new CompletableFuture<Long>();
    LongSupplier reader =
        () ->
            switch (readCount.incrementAndGet()) {
              case 1 -> 42;
              case 2 -> throw new UnavailableException("storage is down");
              default -> hungRead.join();
            };
    try (var sampler = new LagSampler(reader)) {
      assertThat(sampler.collectSamples(Duration.ofMillis(500)))
          .map(LagSample::checkpointTs)
          .containsExactly(42L, 42L, 42L, 42L, 42L);
    } finally {
      hungRead.complete(0L);
    }
  }

  @Test
  void decreasingCheckpointFailsMeasurement() {
    try (var sampler = new LagSampler(new AtomicLong(42)::getAndDecrement)) {
      assertThatThrownBy(() -> sampler.collectSamples(Duration.ofMinutes(1)))
          .hasMessage("the stored checkpoint decreased from 42 to 41");
    }
  }

  @Test
  void summaryUsesNearestRank() {
    List<LagSample> samples =
        LongStream.rangeClosed(1, 200)
            .mapToObj(second -> new LagSample(Instant.ofEpochSecond(201 - second), 0))
            .toList();

    assertThat(LagSummary.fromSamples(samples)).isEqualTo(new LagSummary(100, 198, 200, 200));
  }
}
