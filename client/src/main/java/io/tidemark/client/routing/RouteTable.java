package io.tidemark.client.routing;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A partial map from keys to groups. Thread-safe, with lock-free lookups: one that races with an
 * update can return an outdated group, which that group then rejects.
 */
final class RouteTable {
  /** Each entry applies from its key to the next entry's key. An empty value starts a gap. */
  private final NavigableMap<Key, Optional<GroupId>> groupsByStartKey =
      new ConcurrentSkipListMap<>();

  Optional<GroupId> findGroup(Key key) {
    Map.Entry<Key, Optional<GroupId>> entry = groupsByStartKey.floorEntry(key);
    return entry == null ? Optional.empty() : entry.getValue();
  }

  synchronized void putRoute(Route route) {
    KeyRange range = route.range();
    groupsByStartKey.putIfAbsent(range.endKey(), findGroup(range.endKey()));
    groupsByStartKey.put(range.startKey(), Optional.of(route.group()));
    groupsByStartKey.subMap(range.startKey(), false, range.endKey(), false).clear();
  }

  /** Removes all routes if the table has more than {@code maxBoundaryCount} range boundaries. */
  synchronized void enforceLimit(int maxBoundaryCount) {
    if (groupsByStartKey.size() > maxBoundaryCount) {
      groupsByStartKey.clear();
    }
  }
}
