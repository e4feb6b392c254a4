package io.tidemark.cli.group;

import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.cli.BaseCommand;
import io.tidemark.cli.TextTable;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.client.TidemarkClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code group list}. */
@Command(
    name = "list",
    description = "List the replication groups as their leaders last reported them.",
    footer = "  tidemark group list")
final class ListGroupsCommand extends BaseCommand {
  @Mixin private ClusterOption clusterOption;

  record Group(int group, String leader, List<String> replicas, int regionCount) {
    static Group fromRoute(GroupRoute route) {
      return new Group(
          route.getGroup(),
          route.getLeader().getName(),
          route.getReplicasList().stream().map(NodeAddress::getName).toList(),
          route.getRegionCount());
    }
  }

  record Result(List<Group> groups) {}

  @Override
  protected void execute() {
    try (TidemarkClient client = TidemarkClient.connect(clusterOption.loadConfig())) {
      List<Group> groups = client.getAdmin().listGroups().stream().map(Group::fromRoute).toList();
      var table = new TextTable("GROUP", "LEADER", "REPLICAS", "REGIONS");
      for (Group group : groups) {
        table.addRow(
            group.group(), group.leader(), String.join(",", group.replicas()), group.regionCount());
      }
      printResult(new Result(groups), table.toString());
    }
  }
}
