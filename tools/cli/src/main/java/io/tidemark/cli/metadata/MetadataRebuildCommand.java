package io.tidemark.cli.metadata;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.launcher.ClusterInitialization;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code metadata rebuild}. */
@Command(
    name = "rebuild",
    description =
        "Recover the replication groups and tasks from the nodes' disks, after the loss of every metadata server's disk. It deletes nothing, and can be repeated.",
    footer = "  tidemark metadata rebuild --cluster admin.toml --nodes 9")
final class MetadataRebuildCommand extends BaseCommand {
  private record Result(int groupCount) {}

  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--nodes",
      required = true,
      paramLabel = "N",
      description = "The number of nodes to wait for: all that the cluster had.")
  private int nodeCount;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "How long to retry. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  protected void execute() {
    ClusterConfig config = clusterOption.loadConfig();
    try (MetadataClient metadata =
        MetadataClient.connect(config, MetadataClient.DEFAULT_SESSION_TIMEOUT, timeout)) {
      RetryPolicy.forPolling(timeout)
          .retryStep(
              "the replication groups",
              () -> ClusterInitialization.sendRebuild(config, metadata.getMembership(), nodeCount));
      int groupCount = StoreMetadata.of(metadata).getGroupTable().readValue().groups().size();
      printResult(
          new Result(groupCount), "All %d replication groups are serving.".formatted(groupCount));
    }
  }
}
