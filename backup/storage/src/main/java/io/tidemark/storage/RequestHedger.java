package io.tidemark.storage;

import com.google.common.base.Stopwatch;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Sends an idempotent request a second time once it has taken longer than most recent ones. A
 * checkpoint waits for the slowest upload of all nodes, the slowest check of those, and its own
 * write, so the tail of their latency sets the lag. Thread-safe.
 */
public final class RequestHedger {
  private static final int SAMPLE_COUNT = 100;
  private static final int MIN_SAMPLE_COUNT = 15;

  /** Hedges about 10% of requests in a steady state, whatever the latency distribution is. */
  private static final int DELAY_PERCENTILE = 90;

  /** Below this delay a second request costs more than the lag that it can save. */
  private static final long MIN_DELAY_MILLIS = 200;

  /** The delay until there are enough samples. */
  private static final long INITIAL_DELAY_MILLIS = 1000;

  private final EvictingQueue<Long> latenciesMillis = EvictingQueue.create(SAMPLE_COUNT);
  private final Executor executor;

  /** Runs each copy of a request on a virtual thread. */
  public RequestHedger() {
    this(Thread::startVirtualThread);
  }

  /** {@code executor} must start each copy of a request at once. */
  public RequestHedger(Executor executor) {
    this.executor = executor;
  }

  /**
   * Returns or throws as the first copy of {@code request} to finish does. After a failure it does
   * not wait for the other copy, which may hang until its timeout; the caller retries instead.
   * {@code hedgeListener} runs before the second copy is sent.
   */
  public <T> T sendRequest(Supplier<T> request, Runnable hedgeListener) {
    try {
      return raceCopies(request, hedgeListener);
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
  }

  private <T> T raceCopies(Supplier<T> request, Runnable hedgeListener)
      throws InterruptedException {
    var copies = new ExecutorCompletionService<T>(executor);
    var stopwatch = Stopwatch.createStarted();
    copies.submit(request::get);
    Future<T> result = copies.poll(getDelayMillis(), TimeUnit.MILLISECONDS);
    if (result == null) {
      hedgeListener.run();
      // The slower copy is left to finish or time out: interrupting it would discard its
      // connection.
      copies.submit(request::get);
      result = copies.take();
    }
    T value = Futures.awaitResult(result);
    recordLatency(stopwatch.elapsed());
    return value;
  }

  Executor getExecutor() {
    return executor;
  }

  public synchronized void recordLatency(Duration latency) {
    latenciesMillis.add(latency.toMillis());
  }

  public long getDelayMillis() {
    return Math.max(MIN_DELAY_MILLIS, computePercentileMillis(DELAY_PERCENTILE));
  }

  public Duration getMedianLatency() {
    return Duration.ofMillis(computePercentileMillis(50));
  }

  /** Returns the gap from the median to the 90th percentile, or 0 without enough samples. */
  synchronized long getSpreadMillis() {
    return computePercentileMillis(DELAY_PERCENTILE) - computePercentileMillis(50);
  }

  private synchronized long computePercentileMillis(int percentile) {
    return latenciesMillis.size() < MIN_SAMPLE_COUNT
        ? INITIAL_DELAY_MILLIS
        : (long) Quantiles.percentiles().index(percentile).compute(latenciesMillis);
  }
}
