package io.tidemark.cli.server;

import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.ShutdownGuard;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The superclass of commands that run a gRPC server role until the process is terminated. */
public abstract class RoleCommand extends ProcessCommand {
  private static final Logger logger = LoggerFactory.getLogger(RoleCommand.class);

  /**
   * Starts the role and returns it. It is closed on SIGTERM or SIGINT, while {@code context} still
   * serves, so that it can hand off its work.
   */
  protected abstract AutoCloseable startRole(ServerContext context) throws Exception;

  @Override
  final void runServer(ServerSettings settings) throws Exception {
    try (var guard = new ShutdownGuard(ServerContext.SHUTDOWN_TIMEOUT);
        ServerContext context = ServerContext.open(settings)) {
      try (AutoCloseable _ = startRole(context)) {
        var stopRequested = new CountDownLatch(1);
        guard.setStopAction(stopRequested::countDown);
        CompletableFuture<TidemarkException> failure = context.getFailure();
        var _ = failure.thenRun(stopRequested::countDown);
        context.getHttpEndpoint().setServing(true);
        logger
            .atInfo()
            .addKeyValue("name", context.getName())
            .addKeyValue("address", context.getAdvertisedAddress())
            .addKeyValue("http_address", context.getHttpAddress())
            .log("Serving");
        stopRequested.await();
        logger.info("Shutting down");
        context.getHttpEndpoint().setServing(false);
        if (failure.isDone()) {
          throw failure.join();
        }
      }
    }
  }
}
