package io.tidemark.placement.fleet;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidemark.api.GroupId;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.placement.routing.RoutingTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Collects a {@link FleetView}, and times how long each node has been down. Thread-safe. */
final class FleetObserver {
  private final Membership membership;
  private final DrainList drainList;
  private final RoutingTable routingTable;
  private final Duration replacementDelay;

  /** Starts empty in each term, so a placement failover can only postpone a replacement. */
  private final Map<String, Stopwatch> downtimes = new HashMap<>();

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

  synchronized FleetView readView() {
    Map<String, Member> nodes =
        Maps.uniqueIndex(membership.getCachedMembers(MemberRole.NODE), Member::name);
    Set<String> liveNodes = membership.readLiveNames();
    Set<String> downNodes = Sets.difference(nodes.keySet(), liveNodes);
    downtimes.keySet().retainAll(downNodes);
    downNodes.forEach(node -> downtimes.computeIfAbsent(node, _ -> Stopwatch.createStarted()));
    Set<String> failedNodes =
        Maps.filterValues(downtimes, downtime -> downtime.elapsed().compareTo(replacementDelay) > 0)
            .keySet();
    return new FleetView(
        nodes,
        liveNodes,
        Set.copyOf(failedNodes),
        drainList.readNodes(),
        Maps.uniqueIndex(routingTable.listLedGroups(), route -> new GroupId(route.getGroup())));
  }
}
