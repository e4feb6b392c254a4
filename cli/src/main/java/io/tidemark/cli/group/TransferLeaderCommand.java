package io.tidemark.cli.group;

import io.tidemark.api.GroupId;
import io.tidemark.cli.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.TidemarkClient;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code group transfer-leader}. */
@Command(
    name = "transfer-leader",
    description =
        "Make another replica the leader of a group. Placement later returns the group to its preferred leader.",
    footer = {
      "  tidemark group transfer-leader 3",
      "  tidemark group transfer-leader 3 --to node-2"
    })
final class TransferLeaderCommand extends BaseCommand {
  @Mixin private GroupParameter groupParameter;

  @Option(
      names = "--to",
      paramLabel = "NODE",
      description =
          "The new leader. Default: the preferred leader or, if that already leads, another replica.")
  private @Nullable String targetNode;

  @Mixin private ClusterOption clusterOption;

  record Result(int group, String leader) {}

  @Override
  protected void execute() {
    try (TidemarkClient client = TidemarkClient.connect(clusterOption.loadConfig())) {
      GroupId group = groupParameter.getListedGroup(client.getAdmin());
      String leader = client.getAdmin().transferLeader(group, Optional.ofNullable(targetNode));
      printResult(new Result(group.value(), leader), "%s leads group %s.".formatted(leader, group));
    }
  }
}
