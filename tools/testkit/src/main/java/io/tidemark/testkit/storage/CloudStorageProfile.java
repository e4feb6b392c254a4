package io.tidemark.testkit.storage;

import java.time.Duration;
import java.util.Optional;
import java.util.Random;

/**
 * Adds the latency and errors of a cloud object store: log-normal PUT latency with a median of 100
 * ms and a 99th percentile of 500 ms, a third of that for other requests, and 1% of 503 responses.
 */
public record CloudStorageProfile(Random random) implements StorageRule {
  private static final double PUT_MEDIAN_MILLIS = 100;
  private static final double PUT_P99_MILLIS = 500;
  private static final double STANDARD_NORMAL_P99 = 2.326;
  private static final double ERROR_PROBABILITY = 0.01;

  @Override
  public Optional<StorageFault> chooseFault(StorageRequest request) {
    if (random.nextDouble() < ERROR_PROBABILITY) {
      return Optional.of(StorageFault.Reject.SLOW_DOWN);
    }
    double putMillis =
        PUT_MEDIAN_MILLIS
            * Math.pow(
                PUT_P99_MILLIS / PUT_MEDIAN_MILLIS, random.nextGaussian() / STANDARD_NORMAL_P99);
    return Optional.of(
        new StorageFault.Delay(
            Duration.ofMillis(Math.round(request.isPut() ? putMillis : putMillis / 3))));
  }
}
