package io.tidemark.coordinator.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.runtime.text.Durations;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeoutException;

/** The responses of a server-streaming call, read by one thread under an idle timeout. */
record ResponseStream<T>(BlockingClientCall<?, T> call, Duration idleTimeout)
    implements AutoCloseable {

  /**
   * Returns the next response, or empty if the server has completed the call.
   *
   * @throws TidemarkException if the call fails, or is idle for {@code idleTimeout}
   */
  Optional<T> readResponse() throws InterruptedException {
    try {
      return Optional.ofNullable(call.read(idleTimeout.toMillis(), MILLISECONDS));
    } catch (TimeoutException e) {
      throw new UnavailableException("no response for " + Durations.formatDuration(idleTimeout), e);
    } catch (StatusException e) {
      throw RpcErrors.fromThrowable(e);
    }
  }

  /**
   * Cancels the call and reads it to its end. A blocking call runs its callbacks only within a
   * read, so a response that had already arrived would otherwise never release its off-heap buffer.
   */
  @Override
  public void close() {
    call.cancel("the caller has closed the stream", null);
    boolean interrupted = Thread.interrupted();
    try {
      while (readResponse().isPresent()) {
        // Discard the response.
      }
    } catch (TidemarkException _) {
      // This is the cancellation, or the failure that preceded it.
    } catch (InterruptedException _) {
      interrupted = true;
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
