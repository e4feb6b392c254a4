package io.tidemark.client.routing;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The client's copy of the routing table, loaded on demand. Thread-safe.
 *
 * <p>Invariant: a known route or leader is only ever replaced, never removed. Operations on known
 * keys therefore need no answer from placement.
 */
public final class RouteCache implements AutoCloseable {
  private static final int LOCATION_PAGE_SIZE = 20_000;

  private static final int LOOKAHEAD_KEY_COUNT = 4096;
  private static final double GROUP_RELOADS_PER_SECOND = 0.5;

  private final PlacementClient placement;
  private final RouteTable routes = new RouteTable();
  private final LeaderTable leaders = new LeaderTable();
  private final RouteLoader loader;
  private final RateLimiter groupReloadLimiter = RateLimiter.create(GROUP_RELOADS_PER_SECOND);

  public RouteCache(PlacementClient placement) {
    this.placement = placement;
    this.loader = new RouteLoader(placement, routes, leaders);
  }

  /** Returns the cached group of {@code key}, and asks placement only if there is none. */
  public GroupId findGroup(Key key, Deadline deadline) {
    return routes.findGroup(key).orElseGet(() -> fetchGroup(key, deadline));
  }

  /** Divides {@code keys} by group. A lookup also loads the routes of the keys that follow. */
  public Map<GroupId, List<Key>> groupKeys(List<Key> keys, Deadline deadline) {
    Map<GroupId, List<Key>> keysByGroup = new LinkedHashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      List<Key> remainingKeys = keys.subList(index, keys.size());
      GroupId group =
          routes
              .findGroup(key)
              .orElseGet(() -> loadGroup(key, selectUncachedKeys(remainingKeys), deadline));
      keysByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(key);
    }
    return keysByGroup;
  }

  /** Reloads the route of {@code key}, together with those that other threads need. */
  @CanIgnoreReturnValue
  public GroupId fetchGroup(Key key, Deadline deadline) {
    return loadGroup(key, List.of(), deadline);
  }

  /** Reloads the routes of {@code keys}, which must not be empty, in the background. */
  public void requestRoutes(List<Key> keys) {
    var _ = loader.requestRoute(keys.getFirst(), keys);
  }

  public Optional<GroupId> findCachedGroup(Key key) {
    return routes.findGroup(key);
  }

  /** Asks placement for the first {@code limit} routes that overlap {@code range}. */
  public List<Route> fetchRoutes(KeyRange range, int limit, Deadline deadline) {
    return loader.fetchRoutes(range, limit, deadline);
  }

  /** Asks placement for every group that has reported to it. */
  public List<GroupRoute> fetchGroups(Deadline deadline) {
    return loader.fetchGroups(deadline);
  }

  /** Partitions {@code ranges} by group, in key order, from routes that it fetches anew. */
  public List<Route> locateRanges(KeyRanges ranges, Deadline deadline) {
    List<Route> routes = new ArrayList<>();
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    for (KeyRanges remainder = ranges; !remainder.isEmpty(); ) {
      KeyRange span = remainder.getSpan();
      List<Route> page = fetchRoutes(span, LOCATION_PAGE_SIZE, deadline);
      for (Route route : page) {
        remainder.clip(route.range()).forEach(part -> routes.add(new Route(part, route.group())));
      }
      remainder = remainder.subtract(new KeyRanges(Lists.transform(page, Route::range)));
      if (remainder.contains(span.startKey())) {
        backoff.awaitRetry("no group has reported key '" + span.startKey() + "'");
      }
    }
    routes.sort(Comparator.comparing(Route::range));
    return routes;
  }

  public RegionSample sampleRegions(Deadline deadline) {
    return loader.sampleRegions(deadline);
  }

  /** Caches a route that a group reported. */
  public void putRoute(Route route) {
    routes.putRoutes(List.of(route));
  }

  /** Returns whether {@link #findLeader} answers for {@code group} without asking placement. */
  public boolean containsGroup(GroupId group) {
    return leaders.findLeader(group).isPresent();
  }

  /** Returns the node that is presumed to lead {@code group}. */
  public NodeAddress findLeader(GroupId group, Deadline deadline) {
    Supplier<Optional<NodeAddress>> lookup = () -> leaders.findLeader(group);
    return lookup
        .get()
        .orElseGet(
            () ->
                loadUntilFound(
                    () -> loader.requestGroup(group), lookup, "group " + group, deadline));
  }

  /**
   * Records that {@code node} did not answer as the leader of {@code group}. Never blocks: the next
   * attempt goes to another replica, so a failover does not depend on placement. The occasional
   * reload finds replaced replicas and changed addresses.
   */
  public void reportLeaderFailure(GroupId group, NodeAddress node, Optional<String> leaderHint) {
    reportLeaderFailure(group, node, leaderHint, /* isSilent= */ _ -> false);
  }

  /** As the other overload, but without a hint it prefers a replica that is not silent. */
  public void reportLeaderFailure(
      GroupId group,
      NodeAddress node,
      Optional<String> leaderHint,
      Predicate<NodeAddress> isSilent) {
    leaders.replaceLeader(group, node, leaderHint, isSilent);
    if (groupReloadLimiter.tryAcquire()) {
      loader.requestGroup(group);
    }
  }

  @Override
  public void close() {
    loader.close();
  }

  private List<Key> selectUncachedKeys(List<Key> keys) {
    return keys.stream()
        .limit(LOOKAHEAD_KEY_COUNT)
        .filter(key -> routes.findGroup(key).isEmpty())
        .toList();
  }

  private GroupId loadGroup(Key key, List<Key> prefetchedKeys, Deadline deadline) {
    return loadUntilFound(
        () -> loader.requestRoute(key, prefetchedKeys),
        () -> routes.findGroup(key),
        "key '" + key + "'",
        deadline);
  }

  private <T> T loadUntilFound(
      Supplier<Future<Boolean>> load,
      Supplier<Optional<T>> lookup,
      String subject,
      Deadline deadline) {
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    while (true) {
      boolean loaded = Deadlines.awaitResult(load.get(), deadline).orElse(false);
      Optional<T> result = lookup.get();
      if (result.isPresent()) {
        return result.get();
      }
      backoff.awaitRetry(
          loaded ? "placement has no route for " + subject : placement.describeFailure());
    }
  }
}
