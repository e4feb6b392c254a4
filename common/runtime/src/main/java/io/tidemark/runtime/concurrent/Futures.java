package io.tidemark.runtime.concurrent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Connects the blocking control paths of a server to its asynchronous operations. */
public final class Futures {
  private Futures() {}

  /** Starts {@code task} on a virtual thread. It runs to its end even if nobody awaits it. */
  public static <T> Future<T> startTask(Callable<T> task) {
    var future = new FutureTask<>(task);
    Thread.startVirtualThread(future);
    return future;
  }

  /**
   * Returns the result of {@code future}, or rethrows its {@link TidemarkException}.
   *
   * @param description names the operation in an error message
   * @throws UnavailableException at {@code timeout} or on an interrupt; the operation continues
   */
  @CanIgnoreReturnValue
  public static <T> T awaitResult(Future<T> future, Duration timeout, String description) {
    try {
      return future.get(timeout.toNanos(), NANOSECONDS);
    } catch (TimeoutException e) {
      throw new UnavailableException(
          "%s did not complete within %d ms".formatted(description, timeout.toMillis()), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for " + description, e);
    } catch (ExecutionException e) {
      throw unwrapFailure(e);
    }
  }

  /**
   * Returns the result of {@code future} without a timeout, or rethrows its unchecked failure.
   *
   * @throws UnavailableException on an interrupt; the task continues
   */
  public static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for a task", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw unwrapFailure(e);
    }
  }

  /** Returns the exception that the task threw, wrapped only if it is checked or an error. */
  static RuntimeException unwrapFailure(ExecutionException failure) {
    return failure.getCause() instanceof RuntimeException cause
        ? cause
        : new IllegalStateException(failure.getCause());
  }
}
