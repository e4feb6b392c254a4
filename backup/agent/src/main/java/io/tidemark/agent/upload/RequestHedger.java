package io.tidemark.agent.upload;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import io.tidemark.agent.metrics.AgentCounters;
import java.time.Duration;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Sends an idempotent request a second time once it has taken longer than most recent ones. A
 * checkpoint waits for the slowest upload of all nodes, so the tail of their latency sets the lag.
 * Thread-safe.
 */
final class RequestHedger {
  private static final int SAMPLE_COUNT = 100;
  private static final int MIN_SAMPLE_COUNT = 15;

  /** Hedges about 6% of requests in a steady state, whatever the latency distribution is. */
  private static final int DELAY_PERCENTILE = 95;

  /** Below this delay a second request costs more than the lag that it can save. */
  private static final long MIN_DELAY_MILLIS = 200;

  /** The delay until there are enough samples. */
  private static final long INITIAL_DELAY_MILLIS = 1000;

  private final EvictingQueue<Long> latenciesMillis = EvictingQueue.create(SAMPLE_COUNT);

  /**
   * Returns or throws as the first copy of {@code request} to finish does. After a failure it does
   * not wait for the other copy, which may hang until its timeout; the caller retries instead.
   */
  void sendRequest(Runnable request) throws InterruptedException {
    var copies = new ExecutorCompletionService<Boolean>(Thread::startVirtualThread);
    var stopwatch = Stopwatch.createStarted();
    copies.submit(request, true);
    Future<Boolean> result = copies.poll(getDelayMillis(), TimeUnit.MILLISECONDS);
    if (result == null) {
      AgentCounters.HEDGED_UPLOADS.inc();
      // The slower copy is left to finish or time out: interrupting it would discard its
      // connection.
      copies.submit(request, true);
      result = copies.take();
    }
    if (result.state() == Future.State.FAILED) {
      Throwables.throwIfUnchecked(result.exceptionNow());
      throw new IllegalStateException(result.exceptionNow());
    }
    recordLatency(stopwatch.elapsed());
  }

  synchronized void recordLatency(Duration latency) {
    latenciesMillis.add(latency.toMillis());
  }

  synchronized long getDelayMillis() {
    if (latenciesMillis.size() < MIN_SAMPLE_COUNT) {
      return INITIAL_DELAY_MILLIS;
    }
    return Math.max(
        MIN_DELAY_MILLIS,
        (long) Quantiles.percentiles().index(DELAY_PERCENTILE).compute(latenciesMillis));
  }
}
