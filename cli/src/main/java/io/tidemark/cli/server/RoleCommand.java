package io.tidemark.cli.server;

import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.tidemark.cli.BaseCommand;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ShutdownSignal;
import java.nio.file.Files;
import picocli.CommandLine.Mixin;

/** The superclass of commands that run a gRPC server role until the process is terminated. */
public abstract class RoleCommand extends BaseCommand {
  @Mixin private ServerOptions serverOptions;

  /**
   * Starts the role and returns it. It is closed on SIGTERM or SIGINT, while {@code context} still
   * serves, so that it can hand off its work.
   */
  protected abstract AutoCloseable startRole(ServerContext context) throws Exception;

  @Override
  protected final void execute() throws Exception {
    try (var shutdownSignal = new ShutdownSignal();
        ServerContext context = ServerContext.open(serverOptions.loadSettings())) {
      JvmMetrics.builder().register();
      Files.createDirectories(context.getDataDirectory());
      try (AutoCloseable _ = startRole(context)) {
        context.getHttpEndpoint().setServing(true);
        shutdownSignal.awaitSignal();
        context.getHttpEndpoint().setServing(false);
      }
    }
  }
}
