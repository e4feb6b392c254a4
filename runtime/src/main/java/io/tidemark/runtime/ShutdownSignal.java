package io.tidemark.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a thread wait for SIGTERM or SIGINT and then release its resources. After the signal, the
 * JVM exits when this object is closed or the shutdown timeout expires.
 */
public final class ShutdownSignal implements AutoCloseable {
  public static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);

  private static final Logger logger = LoggerFactory.getLogger(ShutdownSignal.class);

  private final CountDownLatch received = new CountDownLatch(1);
  private final CountDownLatch closed = new CountDownLatch(1);

  /** Blocks until the signal. Before this call, a signal ends the process immediately. */
  public void awaitSignal() throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::delayExit, "shutdown"));
    received.await();
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void delayExit() {
    received.countDown();
    if (!Uninterruptibles.awaitUninterruptibly(closed, SHUTDOWN_TIMEOUT)) {
      logger.warn("shutdown did not complete within {}", SHUTDOWN_TIMEOUT);
    }
  }
}
