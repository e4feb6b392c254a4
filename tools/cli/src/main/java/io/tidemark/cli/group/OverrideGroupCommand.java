package io.tidemark.cli.group;

import io.tidemark.api.GroupId;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.admin.FleetAdmin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code group override}. */
@Command(
    name = "override",
    description =
        "Declare the intact disk of a group's only replica permanently lost. The group continues"
            + " from an older copy of that disk, and every backup task fails. With an empty disk,"
            + " the group is given up, and the cluster becomes read-only.",
    footer = "  tidemark group override 3")
final class OverrideGroupCommand extends BaseCommand {
  @Parameters(paramLabel = "GROUP", description = "The group, as shown by 'node list'.")
  private GroupId group;

  @Mixin private ClusterOption clusterOption;

  record Result(int group, String state) {}

  @Override
  protected void execute() {
    try (var admin = new FleetAdmin(clusterOption.loadConfig())) {
      printProgress(
          "If the group's disk is empty, this gives the group up, and the cluster becomes read-only"
              + " until its disk returns.");
      admin.overrideGroup(group);
      printResult(
          new Result(group.value(), "overridden"),
          "Declared the disk of group " + group + " lost.");
    }
  }
}
