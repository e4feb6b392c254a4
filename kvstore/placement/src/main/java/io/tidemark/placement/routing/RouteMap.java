package io.tidemark.placement.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /**
   * The group of the keys from each entry to the next, or empty if none has reported them. Adjacent
   * entries differ, and the first has {@link Key#MINIMUM}.
   */
  private final NavigableMap<Key, Optional<GroupId>> routes =
      new TreeMap<>(Map.of(Key.MINIMUM, Optional.empty()));

  private final SequencedSet<GroupId> unindexedGroups = new LinkedHashSet<>();

  /**
   * By group, the ranges that it reports and that a later report of another group has taken. Only
   * these groups and the unindexed ones can take a withdrawn range over.
   */
  private final Map<GroupId, Set<KeyRange>> shadowedRanges = new HashMap<>();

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
    RegionSet regions = getRegions(group).apply(difference);
    regionsByGroup.put(group, regions);
    List<Route> changes = new ArrayList<>();
    if (!difference.removed().isEmpty()) {
      shadowedRanges.computeIfPresent(
          group,
          (_, ranges) -> {
            ranges.removeIf(range -> regions.findOverlapping(range).isEmpty());
            return ranges.isEmpty() ? null : ranges;
          });
    }
    // A split or a merge withdraws no key.
    for (KeyRange withdrawn :
        new KeyRanges(difference.removed()).subtract(new KeyRanges(difference.added())).ranges()) {
      for (GroupId holder : List.copyOf(Sets.union(shadowedRanges.keySet(), unindexedGroups))) {
        getRegions(holder)
            .clip(withdrawn)
            .forEach(part -> assignRange(new Route(part, holder), changes));
      }
    }
    difference.added().forEach(region -> assignRange(new Route(region, group), changes));
    return changes;
  }

  /** Returns the whole routes that overlap {@code range}, lazily and in key order. */
  Stream<Route> streamRoutes(KeyRange range) {
    // The iterator avoids Collection.stream(), which would count all remaining entries.
    PeekingIterator<Map.Entry<Key, Optional<GroupId>>> entries =
        Iterators.peekingIterator(
            routes.tailMap(findEntry(range.startKey()).getKey(), true).entrySet().iterator());
    return Streams.stream(
        new AbstractIterator<Route>() {
          @Override
          protected @Nullable Route computeNext() {
            while (entries.hasNext()) {
              Map.Entry<Key, Optional<GroupId>> entry = requireNonNull(entries.next());
              if (entry.getKey().compareTo(range.endKey()) >= 0) {
                break;
              }
              if (entry.getValue().isPresent()) {
                Key endKey =
                    entries.hasNext() ? requireNonNull(entries.peek()).getKey() : Key.MAXIMUM;
                return new Route(new KeyRange(entry.getKey(), endKey), entry.getValue().get());
              }
            }
            return endOfData();
          }
        });
  }

  private Map.Entry<Key, Optional<GroupId>> findEntry(Key key) {
    return requireNonNull(routes.floorEntry(key));
  }

  private void assignRange(Route route, List<Route> changes) {
    Key startKey = route.range().startKey();
    Key endKey = route.range().endKey();
    Optional<GroupId> group = Optional.of(route.group());
    Map.Entry<Key, Optional<GroupId>> first = findEntry(startKey);
    Map.Entry<Key, Optional<GroupId>> last = findEntry(endKey);
    Map<Key, Optional<GroupId>> interior =
        first.getKey().equals(last.getKey())
            ? new HashMap<>()
            : routes.subMap(startKey, false, endKey, false);
    if (first.getValue().equals(group) && interior.isEmpty()) {
      return;
    }
    recordShadowedRanges(first.getValue(), route);
    interior.values().forEach(holder -> recordShadowedRanges(holder, route));
    interior.clear();
    if (!endKey.equals(Key.MAXIMUM)) {
      setBoundary(endKey, group, last.getValue());
    }
    Map.Entry<Key, Optional<GroupId>> previous =
        first.getKey().equals(startKey) ? routes.lowerEntry(startKey) : first;
    setBoundary(startKey, previous == null ? Optional.empty() : previous.getValue(), group);
    changes.add(route);
  }

  private void setBoundary(Key key, Optional<GroupId> groupBefore, Optional<GroupId> groupAfter) {
    if (groupBefore.equals(groupAfter)) {
      routes.remove(key);
    } else {
      routes.put(key, groupAfter);
    }
  }

  private void recordShadowedRanges(Optional<GroupId> holder, Route next) {
    if (holder.isPresent() && !holder.get().equals(next.group())) {
      for (KeyRange part : getRegions(holder.get()).clip(next.range())) {
        shadowedRanges.computeIfAbsent(holder.get(), _ -> new HashSet<>()).add(part);
      }
    }
  }
}
