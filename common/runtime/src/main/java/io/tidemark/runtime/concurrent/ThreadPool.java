package io.tidemark.runtime.concurrent;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.UnavailableException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/**
 * Platform threads for CPU-bound work, which on virtual threads would occupy every carrier and
 * starve the rest of a server. Thread-safe.
 */
public final class ThreadPool implements AutoCloseable {
  private final ExecutorService executor;

  public ThreadPool(String name, int threadCount) {
    executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
  }

  /** Applies {@code function} to all inputs in parallel. A failure cancels the remaining calls. */
  @CanIgnoreReturnValue
  public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
    List<Future<R>> futures =
        inputs.stream().map(input -> submitTask(() -> function.apply(input))).toList();
    try {
      return futures.stream().map(Futures::awaitResult).toList();
    } finally {
      futures.forEach(future -> future.cancel(true));
    }
  }

  /** Runs {@code task} on a pool thread and waits for it. */
  public <R> R runTask(Callable<R> task) {
    return Futures.awaitResult(submitTask(task));
  }

  /** Queues {@code task} without waiting for it. */
  public <R> Future<R> submitTask(Callable<R> task) {
    try {
      return executor.submit(task);
    } catch (RejectedExecutionException e) {
      throw new UnavailableException("the thread pool is closed", e);
    }
  }

  /** Interrupts running tasks and cancels queued ones, which unblocks their callers. */
  @Override
  public void close() {
    executor.shutdownNow().forEach(queued -> ((Future<?>) queued).cancel(false));
  }
}
