package io.tidemark.cli.node;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.admin.FleetAdmin;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code node wait}. */
@Command(
    name = "wait",
    description = {
      "Wait until every replica is caught up and no change is pending.",
      "Run it between the steps of a rolling restart."
    },
    footer = "  tidemark node wait --timeout 30m")
final class WaitForNodesCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "How long to wait. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  protected void execute() {
    try (var admin = new FleetAdmin(clusterOption.loadConfig())) {
      FleetDocument fleet =
          FleetDocument.fromMessage(admin.waitUntilSettled(timeout), admin.findServerFaults());
      printResult(fleet, "Every replica is caught up.");
    }
  }
}
