package io.tidemark.cli.metadata;

import io.tidemark.metadata.server.ElectionPort;
import io.tidemark.metadata.server.GateStatus;
import picocli.CommandLine.Command;

/** {@code metadata status}. */
@Command(
    name = "status",
    description = "Show whether a metadata server is part of a quorum, or what it waits for.",
    footer = "  tidemark metadata status --server control-a:7403")
final class MetadataStatusCommand extends GateCommand {
  @Override
  GateStatus sendRequest(ElectionPort port, String serverAddress) {
    return port.fetchStatus(serverAddress);
  }
}
