package io.tidemark.placement.fleet;

import io.tidemark.api.proto.FleetStatus;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.NodeStatus;
import io.tidemark.metadata.topology.GroupAssignment;
import io.tidemark.metadata.topology.GroupTable;
import io.tidemark.metadata.topology.Member;
import java.util.List;
import java.util.Optional;

/** Describes the nodes and groups to an operator. */
record FleetReport(GroupTable table, FleetView view) {
  /** {@code plannedTable} includes the next change, so that the gap before it is not "settled". */
  FleetStatus createStatus(GroupTable plannedTable) {
    var status = FleetStatus.newBuilder();
    view.nodes().values().forEach(node -> status.addNodes(describeNode(node)));
    for (GroupAssignment group : plannedTable.groups()) {
      findUnsettledReason(group)
          .ifPresent(reason -> status.putUnsettledGroups(group.group().value(), reason));
    }
    return status.build();
  }

  private NodeStatus describeNode(Member node) {
    List<GroupAssignment> hostedGroups = table.listGroupsOn(node.name());
    List<GroupRoute> ledGroups =
        view.ledGroups().values().stream()
            .filter(route -> route.getLeader().getName().equals(node.name()))
            .toList();
    return NodeStatus.newBuilder()
        .setName(node.name())
        .setAddress(node.address())
        .setHost(node.getHost())
        .setZone(node.getZone())
        .setState(classifyNode(node.name(), hostedGroups))
        .setReplicaCount(hostedGroups.size())
        .setLeaderCount(ledGroups.size())
        .setLedRegionCount(ledGroups.stream().mapToInt(GroupRoute::getRegionCount).sum())
        .build();
  }

  private NodeStatus.State classifyNode(String node, List<GroupAssignment> hostedGroups) {
    if (view.drainingNodes().contains(node)) {
      return hostedGroups.isEmpty() ? NodeStatus.State.DRAINED : NodeStatus.State.DRAINING;
    }
    if (!view.liveNodes().contains(node)) {
      return NodeStatus.State.DOWN;
    }
    return hostedGroups.stream().allMatch(group -> view.isCaughtUp(group.group(), node))
        ? NodeStatus.State.UP
        : NodeStatus.State.CATCHING_UP;
  }

  private Optional<String> findUnsettledReason(GroupAssignment group) {
    if (!view.ledGroups().containsKey(group.group())) {
      return Optional.of("no leader among " + group.replicas());
    }
    if (group.change() != null) {
      return Optional.of("changing its members to " + group.listTargetMembers());
    }
    List<String> laggingNodes =
        group.replicas().stream()
            .filter(
                node -> !view.liveNodes().contains(node) || !view.isCaughtUp(group.group(), node))
            .toList();
    if (!laggingNodes.isEmpty()) {
      return Optional.of("waiting for " + laggingNodes);
    }
    if (!table.groups().contains(group)) {
      return Optional.of("changing its preferred leader to " + group.preferredLeader());
    }
    return group.needsRegions() ? Optional.of("receiving regions") : Optional.empty();
  }
}
