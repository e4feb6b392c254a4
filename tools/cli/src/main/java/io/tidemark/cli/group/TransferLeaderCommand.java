package io.tidemark.cli.group;

import io.tidemark.api.GroupId;
import io.tidemark.cli.command.AdminCommand;
import io.tidemark.client.admin.ClusterAdmin;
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
final class TransferLeaderCommand extends AdminCommand {
  @Mixin private GroupParameter groupParameter;

  @Option(
      names = "--to",
      paramLabel = "NODE",
      description =
          "The new leader. Default: the preferred leader or, if that already leads, another replica.")
  private @Nullable String targetNode;

  record Result(int group, String leader) {}

  @Override
  protected void executeWithAdmin(ClusterAdmin admin) {
    GroupId group = groupParameter.getListedGroup(admin);
    String leader = admin.transferLeader(group, Optional.ofNullable(targetNode));
    printResult(new Result(group.value(), leader), "%s leads group %s.".formatted(leader, group));
  }
}
