package io.tidemark.placement.routing;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeMap;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * Derives one group per key from the regions that each group last reported. Not thread-safe.
 *
 * <p>Reports of different groups arrive in any order, so two groups can report a moved region. The
 * later report wins, and when a report is withdrawn, a remaining one takes over. The map is
 * therefore exact once every group's last report is current, without region epochs.
 *
 * <p>Indexing 600,000 regions takes seconds, and a transaction that waits for a route holds the
 * checkpoint. So a new server can store the reports first, and index single keys ahead of the rest.
 */
final class RouteMap {
  private final Map<GroupId, RegionSet> regionsByGroup = new HashMap<>();
  private final RangeMap<Key, GroupId> routes = TreeRangeMap.create();

  private final SequencedSet<GroupId> unindexedGroups = new LinkedHashSet<>();

  /** Stores the first report of {@code group}, and changes no route yet. */
  void addUnindexedGroup(GroupId group, RegionSet regions) {
    regionsByGroup.put(group, regions);
    unindexedGroups.add(group);
  }

  boolean hasUnindexedGroups() {
    return !unindexedGroups.isEmpty();
  }

  /** Indexes the oldest unindexed group, which must exist, and returns the route changes. */
  List<Route> indexNextGroup() {
    GroupId group = unindexedGroups.removeFirst();
    List<Route> changes = new ArrayList<>();
    getRegions(group).forEach(region -> assignRange(new Route(region, group), changes));
    return changes;
  }

  /** Indexes the unindexed regions that contain {@code key}, and returns the route changes. */
  List<Route> indexKey(Key key) {
    var range = KeyRange.ofKey(key);
    List<Route> changes = new ArrayList<>();
    for (GroupId group : unindexedGroups) {
      for (KeyRange region : getRegions(group).findOverlapping(range)) {
        assignRange(new Route(region, group), changes);
      }
    }
    return changes;
  }

  int countRegions() {
    return regionsByGroup.values().stream().mapToInt(RegionSet::size).sum();
  }

  RegionSet getRegions(GroupId group) {
    return regionsByGroup.getOrDefault(group, RegionSet.EMPTY);
  }

  /** Changes the regions of {@code group}, and returns the resulting route changes in order. */
  List<Route> applyDifference(GroupId group, RegionSet.Difference difference) {
    regionsByGroup.put(group, getRegions(group).apply(difference));
    List<Route> changes = new ArrayList<>();
    for (KeyRange removed : difference.removed()) {
      regionsByGroup.forEach(
          (holder, regions) -> {
            for (KeyRange region : regions.findOverlapping(removed)) {
              assignRange(new Route(region.intersect(removed).orElseThrow(), holder), changes);
            }
          });
    }
    difference.added().forEach(region -> assignRange(new Route(region, group), changes));
    return changes;
  }

  /** Returns the whole routes that overlap {@code range}, lazily and in key order. */
  Stream<Route> streamRoutes(KeyRange range) {
    Map.Entry<Range<Key>, GroupId> first = routes.getEntry(range.startKey());
    Key startKey = first == null ? range.startKey() : first.getKey().lowerEndpoint();
    // The iterator avoids Collection.stream(), which would count all remaining entries.
    return Streams.stream(
            routes.subRangeMap(Range.atLeast(startKey)).asMapOfRanges().entrySet().iterator())
        .map(RouteMap::toRoute)
        .takeWhile(route -> route.range().overlaps(range));
  }

  private void assignRange(Route route, List<Route> changes) {
    Range<Key> range = Range.closedOpen(route.range().startKey(), route.range().endKey());
    Map.Entry<Range<Key>, GroupId> current = routes.getEntry(range.lowerEndpoint());
    if (current == null
        || !current.getValue().equals(route.group())
        || !current.getKey().encloses(range)) {
      routes.putCoalescing(range, route.group());
      changes.add(route);
    }
  }

  private static Route toRoute(Map.Entry<Range<Key>, GroupId> entry) {
    Range<Key> range = entry.getKey();
    return new Route(new KeyRange(range.lowerEndpoint(), range.upperEndpoint()), entry.getValue());
  }
}
