package io.tidemark.cli.node;

import io.tidemark.api.proto.NodeStatus;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.admin.FleetAdmin;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code node drain}. */
@Command(
    name = "drain",
    description = {
      "Move every replica off a node, and wait until it has none.",
      "The node may be running or down. The drain continues if this command is interrupted."
    },
    footer = {"  tidemark node drain node-4", "  tidemark node drain node-4 --cancel"})
final class DrainNodeCommand extends BaseCommand {
  @Parameters(paramLabel = "NAME", description = "The node's name.")
  private String name;

  @Mixin private ClusterOption clusterOption;

  @Option(names = "--cancel", description = "End the drain, so that the node gets replicas again.")
  private boolean isCancellation;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "6h",
      description = "How long to wait. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  protected void execute() {
    try (var admin = new FleetAdmin(clusterOption.loadConfig())) {
      if (isCancellation) {
        printNode(admin.cancelDrain(name), "Node " + name + " receives replicas again.");
        return;
      }
      int replicaCount = admin.startDrain(name).getReplicaCount();
      printProgress("Moving %d replicas off node %s.".formatted(replicaCount, name));
      printNode(
          admin.waitUntilDrained(name, timeout),
          "Node %s is drained. Stop it, then run: tidemark node remove %s".formatted(name, name));
    }
  }

  private void printNode(NodeStatus node, String text) {
    printResult(FleetDocument.Node.fromMessage(node), text);
  }
}
