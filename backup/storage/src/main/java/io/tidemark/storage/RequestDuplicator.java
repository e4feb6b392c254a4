package io.tidemark.storage;

import com.google.common.base.Stopwatch;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.Futures;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sends two copies of an idempotent request at once while the latency of storage varies widely, as
 * that of a cloud service does. Otherwise it acts as a {@link RequestHedger}. It suits the few
 * small requests that every publish waits for. Thread-safe. See journal/cloud-lag.md.
 */
public final class RequestDuplicator {
  /** The least gap from the median to the 90th percentile. A copy gains a fraction of that gap. */
  private static final long MIN_SPREAD_MILLIS = 25;

  /**
   * How many requests get no immediate copy after both copies of one have failed. Storage may fail
   * two concurrent writes of one object, and a lack of capacity is no time for more requests.
   */
  private static final int SUSPENDED_REQUEST_COUNT = 100;

  private final RequestHedger hedger;
  private final AtomicInteger remainingSuspendedCount = new AtomicInteger();

  /** {@code hedger} sends the single requests, and keeps the latencies. */
  public RequestDuplicator(RequestHedger hedger) {
    this.hedger = hedger;
  }

  /**
   * Returns the first result that meets {@code isSuccess}. After a failure it waits for the other
   * copy up to the hedge delay, because the loser of two conditional writes can answer first. It
   * then returns or throws as the failed copy did.
   *
   * @param copyListener runs before a second copy is sent
   */
  public <T> T sendRequest(Supplier<T> request, Predicate<T> isSuccess, Runnable copyListener) {
    if (remainingSuspendedCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0
        || hedger.getSpreadMillis() < MIN_SPREAD_MILLIS) {
      return hedger.sendRequest(request, copyListener);
    }
    var copies = new ExecutorCompletionService<T>(hedger.getExecutor());
    copies.submit(() -> timeRequest(request));
    copyListener.run();
    copies.submit(request::get);
    try {
      Future<T> first = copies.take();
      if (hasSucceeded(first, isSuccess)) {
        return first.resultNow();
      }
      Future<T> second = copies.poll(hedger.getDelayMillis(), TimeUnit.MILLISECONDS);
      if (second != null && hasSucceeded(second, isSuccess)) {
        return second.resultNow();
      }
      if (second != null) {
        remainingSuspendedCount.set(SUSPENDED_REQUEST_COUNT);
      }
      return Futures.awaitResult(first);
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
  }

  /** Times one fixed copy, because the faster of two would hide the spread. */
  private <T> T timeRequest(Supplier<T> request) {
    var stopwatch = Stopwatch.createStarted();
    T result = request.get();
    hedger.recordLatency(stopwatch.elapsed());
    return result;
  }

  private static <T> boolean hasSucceeded(Future<T> copy, Predicate<T> isSuccess) {
    return copy.state() == Future.State.SUCCESS && isSuccess.test(copy.resultNow());
  }
}
