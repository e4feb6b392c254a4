package io.tidemark.cli.group;

import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.cli.command.AdminCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.client.admin.ClusterAdmin;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code group list}. */
@Command(
    name = "list",
    description = "List the replication groups as their leaders last reported them.",
    footer = "  tidemark group list")
final class ListGroupsCommand extends AdminCommand {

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
  protected void executeWithAdmin(ClusterAdmin admin) {
    List<Group> groups = admin.listGroups().stream().map(Group::fromRoute).toList();
    var table = new TextTable("GROUP", "LEADER", "REPLICAS", "REGIONS");
    for (Group group : groups) {
      table.addRow(
          group.group(), group.leader(), String.join(",", group.replicas()), group.regionCount());
    }
    printResult(new Result(groups), table.toString());
  }
}
