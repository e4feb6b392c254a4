package io.tidemark.placement.fleet;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.placement.routing.RoutingTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Collects a {@link FleetView}, and times how long each node has been down or had a faulty disk.
 * Thread-safe.
 */
final class FleetObserver {
  private final Membership membership;
  private final DrainList drainList;
  private final RoutingTable routingTable;
  private final Duration replacementDelay;

  /** Starts empty in each term, so a placement failover can only postpone a replacement. */
  private final Map<String, Stopwatch> downtimes = new HashMap<>();

  private final Set<String> faultyDiskNodes = new HashSet<>();
  private volatile Map<String, Map<String, String>> relaysByNode = Map.of();

  FleetObserver(
      MetadataClient metadata,
      DrainList drainList,
      RoutingTable routingTable,
      Duration replacementDelay) {
    this.membership = metadata.getMembership();
    this.drainList = drainList;
    this.routingTable = routingTable;
    this.replacementDelay = replacementDelay;
  }

  /** Asks every node about its disk and links. One that does not answer keeps its disk's state. */
  void probeNodes(NodeProbe probe) {
    Map<String, Optional<PingNodeResponse>> answers =
        probe.pingNodes(membership.getCachedMembers(MemberRole.NODE));
    answers.forEach(
        (node, answer) -> answer.ifPresent(response -> recordDiskState(node, response)));
    relaysByNode =
        Maps.transformValues(
            answers, answer -> answer.map(PingNodeResponse::getRelaysMap).orElse(Map.of()));
  }

  /** Describes the links over which {@code node} could not call at the last probe. */
  List<String> describeFailingLinks(String node) {
    return new TreeMap<>(relaysByNode.getOrDefault(node, Map.of()))
        .entrySet().stream()
            .map(
                link ->
                    "its link to %s fails; %s relays the calls"
                        .formatted(nameServer(link.getKey()), nameServer(link.getValue())))
            .toList();
  }

  private String nameServer(String address) {
    return Arrays.stream(MemberRole.values())
        .flatMap(role -> membership.getCachedMembers(role).stream())
        .filter(member -> member.address().equals(address))
        .map(Member::name)
        .findFirst()
        .orElse(address);
  }

  private synchronized void recordDiskState(String node, PingNodeResponse response) {
    if (response.getDiskFailure().isEmpty()) {
      faultyDiskNodes.remove(node);
    } else {
      faultyDiskNodes.add(node);
    }
  }

  synchronized FleetView readView() {
    Map<String, Member> nodes =
        Maps.uniqueIndex(membership.getCachedMembers(MemberRole.NODE), Member::name);
    Set<String> liveNodes = membership.readLiveNames();
    faultyDiskNodes.retainAll(liveNodes);
    Set<String> downNodes =
        Sets.difference(nodes.keySet(), Sets.difference(liveNodes, faultyDiskNodes));
    downtimes.keySet().retainAll(downNodes);
    downNodes.forEach(node -> downtimes.computeIfAbsent(node, _ -> Stopwatch.createStarted()));
    Set<String> failedNodes =
        Maps.filterValues(downtimes, downtime -> downtime.elapsed().compareTo(replacementDelay) > 0)
            .keySet();
    return new FleetView(
        nodes,
        liveNodes,
        Set.copyOf(faultyDiskNodes),
        Set.copyOf(failedNodes),
        drainList.readNodes(),
        Maps.uniqueIndex(routingTable.listLedGroups(), route -> new GroupId(route.getGroup())));
  }
}
