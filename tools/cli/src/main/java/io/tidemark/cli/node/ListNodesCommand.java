package io.tidemark.cli.node;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.admin.FleetAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code node list}. */
@Command(
    name = "list",
    description =
        "List the nodes, every group that is degraded or being changed, and each faulty placement server or coordinator.",
    footer = "  tidemark node list")
final class ListNodesCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;

  @Override
  protected void execute() {
    try (var admin = new FleetAdmin(clusterOption.loadConfig())) {
      FleetDocument fleet =
          FleetDocument.fromMessage(admin.describeFleet(), admin.findServerFaults());
      printResult(fleet, fleet.formatText());
    }
  }
}
