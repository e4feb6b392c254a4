package io.tidemark.restore.driver;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.restore.sort.KeyDistribution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The unit of loading and of resumption: restored ranges in key order.
 *
 * @param mainGroup receives most of the slice, so its leader loads it without an extra transfer
 */
record Slice(List<Route> routes, GroupId mainGroup, long sizeBytes) {
  /** The size of one ingested file. */
  private static final long MIN_MEAN_ROUTE_BYTES = 4 << 20;

  /**
   * Partitions {@code routes}, which are in key order, into slices of about {@code targetBytes}. A
   * large route is split into equal slices of its own; small routes share one.
   */
  static List<Slice> planSlices(
      List<Route> routes, KeyDistribution distribution, long targetBytes) {
    if (!hasSmallRoutes(routes, distribution.getTotalBytes())) {
      return packRoutes(routes, distribution, targetBytes);
    }
    // Consecutive small routes would give each of many groups a small file. Otherwise they are
    // better, because the record of loaded ranges stays short.
    return routes.stream()
        .collect(Collectors.groupingBy(Route::group, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(groupRoutes -> packRoutes(groupRoutes, distribution, targetBytes).stream())
        // Groups that advance together leave few gaps between the loaded ranges.
        .sorted(Comparator.comparing(slice -> slice.routes().getFirst().range()))
        .toList();
  }

  static boolean hasSmallRoutes(List<Route> routes, long totalBytes) {
    return totalBytes < routes.size() * MIN_MEAN_ROUTE_BYTES;
  }

  private static List<Slice> packRoutes(
      List<Route> routes, KeyDistribution distribution, long targetBytes) {
    List<List<Route>> slices = new ArrayList<>();
    long lastSliceBytes = 0;
    for (Route route : routes) {
      long routeBytes = distribution.estimateBytes(route.range());
      for (KeyRange part :
          distribution.splitRange(route.range(), routeBytes / (routeBytes / targetBytes + 1))) {
        long partBytes = distribution.estimateBytes(part);
        if (slices.isEmpty() || lastSliceBytes + partBytes > targetBytes) {
          slices.add(new ArrayList<>());
          lastSliceBytes = 0;
        }
        slices.getLast().add(new Route(part, route.group()));
        lastSliceBytes += partBytes;
      }
    }
    return slices.stream().map(sliceRoutes -> createSlice(sliceRoutes, distribution)).toList();
  }

  private static Slice createSlice(List<Route> routes, KeyDistribution distribution) {
    Map<GroupId, Long> bytesByGroup =
        routes.stream()
            .collect(
                Collectors.groupingBy(
                    Route::group,
                    Collectors.summingLong(route -> distribution.estimateBytes(route.range()))));
    return new Slice(
        routes,
        Collections.max(bytesByGroup.entrySet(), Map.Entry.comparingByValue()).getKey(),
        bytesByGroup.values().stream().mapToLong(Long::longValue).sum());
  }

  KeyRanges getRanges() {
    return new KeyRanges(routes.stream().map(Route::range).toList());
  }
}
