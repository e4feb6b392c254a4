package io.tidemark.cli.server;

import io.tidemark.backupadapter.RegistryHooks;
import io.tidemark.placement.PlacementServer;
import io.tidemark.runtime.ServerContext;
import picocli.CommandLine.Command;

/** {@code server placement}. */
@Command(
    name = "placement",
    description = "Run a placement server. The elected one serves timestamps and routes.",
    footer = {
      "  tidemark server placement --name placement-1 --cluster cluster.toml \\",
      "      --data-directory /var/lib/tidemark --listen 127.0.0.1:7200 \\",
      "      --http-listen 127.0.0.1:7201"
    })
final class PlacementServerCommand extends RoleCommand {
  @Override
  protected AutoCloseable startRole(ServerContext context) {
    return new PlacementServer(context, RegistryHooks::isRestoring);
  }
}
