package io.tidemark.cli.command;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * Lets a command finish its cleanup on SIGINT or SIGTERM: the signal runs a stop action, and the
 * process exits only once the guard is closed. Thread-safe.
 */
public final class ShutdownGuard implements AutoCloseable {
  private static final Duration DEFAULT_CLEANUP_TIMEOUT = Duration.ofMinutes(2);

  private final Duration cleanupTimeout;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean stopRequested;
  private volatile Runnable stopAction = Thread.currentThread()::interrupt;

  /** Creates a guard whose stop action interrupts the calling thread. */
  public ShutdownGuard() {
    this(DEFAULT_CLEANUP_TIMEOUT);
  }

  /** Creates a guard that delays the exit by at most {@code cleanupTimeout}. */
  public ShutdownGuard(Duration cleanupTimeout) {
    this.cleanupTimeout = cleanupTimeout;
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopCommand, "shutdown-guard"));
  }

  public void setStopAction(Runnable stopAction) {
    this.stopAction = stopAction;
  }

  /** Runs the stop action, as a signal does. */
  public void requestStop() {
    stopRequested = true;
    stopAction.run();
  }

  public boolean isStopRequested() {
    return stopRequested;
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void stopCommand() {
    if (closed.getCount() > 0) {
      requestStop();
      var _ = Uninterruptibles.awaitUninterruptibly(closed, cleanupTimeout);
    }
  }
}
