package io.tidemark.cli.metadata;

import io.tidemark.api.TidemarkException;
import io.tidemark.metadata.server.ElectionPort;
import io.tidemark.metadata.server.GateStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code metadata override}. */
@Command(
    name = "override",
    description =
        "Let a waiting metadata server vote without the servers that do not answer. Metadata that only those hold is lost.",
    footer = "  tidemark metadata override --server control-a:7403 --yes")
final class MetadataOverrideCommand extends GateCommand {
  @Option(names = "--yes", description = "Confirm that the silent servers cannot be started.")
  private boolean isConfirmed;

  @Override
  GateStatus sendRequest(ElectionPort port, String serverAddress) {
    if (!isConfirmed) {
      throw createUsageError(
          "an override can lose recent metadata; start the silent servers if possible, and otherwise pass --yes");
    }
    GateStatus status = port.overrideGate(serverAddress);
    if (status.state() == GateStatus.State.WAITING) {
      throw new TidemarkException(
          "an override needs a running majority of the servers, one of them with data; server %d still waits: %s"
              .formatted(status.serverId(), status.detail()));
    }
    return status;
  }
}
