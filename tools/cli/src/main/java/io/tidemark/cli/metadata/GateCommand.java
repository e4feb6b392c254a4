package io.tidemark.cli.metadata;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.metadata.server.ElectionPort;
import io.tidemark.metadata.server.GateStatus;
import java.util.Locale;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The superclass of commands that address one metadata server, which need not have a quorum. */
abstract class GateCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--server",
      required = true,
      paramLabel = "HOST:PORT",
      description =
          "The server's election port: the last port of its --peer entry. With TLS, it requires a node certificate.")
  private String address;

  abstract GateStatus sendRequest(ElectionPort port, String serverAddress);

  @Override
  protected final void execute() {
    GateStatus status = sendRequest(new ElectionPort(clusterOption.loadConfig()), address);
    printResult(
        status,
        "Metadata server %d is %s: %s."
            .formatted(
                status.serverId(),
                status.state().name().toLowerCase(Locale.ROOT),
                status.detail()));
  }
}
