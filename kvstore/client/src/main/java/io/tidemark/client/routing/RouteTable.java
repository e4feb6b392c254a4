package io.tidemark.client.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.PackedKeys;
import io.tidemark.api.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * A partial map from keys to groups. A route takes about 12 bytes more than its start key, so none
 * is ever evicted. Thread-safe, with lock-free lookups: one that races with an update can return an
 * outdated group, which that group then rejects.
 */
final class RouteTable {
  private static final int MAX_CHUNK_SIZE = 64;

  /** The chunks in key order, and their start keys. The first starts at {@link Key#MINIMUM}. */
  private record ChunkIndex(PackedKeys startKeys, AtomicReferenceArray<RouteChunk> chunks) {
    static ChunkIndex of(List<RouteChunk> chunks) {
      var startKeys = new PackedKeys(chunks.size(), /* expectedByteCount= */ 0);
      chunks.forEach(chunk -> startKeys.insertKey(startKeys.size(), chunk.getStartKey()));
      return new ChunkIndex(
          startKeys, new AtomicReferenceArray<>(chunks.toArray(RouteChunk[]::new)));
    }

    int findChunkIndex(Key key) {
      int lowIndex = 0;
      int highIndex = startKeys.size() - 1;
      while (lowIndex < highIndex) {
        int middleIndex = (lowIndex + highIndex + 1) >>> 1;
        if (startKeys.compareKey(key, middleIndex) >= 0) {
          lowIndex = middleIndex;
        } else {
          highIndex = middleIndex - 1;
        }
      }
      return lowIndex;
    }

    List<RouteChunk> listChunks(int startIndex, int endIndex) {
      return IntStream.range(startIndex, endIndex).mapToObj(chunks::get).toList();
    }
  }

  /** Replaced only when the start keys change. A search of them causes few cache misses. */
  private volatile ChunkIndex index =
      ChunkIndex.of(List.of(new RouteChunk(List.of(Map.entry(Key.MINIMUM, Optional.empty())))));

  Optional<GroupId> findGroup(Key key) {
    ChunkIndex currentIndex = index;
    return currentIndex.chunks().get(currentIndex.findChunkIndex(key)).findGroup(key);
  }

  /** Puts {@code routes}, which must be in key order. Keys between them keep their groups. */
  synchronized void putRoutes(List<Route> routes) {
    if (routes.isEmpty()) {
      return;
    }
    int startIndex = index.findChunkIndex(routes.getFirst().range().startKey());
    int endIndex = index.findChunkIndex(routes.getLast().range().endKey()) + 1;
    List<RouteChunk> oldChunks = index.listChunks(startIndex, endIndex);
    NavigableMap<Key, Optional<GroupId>> boundaries = new TreeMap<>();
    oldChunks.forEach(chunk -> chunk.copyBoundaries(boundaries));
    routes.forEach(route -> assignRange(route, boundaries));
    List<RouteChunk> newChunks =
        partitionBoundaries(boundaries).stream().map(RouteChunk::new).toList();
    if (listStartKeys(newChunks).equals(listStartKeys(oldChunks))) {
      for (int offset = 0; offset < newChunks.size(); offset++) {
        index.chunks().set(startIndex + offset, newChunks.get(offset));
      }
    } else {
      List<RouteChunk> chunks = new ArrayList<>(index.listChunks(0, startIndex));
      chunks.addAll(newChunks);
      chunks.addAll(index.listChunks(endIndex, index.chunks().length()));
      index = ChunkIndex.of(chunks);
    }
  }

  private static List<Key> listStartKeys(List<RouteChunk> chunks) {
    return Lists.transform(chunks, RouteChunk::getStartKey);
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
