package io.tidemark.client;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.MoreExecutors;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of a client that no caller waits for: lock heartbeats and cleanup. Thread-safe. */
final class BackgroundTasks implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(BackgroundTasks.class);

  /** Tasks are interrupted after half of this time. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private static final int HEARTBEAT_CHECKS_PER_TTL = 6;

  /** A deferred task starts after one to two of these intervals. */
  private static final Duration MAX_TIMER_INTERVAL = Duration.ofMillis(500);

  private static final class DeferredTask {
    private final long startNanos = System.nanoTime();
    private final Runnable task;

    DeferredTask(Runnable task) {
      this.task = task;
    }
  }

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Runnable> heartbeats = ConcurrentHashMap.newKeySet();
  private final Set<DeferredTask> deferredTasks = ConcurrentHashMap.newKeySet();

  /** Starts with the first transaction. The client of a server runs none. */
  private final Supplier<PeriodicTask> timer;

  BackgroundTasks(Duration lockTtl) {
    timer =
        Suppliers.memoize(
            () ->
                PeriodicTask.start(
                    Thread.ofPlatform().daemon().name("lock-heartbeats"),
                    Comparators.min(
                        lockTtl.dividedBy(HEARTBEAT_CHECKS_PER_TTL), MAX_TIMER_INTERVAL),
                    this::runTimer));
  }

  /** Runs the non-blocking {@code heartbeat} several times per lock TTL until it is removed. */
  void addHeartbeat(Runnable heartbeat) {
    heartbeats.add(heartbeat);
    var _ = timer.get();
  }

  void removeHeartbeat(Runnable heartbeat) {
    heartbeats.remove(heartbeat);
  }

  /** Starts a task whose failure is harmless, because whoever finds a lock can resolve it. */
  void startTask(Runnable task) {
    try {
      executor.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      logger.debug("Skipped a background task because the client is closed", e);
    }
  }

  /**
   * Starts {@code task} only if {@code success} is false or overdue, or if the client closes first.
   * Work that succeeds at its first attempt thus wakes no thread.
   */
  void startTaskUnless(CompletableFuture<Boolean> success, Runnable task) {
    var deferred = new DeferredTask(task);
    deferredTasks.add(deferred);
    var _ = timer.get();
    var _ =
        success.whenComplete(
            (hasSucceeded, failure) -> {
              if (failure == null && hasSucceeded) {
                deferredTasks.remove(deferred);
              } else {
                startDeferredTask(deferred);
              }
            });
  }

  /** Stops the heartbeats, and gives running tasks a few seconds to finish. */
  @Override
  public void close() {
    timer.get().close();
    deferredTasks.forEach(this::startDeferredTask);
    MoreExecutors.shutdownAndAwaitTermination(executor, CLOSE_TIMEOUT);
  }

  private void runTimer() {
    heartbeats.forEach(Runnable::run);
    for (DeferredTask deferred : deferredTasks) {
      if (System.nanoTime() - deferred.startNanos >= MAX_TIMER_INTERVAL.toNanos()) {
        startDeferredTask(deferred);
      }
    }
  }

  private void startDeferredTask(DeferredTask deferred) {
    if (deferredTasks.remove(deferred)) {
      startTask(deferred.task);
    }
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (TidemarkException e) {
      logger.debug("A background task failed", e);
    }
  }
}
