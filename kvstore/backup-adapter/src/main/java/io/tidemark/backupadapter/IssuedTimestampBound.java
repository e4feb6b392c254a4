package io.tidemark.backupadapter;

import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * An upper bound of the issued timestamps: a new timestamp, which is exact. While placement does
 * not answer, it is the replicated bound, which leads by up to 2 s, so that the last reports before
 * a placement failover are still merged. Thread-safe.
 */
final class IssuedTimestampBound {
  private final Supplier<CompletableFuture<Long>> timestampSource;
  private final LongSupplier replicatedBound;
  private final Duration timeout;
  private volatile CompletableFuture<Long> overdueRequest = CompletableFuture.completedFuture(0L);

  IssuedTimestampBound(
      Supplier<CompletableFuture<Long>> timestampSource,
      LongSupplier replicatedBound,
      Duration timeout) {
    this.timestampSource = timestampSource;
    this.replicatedBound = replicatedBound;
    this.timeout = timeout;
  }

  /** Does not wait for placement again while an earlier request is overdue. */
  long fetchBound() {
    if (overdueRequest.isDone()) {
      CompletableFuture<Long> request = timestampSource.get();
      try {
        return Futures.awaitResult(request, timeout, "a timestamp");
      } catch (UnavailableException _) {
        overdueRequest = request;
      }
    }
    return replicatedBound.getAsLong();
  }
}
