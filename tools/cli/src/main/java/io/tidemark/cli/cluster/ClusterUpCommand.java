package io.tidemark.cli.cluster;

import io.tidemark.api.InvalidInputException;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.process.ClusterDirectory;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster up}. */
@Command(
    name = "up",
    description = {
      "Start a cluster in the background, and return when it serves.",
      "In a directory that already holds a cluster, start its stopped processes. If the command fails, it kills the processes that it started."
    },
    footer = {
      "  tidemark cluster up --directory ./cluster --nodes 5 --regions 1000",
      "  tidemark cluster up --directory /data/cluster --nodes 30 --cluster-id drill-7 \\",
      "      --hosts hosts.txt --host \"$(hostname)\" --no-object-store --tls-directory ./tls"
    })
final class ClusterUpCommand extends BaseCommand {
  @Mixin private DirectoryOption directoryOption;
  @Mixin private NewClusterOptions newClusterOptions;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for each step of the start. Default: 5m.")
  private Duration stepTimeout = LocalCluster.DEFAULT_START_TIMEOUT;

  @Override
  protected void execute() {
    Path directory = directoryOption.getDirectory();
    LocalCluster cluster =
        LocalCluster.exists(directory)
            ? reopenCluster(directory)
            : LocalCluster.create(directory, parseOptions());
    printProgress("Starting %d processes...".formatted(cluster.listProcesses().size()));
    cluster.startCluster(stepTimeout);
    cluster.detachProcesses();
    printResult(
        cluster.getStatus(),
        """
        The cluster is serving. Its backup storage is %s.
        To set TIDEMARK_CLUSTER, STORAGE_URL and the storage credentials in this shell:
          source %s\
        """
            .formatted(
                cluster.getStorageUrl(),
                ClusterDirectory.quoteForShell(cluster.getEnvironmentFile().toString())));
  }

  private ClusterOptions parseOptions() {
    try {
      return newClusterOptions.toClusterOptions();
    } catch (InvalidInputException e) {
      throw createUsageError(String.valueOf(e.getMessage()));
    }
  }

  private LocalCluster reopenCluster(Path directory) {
    LocalCluster cluster = LocalCluster.open(directory);
    newClusterOptions.checkExistingCluster(cluster.loadConfig());
    Integer nodeCount = newClusterOptions.getNodeCount();
    if (nodeCount != null && nodeCount != cluster.getNodeCount()) {
      throw new InvalidInputException(
          "--nodes is %d, but the cluster in %s has %d; add a node with 'server node'"
              .formatted(nodeCount, directory, cluster.getNodeCount()));
    }
    printProgress(
        "%s already holds a cluster, which keeps the options that it was created with."
            .formatted(directory));
    return cluster;
  }
}
