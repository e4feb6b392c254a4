package io.tidemark.cli.server;

import io.tidemark.compactor.CompactorServer;
import io.tidemark.runtime.ServerContext;
import picocli.CommandLine.Command;

/** {@code server compactor}. */
@Command(
    name = "compactor",
    description =
        "Run a compactor, which compacts every task's backup, builds rolling snapshots and applies retention. It sorts in its data directory.",
    footer =
        "  tidemark server compactor --name compactor-1 --cluster cluster.toml --data-directory /var/lib/tidemark")
final class CompactorServerCommand extends RoleCommand {
  @Override
  protected AutoCloseable startRole(ServerContext context) {
    StoragePreloader.startPreloading();
    return CompactorServer.start(context);
  }
}
