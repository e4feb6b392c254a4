package io.tidemark.cli.server;

import io.tidemark.api.proto.RegionSample;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.client.TidemarkClient;
import io.tidemark.coordinator.Coordinator;
import io.tidemark.coordinator.context.SourceStore;
import io.tidemark.runtime.ServerContext;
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
    TidemarkClient storeClient =
        TidemarkClient.connect(context.getConfig(), context.getChannelPool());
    var sourceStore =
        new SourceStore() {
          @Override
          public long fetchTimestamp() {
            return storeClient.fetchTimestamp();
          }

          @Override
          public RegionSample sampleRegions() {
            return storeClient.getAdmin().sampleRegions();
          }
        };
    Coordinator coordinator = Coordinator.start(context, sourceStore, ObjectStores::open);
    return () -> {
      // Stopping the server first makes callers retry elsewhere, instead of meeting closed clients.
      context.getRpcServer().close();
      coordinator.close();
      storeClient.close();
    };
  }
}
