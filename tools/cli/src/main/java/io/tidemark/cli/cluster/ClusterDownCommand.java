package io.tidemark.cli.cluster;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.launcher.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code cluster down}. */
@Command(
    name = "down",
    description = "Stop all processes of a cluster directory, paused ones too. The data is kept.",
    footer = "  tidemark cluster down --directory ./cluster")
final class ClusterDownCommand extends BaseCommand {
  @Mixin private DirectoryOption directoryOption;

  @Override
  protected void execute() {
    LocalCluster cluster = LocalCluster.open(directoryOption.getDirectory());
    cluster.stopCluster();
    printResult(
        cluster.getStatus(),
        "The cluster is stopped. Its data remains in %s."
            .formatted(directoryOption.getDirectory()));
  }
}
