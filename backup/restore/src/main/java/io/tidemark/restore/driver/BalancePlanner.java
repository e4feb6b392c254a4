package io.tidemark.restore.driver;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import io.tidemark.restore.sort.KeyDistribution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses the moves of still empty ranges that give every group a similar share of the restored
 * data. A layout that is already balanced gets none. Pure.
 */
final class BalancePlanner {
  /** A group may exceed the mean by this fraction. */
  private static final double TOLERANCE = 0.05;

  /** Smaller ranges are not worth a move. */
  private static final long MIN_MOVE_BYTES = 1 << 20;

  private BalancePlanner() {}

  /** Returns disjoint ranges, each with the group that should take it over. */
  static List<Route> planMoves(
      List<GroupId> groups, List<Route> routes, KeyDistribution distribution) {
    Map<GroupId, Long> surplusBytes = new TreeMap<>();
    long meanBytes = distribution.getTotalBytes() / groups.size();
    long minMoveBytes = Math.max(MIN_MOVE_BYTES, (long) (meanBytes * TOLERANCE));
    groups.forEach(group -> surplusBytes.put(group, -meanBytes));
    routes.forEach(
        route ->
            surplusBytes.merge(
                route.group(), distribution.estimateBytes(route.range()), Long::sum));

    List<Route> moves = new ArrayList<>();
    for (Route route : routes) {
      Key startKey = route.range().startKey();
      while (startKey.compareTo(route.range().endKey()) < 0
          && requireNonNull(surplusBytes.get(route.group())) >= minMoveBytes) {
        Map.Entry<GroupId, Long> emptiest =
            Collections.min(surplusBytes.entrySet(), Map.Entry.comparingByValue());
        long targetBytes =
            Math.min(requireNonNull(surplusBytes.get(route.group())), -emptiest.getValue());
        KeyRange range =
            distribution.takePrefix(new KeyRange(startKey, route.range().endKey()), targetBytes);
        long rangeBytes = distribution.estimateBytes(range);
        if (rangeBytes < minMoveBytes) {
          break;
        }
        moves.add(new Route(range, emptiest.getKey()));
        surplusBytes.merge(emptiest.getKey(), rangeBytes, Long::sum);
        surplusBytes.merge(route.group(), -rangeBytes, Long::sum);
        startKey = range.endKey();
      }
    }
    return moves;
  }
}
