package io.tidemark.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.collect.ImmutableList;
import java.time.Duration;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Configures Logback in code, which starts faster than parsing XML. The variables {@code
 * TIDEMARK_LOG_LEVEL} and {@code TIDEMARK_LIBRARY_LOG_LEVEL} override the default levels.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final int FATAL_EXIT_STATUS = 1;

  /** Below the age at which a Raft entry marks its node as slow. */
  private static final Duration WRITE_TIMEOUT = Duration.ofMillis(200);

  /** These handle only metadata. Others print requests, credentials and frames below INFO. */
  private static final ImmutableList<String> METADATA_LIBRARIES =
      ImmutableList.of("org.apache.zookeeper", "org.apache.curator");

  /** Applies the settings for commands, which report a library's failure as their own error. */
  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    var appender = new ConsoleAppender<ILoggingEvent>();
    appender.setTarget("System.err");
    applySettings(loggerContext, appender, LogFormat.TEXT, Level.WARN, Level.OFF);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Replaces the settings for commands with those for servers. */
  public static void configureServer(LogFormat format) {
    var loggerContext = (LoggerContext) LoggerFactory.getILoggerFactory();
    var appender = new OutputStreamAppender<ILoggingEvent>();
    appender.setOutputStream(
        new TimeoutOutputStream(
            System.err,
            WRITE_TIMEOUT,
            count ->
                LoggerFactory.getLogger(Logging.class)
                    .warn("Dropped {} log messages while stderr was blocked", count)));
    applySettings(loggerContext, appender, format, Level.INFO, Level.WARN);
    // An orderly stop would need new threads, and the thread that was lost.
    var handler = new FatalErrorHandler(() -> Runtime.getRuntime().halt(FATAL_EXIT_STATUS));
    handler.setContext(loggerContext);
    handler.start();
    loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(handler);
    Thread.setDefaultUncaughtExceptionHandler(handler);
  }

  /**
   * Sets {@code level}, but at least INFO for every library that may handle a secret or a value.
   */
  static void setLibraryLevel(LoggerContext loggerContext, Level level) {
    loggerContext
        .getLogger(Logger.ROOT_LOGGER_NAME)
        .setLevel(level.isGreaterOrEqual(Level.INFO) ? level : Level.INFO);
    METADATA_LIBRARIES.forEach(name -> loggerContext.getLogger(name).setLevel(level));
  }

  private static void applySettings(
      LoggerContext loggerContext,
      OutputStreamAppender<ILoggingEvent> appender,
      LogFormat format,
      Level level,
      Level libraryLevel) {
    appender.setContext(loggerContext);
    appender.setEncoder(format.createEncoder());
    appender.addFilter(
        new Filter<>() {
          // The metadata client interrupts ZooKeeper's sleep before each reconnection.
          @Override
          public FilterReply decide(ILoggingEvent event) {
            return event.getLoggerName().equals("org.apache.zookeeper.ClientCnxn")
                    && event.getThrowableProxy() instanceof ThrowableProxy proxy
                    && proxy.getThrowable() instanceof InterruptedException
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
          }
        });
    appender.start();

    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    setLibraryLevel(
        loggerContext, Level.toLevel(System.getenv("TIDEMARK_LIBRARY_LOG_LEVEL"), libraryLevel));
    loggerContext
        .getLogger("io.tidemark")
        .setLevel(Level.toLevel(System.getenv("TIDEMARK_LOG_LEVEL"), level));
  }
}
