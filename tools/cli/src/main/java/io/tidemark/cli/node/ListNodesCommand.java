package io.tidemark.cli.node;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.admin.FleetAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code node list}. */
@Command(
    name = "list",
    description = "List the nodes, and every group that is degraded or being changed.",
    footer = "  tidemark node list")
final class ListNodesCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;

  @Override
  protected void execute() {
    try (var admin = new FleetAdmin(clusterOption.loadConfig())) {
      FleetDocument fleet = FleetDocument.fromMessage(admin.describeFleet());
      printResult(fleet, fleet.formatText());
    }
  }
}
