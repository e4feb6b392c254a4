package io.tidemark.testkit.bench.lag;

import io.tidemark.api.Timestamps;
import java.time.Instant;

/** The latest checkpoint that had been read from storage at {@code time}. */
public record LagSample(Instant time, long checkpointTs) {
  public double getLagSeconds() {
    return (time.toEpochMilli() - Timestamps.toMillis(checkpointTs)) / 1000.0;
  }
}
