package io.tidemark.cli.command;

import io.tidemark.cli.option.ClusterOption;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import java.time.Duration;
import java.util.function.BiConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that repeats a request to the placement service until every group serves. */
public abstract class GroupSetupCommand extends BaseCommand {
  private record Result(int groupCount) {}

  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "How long to retry. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  protected final void sendUntilServing(BiConsumer<ClusterConfig, Membership> request) {
    ClusterConfig config = clusterOption.loadConfig();
    try (MetadataClient metadata = MetadataClient.connectCommand(config, timeout)) {
      RetryPolicy.forPolling(timeout)
          .retryStep(
              "the replication groups", () -> request.accept(config, metadata.getMembership()));
      int groupCount = StoreMetadata.of(metadata).getGroupTable().readValue().groups().size();
      printResult(
          new Result(groupCount), "All %d replication groups are serving.".formatted(groupCount));
    }
  }
}
