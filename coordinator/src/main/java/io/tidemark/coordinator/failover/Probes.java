package io.tidemark.coordinator.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs connectivity tests concurrently. */
final class Probes {
  static final Duration TIMEOUT = Duration.ofMillis(1500);

  private static final ExecutorService EXECUTOR = Executors.newVirtualThreadPerTaskExecutor();

  private Probes() {}

  /** Returns the results of the {@code probes} that succeed within {@link #TIMEOUT}. */
  static <T> List<T> runProbes(List<Callable<T>> probes) throws InterruptedException {
    return EXECUTOR.invokeAll(probes, TIMEOUT.toMillis(), MILLISECONDS).stream()
        .filter(probe -> probe.state() == Future.State.SUCCESS)
        .map(Future::resultNow)
        .toList();
  }
}
