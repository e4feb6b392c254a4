package io.tidemark.cli.node;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.admin.FleetAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node remove}. */
@Command(
    name = "remove",
    description = "Remove a node that has been drained and stopped.",
    footer = {"  tidemark node remove node-4", "  tidemark node remove node-4 --force"})
final class RemoveNodeCommand extends BaseCommand {
  @Parameters(paramLabel = "NAME", description = "The node's name.")
  private String name;

  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--force",
      description =
          "Declare the node's replicas permanently lost. A group that cannot elect a leader without"
              + " them continues from its other replicas. Unless those are known to hold every"
              + " acknowledged write, every backup task fails. If a group has lost all replicas,"
              + " it is given up, and the cluster becomes read-only.")
  private boolean isForced;

  @Option(
      names = "--survivor-disks-intact",
      description =
          "With --force: state that no other node of its groups runs on an empty disk or an older"
              + " copy of its disk. The backup tasks then continue although a node has crashed and"
              + " restarted. A false statement can make a backup wrong.")
  private boolean hasIntactDisks;

  record Result(String name, String state) {}

  @Override
  protected void execute() {
    if (hasIntactDisks && !isForced) {
      throw createUsageError("--survivor-disks-intact requires --force");
    }
    try (var admin = new FleetAdmin(clusterOption.loadConfig())) {
      if (isForced) {
        printProgress(
            "If a group of this node has lost all replicas, this gives it up, and the cluster becomes"
                + " read-only until the group's disks return.");
      }
      if (hasIntactDisks) {
        admin.removeNodeWithIntactSurvivors(name);
      } else {
        admin.removeNode(name, isForced);
      }
      printResult(new Result(name, "removed"), "Removed node " + name + ".");
    }
  }
}
