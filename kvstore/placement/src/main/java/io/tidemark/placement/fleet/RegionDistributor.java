package io.tidemark.placement.fleet;

import static java.util.Comparator.comparingInt;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.routing.RoutingTable;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Moves regions into each new group, one at a time, until it has the mean count. It does so once:
 * continuous balancing would undo an operator's manual moves.
 */
record RegionDistributor(
    Document<GroupTable> groupTable, RoutingTable routingTable, ClusterAdmin admin) {

  /** Performs at most one move per new group, and returns whether there may be more to do. */
  boolean distributeRegions() {
    GroupTable table = groupTable.getCachedValue();
    boolean hasMoved = false;
    for (GroupAssignment group : table.groups()) {
      hasMoved |= group.needsRegions() && moveRegionTo(group.group(), table.groups().size());
    }
    return hasMoved;
  }

  private boolean moveRegionTo(GroupId target, int groupCount) {
    List<GroupRoute> routes = routingTable.listLedGroups();
    if (routes.size() < groupCount) {
      return false;
    }
    long meanCount = routes.stream().mapToLong(GroupRoute::getRegionCount).sum() / groupCount;
    if (routingTable.getRegions(target).size() >= meanCount) {
      groupTable.updateValue(
          table ->
              table.withAssignment(table.findGroup(target).orElseThrow().withNeedsRegions(false)));
      return false;
    }
    GroupRoute source = Collections.max(routes, comparingInt(GroupRoute::getRegionCount));
    RegionSet regions = routingTable.getRegions(new GroupId(source.getGroup()));
    // A random choice gives the new group an even share of any hot range.
    int index = ThreadLocalRandom.current().nextInt(regions.size());
    KeyRange region = regions.stream().skip(index).findFirst().orElseThrow();
    admin.moveRegion(region.startKey(), target);
    return true;
  }
}
