package io.tidemark.client;

import io.grpc.Deadline;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvResult;
import io.tidemark.runtime.concurrent.RetryLoop;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The retries of one request. Once it has to search for a leader or a region, it frees a slot of
 * the {@link TransactionLimit} until it is closed. Not thread-safe.
 */
final class RequestRetries implements AutoCloseable {
  private static final Set<KvError.Code> ROUTING_ERRORS =
      EnumSet.of(KvError.Code.UNAVAILABLE, KvError.Code.NOT_LEADER, KvError.Code.WRONG_GROUP);

  private final TransactionLimit limit;
  private final RetryLoop backoff;
  private boolean hasFreedSlot;

  RequestRetries(TransactionLimit limit, Deadline deadline) {
    this.limit = limit;
    this.backoff = RetryPolicy.CLIENT_TRAFFIC.startLoop(deadline);
  }

  /**
   * Sleeps until the next attempt is due. One of {@code results} must be an error.
   *
   * @throws UnavailableException at the deadline
   */
  void awaitRetry(List<KvResult> results) {
    if (!hasFreedSlot && results.stream().anyMatch(RequestRetries::isRoutingError)) {
      hasFreedSlot = true;
      limit.freeSlot();
    }
    backoff.awaitRetry(KvDispatcher.describeFirstError(results).orElseThrow());
  }

  @Override
  public void close() {
    if (hasFreedSlot) {
      limit.takeSlot();
    }
  }

  private static boolean isRoutingError(KvResult result) {
    return result.hasError() && ROUTING_ERRORS.contains(result.getError().getCode());
  }
}
