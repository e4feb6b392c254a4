package io.tidemark.client;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.MoreExecutors;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Set;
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

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Runnable> heartbeats = ConcurrentHashMap.newKeySet();

  /** Starts with the first transaction. The client of a server runs none. */
  private final Supplier<PeriodicTask> heartbeatTimer;

  BackgroundTasks(Duration lockTtl) {
    heartbeatTimer =
        Suppliers.memoize(
            () ->
                PeriodicTask.start(
                    Thread.ofPlatform().daemon().name("lock-heartbeats"),
                    lockTtl.dividedBy(HEARTBEAT_CHECKS_PER_TTL),
                    () -> heartbeats.forEach(Runnable::run)));
  }

  /** Runs the non-blocking {@code heartbeat} several times per lock TTL until it is removed. */
  void addHeartbeat(Runnable heartbeat) {
    heartbeats.add(heartbeat);
    var _ = heartbeatTimer.get();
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

  /** Stops the heartbeats, and gives running tasks a few seconds to finish. */
  @Override
  public void close() {
    heartbeatTimer.get().close();
    MoreExecutors.shutdownAndAwaitTermination(executor, CLOSE_TIMEOUT);
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (TidemarkException e) {
      logger.debug("A background task failed", e);
    }
  }
}
