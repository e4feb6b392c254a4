package io.tidemark.cli.server;

import com.google.common.io.Closer;
import io.tidemark.backupadapter.NodeAdapter;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code server node}. */
@Command(
    name = "node",
    description = "Run a storage node with its backup agent.",
    footer = {
      "  tidemark server node --name node-1 --cluster cluster.toml \\",
      "      --data-directory /var/lib/tidemark/node-1 --listen 10.0.0.11:7400 --zone a"
    })
final class NodeServerCommand extends RoleCommand {
  @Option(
      names = "--host",
      paramLabel = "LABEL",
      description =
          "The machine of this node. Replicas of a group go to different hosts. Default: the host of the advertised address.")
  private @Nullable String host;

  @Option(
      names = "--zone",
      paramLabel = "LABEL",
      description = "The zone or rack of this node. Replicas of a group go to different zones.")
  private @Nullable String zone;

  @Override
  protected AutoCloseable startRole(ServerContext context) throws IOException {
    StoragePreloader.startPreloading();
    Closer parts = Closer.create();
    MetadataClient metadata =
        MetadataClient.connectServer(context.getConfig(), MetadataClient.DEFAULT_SESSION_TIMEOUT);
    parts.register(metadata::close);
    parts.register(new NodeAdapter(context, metadata, createLabels(context))).startBackupServices();
    return parts;
  }

  private Map<String, String> createLabels(ServerContext context) {
    String hostLabel =
        Objects.requireNonNullElse(
            host, Addresses.parseAddress(context.getAdvertisedAddress()).getHost());
    return zone == null
        ? Map.of(Member.HOST_LABEL, hostLabel)
        : Map.of(Member.HOST_LABEL, hostLabel, Member.ZONE_LABEL, zone);
  }
}
