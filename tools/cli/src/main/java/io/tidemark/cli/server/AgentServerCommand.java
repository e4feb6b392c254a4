package io.tidemark.cli.server;

import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.ServerContext;
import io.tidemark.sidecar.Sidecar;
import picocli.CommandLine.Command;

/** {@code server agent}. */
@Command(
    name = "agent",
    description =
        "Run a sidecar agent for the store that the configuration names as its source. One agent reads each partition, and the others stand by.",
    footer =
        "  tidemark server agent --name agent-1 --cluster cluster.toml \\%n      --data-directory ./agent-1 --listen 127.0.0.1:7400")
final class AgentServerCommand extends RoleCommand {
  @Override
  protected AutoCloseable startRole(ServerContext context) {
    String url = context.getConfig().source();
    if (url == null) {
      throw new InvalidInputException(
          "the cluster configuration has no 'source'; the nodes of the bundled store run their own agents");
    }
    return Sidecar.start(context, url);
  }
}
