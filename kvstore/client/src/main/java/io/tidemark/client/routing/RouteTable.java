package io.tidemark.client.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A partial map from keys to groups. A route takes about 12 bytes more than its start key, so none
 * is ever evicted. Thread-safe, with lock-free lookups: one that races with an update can return an
 * outdated group, which that group then rejects.
 */
final class RouteTable {
  private static final int MAX_CHUNK_SIZE = 64;

  /** Always has an entry for {@link Key#MINIMUM}. */
  private final NavigableMap<Key, RouteChunk> chunksByStartKey =
      new ConcurrentSkipListMap<>(
          Map.of(Key.MINIMUM, new RouteChunk(List.of(Map.entry(Key.MINIMUM, Optional.empty())))));

  Optional<GroupId> findGroup(Key key) {
    return requireNonNull(chunksByStartKey.floorEntry(key)).getValue().findGroup(key);
  }

  /** Puts {@code routes}, which must be in key order. Keys between them keep their groups. */
  synchronized void putRoutes(List<Route> routes) {
    if (routes.isEmpty()) {
      return;
    }
    Key firstChunkKey =
        requireNonNull(chunksByStartKey.floorKey(routes.getFirst().range().startKey()));
    Map<Key, RouteChunk> affectedChunks =
        chunksByStartKey.subMap(firstChunkKey, true, routes.getLast().range().endKey(), true);
    Set<Key> obsoleteChunkKeys = new HashSet<>(affectedChunks.keySet());
    NavigableMap<Key, Optional<GroupId>> boundaries = new TreeMap<>();
    affectedChunks.values().forEach(chunk -> chunk.copyBoundaries(boundaries));
    routes.forEach(route -> assignRange(route, boundaries));
    // In descending order, so that a shortened chunk never answers for keys beyond its new end.
    for (var chunk : partitionBoundaries(boundaries).reversed()) {
      chunksByStartKey.put(chunk.getFirst().getKey(), new RouteChunk(chunk));
      obsoleteChunkKeys.remove(chunk.getFirst().getKey());
    }
    obsoleteChunkKeys.forEach(chunksByStartKey::remove);
  }

  private static void assignRange(Route route, NavigableMap<Key, Optional<GroupId>> boundaries) {
    KeyRange range = route.range();
    if (!range.endKey().isMaximum()) {
      boundaries.put(
          range.endKey(), requireNonNull(boundaries.floorEntry(range.endKey())).getValue());
    }
    boundaries.subMap(range.startKey(), range.endKey()).clear();
    boundaries.put(range.startKey(), Optional.of(route.group()));
  }

  /**
   * Drops the boundaries between equal groups, and divides the others into chunks of equal size.
   */
  private static List<List<Map.Entry<Key, Optional<GroupId>>>> partitionBoundaries(
      NavigableMap<Key, Optional<GroupId>> boundaries) {
    List<Map.Entry<Key, Optional<GroupId>>> coalesced = new ArrayList<>();
    for (var boundary : boundaries.entrySet()) {
      if (coalesced.isEmpty() || !coalesced.getLast().getValue().equals(boundary.getValue())) {
        coalesced.add(boundary);
      }
    }
    int chunkCount = Math.ceilDiv(coalesced.size(), MAX_CHUNK_SIZE);
    return Lists.partition(coalesced, Math.ceilDiv(coalesced.size(), chunkCount));
  }
}
