package io.tidemark.testkit.workload;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs each task on its own virtual thread without making the submitter wait. At the concurrency
 * limit it drops tasks, so that an outage costs bounded memory. Thread-safe.
 */
final class OpenLoopExecutor implements AutoCloseable {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final Semaphore permits;
  private final Runnable failureHandler;

  /** {@code failureHandler} runs when a task throws; it should end the run. */
  OpenLoopExecutor(int maxConcurrency, Runnable failureHandler) {
    this.permits = new Semaphore(maxConcurrency);
    this.failureHandler = failureHandler;
  }

  /** Starts {@code task}, or returns false at the concurrency limit. */
  @CanIgnoreReturnValue
  boolean tryStartTask(PeriodicTask.Action task) {
    if (!permits.tryAcquire()) {
      return false;
    }
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (Throwable e) {
            firstFailure.compareAndSet(null, e);
            failureHandler.run();
          } finally {
            permits.release();
          }
        });
    return true;
  }

  /** Waits for all tasks. No task can start afterward. */
  void awaitTasks() {
    executor.close();
  }

  /** Interrupts any remaining tasks, then throws the first exception that a task threw. */
  @Override
  public void close() {
    executor.shutdownNow();
    awaitTasks();
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw new TidemarkException("the workload failed: " + failure, failure);
    }
  }
}
