package io.tidemark.placement.fleet;

import io.tidemark.api.GroupId;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.metadata.topology.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What placement knows about the nodes at one time.
 *
 * @param nodes every registered node, by name
 * @param liveNodes the nodes that have a session with the metadata servers
 * @param failedNodes the nodes that have not been live for the replacement delay
 * @param ledGroups the groups whose leader has reported in the last few seconds
 */
record FleetView(
    Map<String, Member> nodes,
    Set<String> liveNodes,
    Set<String> failedNodes,
    Set<String> drainingNodes,
    Map<GroupId, GroupRoute> ledGroups) {

  /** Returns the nodes that may receive a replica, in name order. */
  List<String> listEligibleNodes() {
    return nodes.keySet().stream().filter(this::isEligible).sorted().toList();
  }

  boolean isEligible(String node) {
    return liveNodes.contains(node) && !needsEvacuation(node);
  }

  boolean needsEvacuation(String node) {
    return failedNodes.contains(node) || drainingNodes.contains(node);
  }

  boolean isCaughtUp(GroupId group, String node) {
    GroupRoute route = ledGroups.get(group);
    return route != null && route.getCaughtUpMembersList().contains(node);
  }

  /** Scores how many zones, and then how many hosts, {@code replicas} span. Higher is better. */
  long scoreIsolation(List<String> replicas) {
    List<Member> members = replicas.stream().filter(nodes::containsKey).map(nodes::get).toList();
    long zoneCount = members.stream().map(Member::getZone).distinct().count();
    long hostCount = members.stream().map(Member::getHost).distinct().count();
    return zoneCount * replicas.size() + hostCount;
  }
}
