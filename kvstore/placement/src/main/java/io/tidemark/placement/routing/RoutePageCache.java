package io.tidemark.placement.routing;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Route;
import io.tidemark.protocol.RoutePages;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Divides the key space into pages, and keeps the encoded routes of each until one of them changes.
 * A page is thus encoded once for all clients. Not thread-safe.
 */
final class RoutePageCache {
  /** The total size of the start keys in a page. A page is split when it has twice as much. */
  private static final int PAGE_KEY_BYTES = 16 << 10;

  private final Function<KeyRange, Stream<Route>> routeReader;
  private final NavigableSet<Key> startKeys = new TreeSet<>(List.of(Key.MINIMUM));
  private final NavigableMap<Key, ByteString> pagesByStartKey = new TreeMap<>();
  private Key preparedKey = Key.MINIMUM;

  /** {@code routeReader} returns the routes that overlap a range, in key order. */
  RoutePageCache(Function<KeyRange, Stream<Route>> routeReader) {
    this.routeReader = routeReader;
  }

  /** Returns the pages that contain {@code keys}, or at the limit, those of the first keys. */
  Collection<ByteString> getPages(List<Key> keys) {
    Map<Key, ByteString> pages = new TreeMap<>();
    for (Key key : keys) {
      if (!pagesByStartKey.containsKey(findStartKey(key))) {
        splitPage(findRange(key));
      }
      Key startKey = findStartKey(key);
      pages.put(startKey, pagesByStartKey.computeIfAbsent(startKey, this::encodePage));
      if (pages.size() == Limits.MAX_ROUTE_PAGES) {
        break;
      }
    }
    return pages.values();
  }

  void prepareNextPage() {
    preparedKey = requireNonNullElse(startKeys.higher(preparedKey), Key.MINIMUM);
    var _ = getPages(List.of(preparedKey));
  }

  void invalidatePages(KeyRange changedRange) {
    pagesByStartKey.subMap(findStartKey(changedRange.startKey()), changedRange.endKey()).clear();
  }

  private Key findStartKey(Key key) {
    return requireNonNull(startKeys.floor(key));
  }

  private KeyRange findRange(Key key) {
    return new KeyRange(findStartKey(key), requireNonNullElse(startKeys.higher(key), Key.MAXIMUM));
  }

  /** Adds page boundaries in {@code range} that leave at least a full page on either side. */
  private void splitPage(KeyRange range) {
    Key pendingBoundary = range.startKey();
    int keyBytes = 0;
    for (Iterator<Route> routes = streamClippedRoutes(range).iterator(); routes.hasNext(); ) {
      Key startKey = routes.next().range().startKey();
      if (keyBytes >= PAGE_KEY_BYTES) {
        startKeys.add(pendingBoundary);
        pendingBoundary = startKey;
        keyBytes = 0;
      }
      keyBytes += startKey.size();
    }
  }

  /** Clips the routes, because a change outside a page does not invalidate it. */
  private Stream<Route> streamClippedRoutes(KeyRange range) {
    return routeReader
        .apply(range)
        .map(route -> new Route(route.range().intersect(range).orElseThrow(), route.group()));
  }

  private ByteString encodePage(Key startKey) {
    return RoutePages.encodePage(streamClippedRoutes(findRange(startKey)).toList());
  }
}
