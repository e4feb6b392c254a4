package io.tidemark.cli.cluster;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.launcher.ClusterInitialization;
import io.tidemark.launcher.plan.SplitKeys;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster initialize}. */
@Command(
    name = "initialize",
    description =
        "Create the replication groups of a new cluster whose processes were started with 'server'. On an initialized cluster, only wait until every group serves.",
    footer = "  tidemark cluster initialize --cluster admin.toml --nodes 9")
final class ClusterInitializeCommand extends BaseCommand {
  private record Result(int groupCount) {}

  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--nodes",
      required = true,
      paramLabel = "N",
      description = "The number of nodes to wait for.")
  private int nodeCount;

  @Option(
      names = "--split-keys",
      paramLabel = "FILE",
      description = "The region boundaries, one hex key per line. Default: one region.")
  private @Nullable Path splitKeysFile;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "How long to retry. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  protected void execute() {
    ClusterConfig config = clusterOption.loadConfig();
    var initialization =
        new ClusterInitialization(
            nodeCount, splitKeysFile == null ? List.of() : SplitKeys.readFile(splitKeysFile));
    try (MetadataClient metadata =
        MetadataClient.connect(config, MetadataClient.DEFAULT_SESSION_TIMEOUT, timeout)) {
      RetryPolicy.forPolling(timeout)
          .retryStep(
              "the replication groups",
              () -> initialization.sendRequest(config, metadata.getMembership()));
      int groupCount = StoreMetadata.of(metadata).getGroupTable().readValue().groups().size();
      printResult(
          new Result(groupCount), "All %d replication groups are serving.".formatted(groupCount));
    }
  }
}
