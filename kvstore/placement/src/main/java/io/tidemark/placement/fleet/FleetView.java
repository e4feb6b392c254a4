package io.tidemark.placement.fleet;

import static io.tidemark.placement.metadata.GroupAssignment.REPLICA_COUNT;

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
 * @param faultyDiskNodes the live nodes whose disks cannot hold replicas
 * @param failedNodes the nodes that have been down or had a faulty disk for the replacement delay
 * @param ledGroups the groups whose leader has reported in the last few seconds
 */
record FleetView(
    Map<String, Member> nodes,
    Set<String> liveNodes,
    Set<String> faultyDiskNodes,
    Set<String> failedNodes,
    Set<String> drainingNodes,
    Map<GroupId, GroupRoute> ledGroups) {

  /** Returns the registered nodes that have a session. */
  List<Member> listLiveNodes() {
    return nodes.values().stream().filter(node -> liveNodes.contains(node.name())).toList();
  }

  /** Returns the nodes that may receive a replica, in name order. */
  List<String> listEligibleNodes() {
    return nodes.keySet().stream().filter(this::isEligible).sorted().toList();
  }

  boolean isEligible(String node) {
    return nodes.containsKey(node)
        && liveNodes.contains(node)
        && !faultyDiskNodes.contains(node)
        && !needsEvacuation(node);
  }

  boolean needsEvacuation(String node) {
    return failedNodes.contains(node) || drainingNodes.contains(node);
  }

  boolean isCaughtUp(GroupId group, String node) {
    GroupRoute route = ledGroups.get(group);
    return route != null && route.getCaughtUpMembersList().contains(node);
  }

  /**
   * Scores how many zones, and then how many hosts, {@code replicas} span. Higher is better. For
   * more nodes than a group has, it is an upper bound for any group on them.
   */
  long scoreIsolation(List<String> replicas) {
    List<Member> members = replicas.stream().filter(nodes::containsKey).map(nodes::get).toList();
    long zoneCount = members.stream().map(Member::getZone).distinct().count();
    long hostCount = members.stream().map(Member::getHost).distinct().count();
    return Math.min(zoneCount, REPLICA_COUNT) * REPLICA_COUNT + Math.min(hostCount, REPLICA_COUNT);
  }
}
