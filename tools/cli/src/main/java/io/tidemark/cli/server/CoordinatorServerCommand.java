package io.tidemark.cli.server;

import io.tidemark.coordinator.Coordinator;
import io.tidemark.runtime.ServerContext;
import io.tidemark.storage.ObjectStores;
import picocli.CommandLine.Command;

/** {@code server coordinator}. */
@Command(
    name = "coordinator",
    description = "Run a coordinator. One of them is elected, and publishes the checkpoints.",
    footer =
        "  tidemark server coordinator --name coordinator-1 --cluster cluster.toml \\%n      --data-directory ./coordinator-1 --listen 127.0.0.1:7300")
final class CoordinatorServerCommand extends RoleCommand {
  @Override
  protected AutoCloseable startRole(ServerContext context) {
    StoragePreloader.startPreloading();
    Coordinator coordinator = Coordinator.start(context, ObjectStores::openWithDurableReads);
    return () -> {
      // Stopping the server first makes callers retry elsewhere, instead of meeting closed clients.
      context.getRpcServer().close();
      coordinator.close();
    };
  }
}
