package io.tidemark.cli.server;

import io.tidemark.cli.command.ShutdownGuard;
import io.tidemark.metadata.server.Ensemble;
import io.tidemark.metadata.server.MetadataServer;
import io.tidemark.runtime.HttpEndpoint;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code server metadata}. */
@Command(
    name = "metadata",
    description = "Run a metadata server: one member of the cluster's ZooKeeper ensemble.",
    footer = {
      "  tidemark server metadata --name metadata-1 --cluster cluster.toml --data-directory data \\",
      "      --listen host-a:7400 --id 1 \\",
      "      --peer 1=host-a:7402:7403,2=host-b:7402:7403,3=host-c:7402:7403"
    })
final class MetadataServerCommand extends ProcessCommand {
  private record BootstrapResult(Path dataDirectory) {}

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "The ID of this server among the peers.")
  private int serverId;

  @Option(
      names = "--peer",
      required = true,
      split = ",",
      hideParamSyntax = true,
      paramLabel = "ID=HOST:PORT:PORT",
      description =
          "A member of the ensemble, this server included, with its quorum and election ports. Repeatable or comma-separated.")
  private Map<Integer, String> peersById;

  @Option(
      names = "--bootstrap",
      description =
          "Prepare the data directory for a new cluster, and exit. Run it once on each member before the first start. Do not run it for a replaced disk.")
  private boolean bootstrap;

  @Override
  void runServer(ServerSettings settings) throws Exception {
    var ensemble = new Ensemble(serverId, peersById);
    if (bootstrap) {
      MetadataServer.bootstrapDirectory(settings.dataDirectory());
      printResult(
          new BootstrapResult(settings.dataDirectory()),
          "Prepared %s. Now start the server without --bootstrap."
              .formatted(settings.dataDirectory()));
      return;
    }
    try (var _ = new ShutdownGuard(ServerContext.SHUTDOWN_TIMEOUT);
        HttpEndpoint endpoint =
            HttpEndpoint.start(settings.httpListenAddress(), settings.config().tls())) {
      MetadataServer.haltOnFatalError();
      var server = new MetadataServer(settings, ensemble);
      endpoint.addHealthCheck("quorum", server::isInQuorum);
      for (int peerId : peersById.keySet()) {
        endpoint.addHealthCheck(
            "answer of server " + peerId,
            () -> !server.getStatus().unresponsiveServers().contains(peerId));
      }
      endpoint.setServing(true);
      server.runServer();
      server.writeShutdownRecord();
    }
  }
}
