package io.tidemark.runtime.concurrent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an action on its own thread, by default a virtual one: immediately, then {@code interval}
 * after the end of each run. Runs never overlap. An exception is logged and does not end the task.
 * An error ends it with a {@link ThreadLostError}.
 *
 * <p>A wait of a second or more ends up to a second early, at an instant that all tasks of the
 * process share. Waking the process costs more than most actions (journal/dense-cluster.md).
 */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PeriodicTask.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
  private static final double FAILURE_LOGS_PER_SECOND = 0.2;
  private static final Duration ON_DEMAND = Duration.ofNanos(Long.MAX_VALUE);
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FIRST_TICK_NANOS = System.nanoTime();

  /** One run of the task. It may block, and must end when its thread is interrupted. */
  @FunctionalInterface
  public interface Action {
    void run() throws Exception;
  }

  private final Duration interval;
  private final Action action;
  private final Thread thread;
  private final Semaphore runRequests = new Semaphore(0);
  private final RateLimiter failureLogLimiter = RateLimiter.create(FAILURE_LOGS_PER_SECOND);
  private volatile boolean closed;

  private PeriodicTask(Thread.Builder threadBuilder, Duration interval, Action action) {
    this.interval = interval;
    this.action = action;
    this.thread = threadBuilder.unstarted(ThreadLostError.guardLoop(this::runUntilClosed));
  }

  public static PeriodicTask start(String name, Duration interval, Action action) {
    return start(Thread.ofVirtual().name(name), interval, action);
  }

  /** Starts a task on a thread of {@code threadBuilder}, whose name identifies it in the log. */
  public static PeriodicTask start(Thread.Builder threadBuilder, Duration interval, Action action) {
    var task = new PeriodicTask(threadBuilder, interval, action);
    task.thread.start();
    return task;
  }

  /** Starts a task that runs immediately, and afterward only on {@link #requestRun}. */
  public static PeriodicTask startOnDemand(String name, Action action) {
    return start(name, ON_DEMAND, action);
  }

  /**
   * As {@link #startOnDemand}, on a daemon thread that runs however busy the virtual threads are.
   */
  public static PeriodicTask startOnDemandOnPlatformThread(String name, Action action) {
    return start(Thread.ofPlatform().daemon().name(name), ON_DEMAND, action);
  }

  /** Makes a run begin after this call, without waiting for the interval. Never blocks. */
  public void requestRun() {
    runRequests.release();
  }

  /** Interrupts the current run and waits for it to end. The action itself may call this. */
  @Override
  public void close() {
    closed = true;
    requestRun();
    if (thread.equals(Thread.currentThread())) {
      return;
    }
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
    if (thread.isAlive()) {
      logger.warn("{} did not stop within {}", thread.getName(), CLOSE_TIMEOUT);
    }
  }

  private void runUntilClosed() {
    while (!closed) {
      runAction();
      try {
        if (!closed && awaitRunRequest()) {
          runRequests.drainPermits();
        }
      } catch (InterruptedException _) {
        // The loop condition decides: only close() ends the task.
      }
    }
  }

  /** Returns false at the end of the interval. */
  private boolean awaitRunRequest() throws InterruptedException {
    if (interval.equals(ON_DEMAND)) {
      runRequests.acquire(); // A timed wait would also wake the JDK's timer thread twice.
      return true;
    }
    return runRequests.tryAcquire(
        computeDelayNanos(interval, System.nanoTime() - FIRST_TICK_NANOS), NANOSECONDS);
  }

  static long computeDelayNanos(Duration interval, long elapsedNanos) {
    long intervalNanos = interval.toNanos();
    return intervalNanos < TICK_NANOS ? intervalNanos : intervalNanos - elapsedNanos % TICK_NANOS;
  }

  private void runAction() {
    try {
      action.run();
    } catch (Exception e) {
      if (!closed && failureLogLimiter.tryAcquire()) {
        logger
            .atWarn()
            .setCause(e instanceof TidemarkException ? null : e)
            .log("{} failed and will run again: {}", thread.getName(), e.getMessage());
      }
    }
  }
}
