package io.tidemark.runtime.concurrent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/** Creates deadlines and waits under them. An interrupt is not a retryable failure here. */
public final class Deadlines {
  private Deadlines() {}

  public static Deadline createDeadline(Duration timeout) {
    return Deadline.after(timeout.toNanos(), NANOSECONDS);
  }

  /**
   * Returns the result of {@code future}, or empty if {@code deadline} passes first. A future that
   * is incomplete when the wait ends is canceled.
   */
  public static <T> Optional<T> awaitResult(Future<T> future, Deadline deadline) {
    try {
      if (future instanceof CompletableFuture<T> completable
          && Thread.currentThread().isVirtual()) {
        CoarseTimer.awaitCompletion(completable, deadline);
      }
      return Optional.of(future.get(deadline.timeRemaining(NANOSECONDS), NANOSECONDS));
    } catch (TimeoutException _) {
      future.cancel(/* mayInterruptIfRunning= */ false);
      return Optional.empty();
    } catch (InterruptedException e) {
      future.cancel(/* mayInterruptIfRunning= */ false);
      throw propagateInterrupt(e);
    } catch (ExecutionException e) {
      throw Futures.unwrapFailure(e);
    }
  }

  /** Returns whether {@code permitCount} permits were acquired before {@code deadline}. */
  public static boolean tryAcquire(Semaphore semaphore, int permitCount, Deadline deadline) {
    try {
      return semaphore.tryAcquire(permitCount, deadline.timeRemaining(NANOSECONDS), NANOSECONDS);
    } catch (InterruptedException e) {
      throw propagateInterrupt(e);
    }
  }

  /** Returns whether an interrupt of the thread caused {@code failure}. */
  public static boolean isInterrupt(Exception failure) {
    return failure.getCause() instanceof InterruptedException;
  }

  /** Restores the interrupt status, and returns an exception that no retry loop retries. */
  public static TidemarkException propagateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new TidemarkException("the thread was interrupted", cause);
  }
}
