package io.tidemark.coordinator.status;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;
import io.tidemark.api.UnavailableException;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** The answer of one source of a status, which must not fail as a whole when a source does. */
sealed interface ReadResult<T> {
  record Success<T>(T value) implements ReadResult<T> {}

  record Failure<T>(Throwable cause) implements ReadResult<T> {}

  /** Waits for {@code future} until {@code deadline}, and then cancels it. */
  static <T> ReadResult<T> awaitResult(Future<T> future, Deadline deadline, String sourceName)
      throws InterruptedException {
    try {
      return new Success<>(future.get(deadline.timeRemaining(NANOSECONDS), NANOSECONDS));
    } catch (ExecutionException e) {
      return new Failure<>(requireNonNull(e.getCause()));
    } catch (TimeoutException e) {
      return new Failure<>(new UnavailableException(sourceName + " did not answer in time", e));
    } finally {
      future.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  default Optional<T> findValue() {
    return this instanceof Success<T>(T value) ? Optional.of(value) : Optional.empty();
  }

  default Optional<Throwable> findFailure() {
    return this instanceof Failure<T>(Throwable cause) ? Optional.of(cause) : Optional.empty();
  }
}
