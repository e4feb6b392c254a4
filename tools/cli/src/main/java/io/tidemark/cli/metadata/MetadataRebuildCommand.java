package io.tidemark.cli.metadata;

import io.tidemark.cli.command.GroupSetupCommand;
import io.tidemark.launcher.ClusterInitialization;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code metadata rebuild}. */
@Command(
    name = "rebuild",
    description =
        "Recover the replication groups and tasks from the nodes' disks, after the loss of every metadata server's disk. It deletes nothing, and can be repeated.",
    footer = "  tidemark metadata rebuild --cluster admin.toml --nodes 9")
final class MetadataRebuildCommand extends GroupSetupCommand {
  @Option(
      names = "--nodes",
      required = true,
      paramLabel = "N",
      description = "The number of nodes to wait for: all that the cluster had.")
  private int nodeCount;

  @Override
  protected void execute() {
    sendUntilServing(
        (config, membership) -> ClusterInitialization.sendRebuild(config, membership, nodeCount));
  }
}
