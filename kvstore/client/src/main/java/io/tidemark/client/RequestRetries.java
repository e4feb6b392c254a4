package io.tidemark.client;

import io.grpc.Deadline;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvResult;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryLoop;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.List;

/**
 * The retries of one request. It frees a slot of the {@link TransactionLimit} until it is closed,
 * once it waits for something that may take arbitrarily long: a leader, a region, an overloaded
 * group, or a lock whose owner runs application code. Not thread-safe.
 */
final class RequestRetries implements AutoCloseable {
  private final TransactionLimit limit;
  private final RetryLoop backoff;
  private final Deadline slotDeadline;
  private boolean hasFreedSlot;

  /** A request that only locks block keeps its slot for {@code slotTimeout}. */
  RequestRetries(TransactionLimit limit, Duration slotTimeout, Deadline deadline) {
    this.slotDeadline = Deadlines.createDeadline(slotTimeout);
    this.limit = limit;
    this.backoff = RetryPolicy.CLIENT_TRAFFIC.startLoop(deadline);
  }

  /**
   * Sleeps until the next attempt is due. One of {@code results} must be an error.
   *
   * @throws UnavailableException at the deadline
   */
  void awaitRetry(List<KvResult> results) {
    if (!hasFreedSlot && (isOverdue() || results.stream().anyMatch(RequestRetries::isRefused))) {
      hasFreedSlot = true;
      limit.freeSlot();
    }
    backoff.awaitRetry(FailureDescriber.describeFirstError(results).orElseThrow());
  }

  /** Returns whether the request has taken longer than {@code slotTimeout}. */
  boolean isOverdue() {
    return slotDeadline.isExpired();
  }

  @Override
  public void close() {
    if (hasFreedSlot) {
      limit.takeSlot();
    }
  }

  private static boolean isRefused(KvResult result) {
    return result.hasError() && result.getError().getCode() != KvError.Code.LOCKED;
  }
}
