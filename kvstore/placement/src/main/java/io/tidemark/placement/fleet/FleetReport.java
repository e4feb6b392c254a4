package io.tidemark.placement.fleet;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.proto.FleetStatus;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.NodeStatus;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.api.proto.StopCheck;
import io.tidemark.metadata.topology.MedianSetting;
import io.tidemark.metadata.topology.Member;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Describes the nodes and groups to an operator. */
record FleetReport(GroupTable table, FleetView view) {
  /** {@code plannedTable} includes the next change, so that the gap before it is not "settled". */
  FleetStatus createStatus(
      GroupTable plannedTable,
      Map<String, Optional<PingNodeResponse>> answers,
      Function<String, List<String>> failingLinks) {
    var status = FleetStatus.newBuilder();
    for (Member node : view.nodes().values()) {
      Optional<PingNodeResponse> answer = answers.getOrDefault(node.name(), Optional.empty());
      status.addNodes(
          describeNode(node)
              .setState(classifyNode(node.name(), answer.isPresent()))
              .addAllFailingLinks(failingLinks.apply(node.name()))
              .setReplicaFailure(answer.map(FleetReport::describeFailure).orElse(""))
              .setIneligibilityReason(
                  answer.map(PingNodeResponse::getIneligibilityReason).orElse("")));
    }
    for (MedianSetting setting : MedianSetting.values()) {
      long median = setting.computeMedian(view.nodes().values());
      for (NodeStatus.Builder node : status.getNodesBuilderList()) {
        setting
            .describeOverride(requireNonNull(view.nodes().get(node.getName())), median)
            .ifPresent(node::addOverriddenSettings);
      }
    }
    for (GroupAssignment group : plannedTable.groups()) {
      findUnsettledReason(group, diagnoseGroup(group, answers))
          .ifPresent(reason -> status.putUnsettledGroups(group.group().value(), reason));
    }
    return status.build();
  }

  /** Returns the nodes with a session that share a group with {@code node}, and the node itself. */
  List<Member> listPeers(String node) {
    return table.listGroupsOn(node).stream()
        .flatMap(group -> group.replicas().stream())
        .distinct()
        .filter(view.liveNodes()::contains)
        .flatMap(name -> Stream.ofNullable(view.nodes().get(name)))
        .toList();
  }

  /** {@code answers} come from the nodes of {@link #listPeers}. */
  StopCheck checkStop(String node, Map<String, Optional<PingNodeResponse>> answers) {
    var check = StopCheck.newBuilder();
    for (GroupAssignment group : table.listGroupsOn(node)) {
      diagnoseGroup(group, answers)
          .findStopBlocker(node)
          .ifPresent(reason -> check.putBlockingGroups(group.group().value(), reason));
    }
    return check.build();
  }

  private QuorumDiagnosis diagnoseGroup(
      GroupAssignment group, Map<String, Optional<PingNodeResponse>> answers) {
    return new QuorumDiagnosis(
        group, Optional.ofNullable(view.ledGroups().get(group.group())), answers);
  }

  private List<GroupRoute> listLedGroups(Member node) {
    return view.ledGroups().values().stream()
        .filter(route -> route.getLeader().getName().equals(node.name()))
        .toList();
  }

  private NodeStatus.Builder describeNode(Member node) {
    List<GroupRoute> ledGroups = listLedGroups(node);
    return NodeStatus.newBuilder()
        .setName(node.name())
        .setAddress(node.address())
        .setHost(node.getHost())
        .setZone(node.getZone())
        .setReplicaCount(table.listGroupsOn(node.name()).size())
        .setLeaderCount(ledGroups.size())
        .setLedRegionCount(ledGroups.stream().mapToInt(GroupRoute::getRegionCount).sum());
  }

  private NodeStatus.State classifyNode(String node, boolean isReachable) {
    if (view.drainingNodes().contains(node)) {
      return table.listGroupsOn(node).isEmpty()
          ? NodeStatus.State.DRAINED
          : NodeStatus.State.DRAINING;
    }
    if (!view.liveNodes().contains(node)) {
      return NodeStatus.State.DOWN;
    }
    if (!isReachable) {
      return NodeStatus.State.UNREACHABLE;
    }
    return isCaughtUp(node) ? NodeStatus.State.UP : NodeStatus.State.CATCHING_UP;
  }

  private boolean isCaughtUp(String node) {
    return table.listGroupsOn(node).stream()
        .allMatch(group -> view.isCaughtUp(group.group(), node));
  }

  private Optional<String> findUnsettledReason(GroupAssignment group, QuorumDiagnosis diagnosis) {
    if (!view.ledGroups().containsKey(group.group())) {
      return Optional.of(diagnosis.describeMissingReport());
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
      List<String> learners = diagnosis.listLearners();
      return Optional.of(
          "waiting for " + laggingNodes + (learners.isEmpty() ? "" : "; learners: " + learners));
    }
    if (!table.groups().contains(group)) {
      return Optional.of("changing its preferred leader to " + group.preferredLeader());
    }
    return group.needsRegions() ? Optional.of("receiving regions") : Optional.empty();
  }

  private static String describeFailure(PingNodeResponse answer) {
    return answer.getReplicaFailure().isEmpty()
        ? answer.getDiskFailure()
        : answer.getReplicaFailure();
  }
}
