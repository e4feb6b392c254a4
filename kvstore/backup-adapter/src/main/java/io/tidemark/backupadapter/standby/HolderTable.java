package io.tidemark.backupadapter.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.tidemark.api.Change;
import io.tidemark.api.FingerprintedRanges;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The last known group of each range. While no region moves, a lookup takes time for each group and
 * change, and none for each region. Thread-safe.
 */
final class HolderTable {
  /** A group, with its {@code changes} in their order. Its part of {@code bounds} is not empty. */
  record Holder(
      GroupId group, FingerprintedRanges allRanges, KeyRanges bounds, List<Change> changes) {
    KeyRanges listRanges() {
      return allRanges.getRanges().intersect(bounds);
    }
  }

  private final Function<KeyRanges, List<Route>> fetchRoutes;
  private final RangeMap<Key, GroupId> groupsByKey = TreeRangeMap.create();
  private final Map<GroupId, FingerprintedRanges> rangesByGroup = new HashMap<>();
  private KeyRanges locatedRanges = KeyRanges.of();

  HolderTable(Function<KeyRanges, List<Route>> fetchRoutes) {
    this.fetchRoutes = fetchRoutes;
  }

  /** Partitions {@code bounds} and those of {@code changes} that are in them by group. */
  synchronized List<Holder> listHolders(KeyRanges bounds, List<Change> changes) {
    List<Route> routes = fetchRoutes.apply(bounds.subtract(locatedRanges));
    routes.forEach(route -> groupsByKey.put(toInterval(route.range()), route.group()));
    Route.groupRanges(routes).forEach((group, parts) -> addRanges(group, new KeyRanges(parts)));
    locatedRanges = locatedRanges.union(bounds);
    ListMultimap<GroupId, Change> changesByGroup = ArrayListMultimap.create();
    for (Change change : changes) {
      if (bounds.contains(change.key())) {
        changesByGroup.put(requireNonNull(groupsByKey.get(change.key())), change);
      }
    }
    return rangesByGroup.entrySet().stream()
        .filter(held -> held.getValue().getRanges().overlaps(bounds))
        .map(
            held ->
                new Holder(
                    held.getKey(), held.getValue(), bounds, changesByGroup.get(held.getKey())))
        .toList();
  }

  private void addRanges(GroupId group, KeyRanges ranges) {
    FingerprintedRanges known = rangesByGroup.get(group);
    rangesByGroup.put(
        group, new FingerprintedRanges(known == null ? ranges : known.getRanges().union(ranges)));
  }

  /** Makes the next lookup fetch the routes of {@code ranges} again. */
  synchronized void forgetRanges(KeyRanges ranges) {
    ranges.forEach(range -> groupsByKey.remove(toInterval(range)));
    locatedRanges = locatedRanges.subtract(ranges);
    rangesByGroup.replaceAll(
        (_, held) ->
            held.getRanges().overlaps(ranges)
                ? new FingerprintedRanges(held.getRanges().subtract(ranges))
                : held);
  }

  private static Range<Key> toInterval(KeyRange range) {
    return Range.closedOpen(range.startKey(), range.endKey());
  }
}
