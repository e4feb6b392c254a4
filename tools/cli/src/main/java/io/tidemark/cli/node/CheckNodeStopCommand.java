package io.tidemark.cli.node;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.node.FleetDocument.UnsettledGroup;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.admin.FleetAdmin;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code node check-stop}. */
@Command(
    name = "check-stop",
    description = {
      "Check whether every group of a node would keep serving without it.",
      "Exits with status 0 if so, and otherwise with status 1 and the groups that would not."
    },
    footer = "  tidemark node check-stop node-4 && systemctl restart tidemark@node")
final class CheckNodeStopCommand extends BaseCommand {
  @Parameters(paramLabel = "NAME", description = "The node's name.")
  private String name;

  @Mixin private ClusterOption clusterOption;

  record Result(String name, boolean safeToStop, List<UnsettledGroup> blockingGroups) {}

  @Override
  protected void execute() {
    try (var admin = new FleetAdmin(clusterOption.loadConfig())) {
      List<UnsettledGroup> groups = FleetDocument.listGroups(admin.findStopBlockers(name));
      printResult(
          new Result(name, groups.isEmpty(), groups),
          groups.isEmpty()
              ? "Node %s is safe to stop.".formatted(name)
              : groups.stream().map(UnsettledGroup::formatText).collect(joining("\n")));
      if (!groups.isEmpty()) {
        throw new TidemarkException(
            "node '%s' is not safe to stop: %d of its groups would have no quorum"
                .formatted(name, groups.size()));
      }
    }
  }
}
