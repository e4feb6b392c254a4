package io.tidemark.cli.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import com.google.common.base.Throwables;
import io.tidemark.runtime.concurrent.ThreadLostError;
import org.slf4j.LoggerFactory;

/**
 * Ends a server that has lost an essential thread, or cannot get memory or a new thread. It would
 * otherwise stay registered without doing its work.
 *
 * <p>SOFAJRaft, Netty and ZooKeeper catch every error of their tasks and only log it, so this
 * handler is also a log appender.
 */
final class FatalErrorHandler extends UnsynchronizedAppenderBase<ILoggingEvent>
    implements Thread.UncaughtExceptionHandler {
  private final Runnable processTerminator;

  FatalErrorHandler(Runnable processTerminator) {
    this.processTerminator = processTerminator;
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    try {
      LoggerFactory.getLogger(FatalErrorHandler.class).error("Uncaught exception", failure);
    } finally {
      exitIfFatal(failure); // The log may be off, or lack the memory for this message.
    }
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (event.getThrowableProxy() instanceof ThrowableProxy proxy) {
      exitIfFatal(proxy.getThrowable());
    }
  }

  private void exitIfFatal(Throwable failure) {
    if (Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> cause instanceof ThreadLostError || cause instanceof OutOfMemoryError)) {
      processTerminator.run();
    }
  }
}
