package io.tidemark.client.routing;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.ListGroupRoutesRequest;
import io.tidemark.api.proto.ListRoutesRequest;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.api.proto.RangeRoute;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.api.proto.RouteCacheRequest;
import io.tidemark.api.proto.RouteCacheUpdate;
import io.tidemark.api.proto.RouteVersion;
import io.tidemark.api.proto.SampleRegionsRequest;
import io.tidemark.protocol.RoutePages;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Fills the route and leader tables from placement, on one thread. Thread-safe.
 *
 * <p>Invariant: however many operations lack a route, at most one RPC is in flight. Misses are most
 * frequent when the cluster is slow, and a lookup for each would slow it further
 * (journal/placement-overload.md). Requests are answered in rounds, each by one that starts later.
 *
 * <p>A lookup returns the current route of each requested key, the page around each key that had no
 * route, and all changes since the previous lookup. There is no polling: a client whose routes are
 * right makes no calls (journal/route-pages.md).
 */
final class RouteLoader implements AutoCloseable {
  private static final Duration MIN_LOOKUP_INTERVAL = Duration.ofMillis(2);

  /** Operations on a moving region request its route until the move ends. */
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(20);

  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(30);

  /** What has been requested since the previous round began. */
  private static final class Round {
    final Set<Key> keys = new LinkedHashSet<>();
    final Set<Integer> groups = new HashSet<>();
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  }

  private final PlacementClient placement;
  private final RouteTable routes;
  private final LeaderTable leaders;
  private final PeriodicTask task;
  private Round nextRound = new Round();
  private volatile boolean closed;

  /** The last change that has been applied. Confined to the thread of {@link #task}. */
  private RouteVersion version = RouteVersion.getDefaultInstance();

  RouteLoader(PlacementClient placement, RouteTable routes, LeaderTable leaders) {
    this.placement = placement;
    this.routes = routes;
    this.leaders = leaders;
    this.task = PeriodicTask.startOnDemandOnPlatformThread("route-loader", this::runRound);
  }

  /** Returns a future of the caller's own: whether placement answered the round. */
  synchronized Future<Boolean> requestRoute(Key key, List<Key> prefetchedKeys) {
    nextRound.keys.add(key);
    nextRound.keys.addAll(prefetchedKeys);
    return requestRound();
  }

  /** As {@link #requestRoute}, for the leader and replicas of {@code group}. */
  @CanIgnoreReturnValue
  synchronized Future<Boolean> requestGroup(GroupId group) {
    nextRound.groups.add(group.value());
    return requestRound();
  }

  /** Reads routes on the calling thread, and caches only their groups. */
  List<Route> fetchRoutes(KeyRange range, int limit, Deadline deadline) {
    var request =
        ListRoutesRequest.newBuilder().setRange(range.toMessage()).setLimit(limit).build();
    ListRoutesResponse response = callPlacement(deadline, stub -> stub.listRoutes(request));
    response.getGroupsList().forEach(leaders::mergeRoute);
    return response.getRoutesList().stream().map(Route::fromMessage).toList();
  }

  /** Reads and caches all groups on the calling thread. */
  @CanIgnoreReturnValue
  List<GroupRoute> fetchGroups(Deadline deadline) {
    var request = ListGroupRoutesRequest.getDefaultInstance();
    List<GroupRoute> groups =
        callPlacement(deadline, stub -> stub.listGroupRoutes(request)).getGroupsList();
    groups.forEach(leaders::mergeRoute);
    return groups;
  }

  RegionSample sampleRegions(Deadline deadline) {
    return callPlacement(
        deadline, stub -> stub.sampleRegions(SampleRegionsRequest.getDefaultInstance()));
  }

  /** Fails all pending and later requests. */
  @Override
  public void close() {
    closed = true;
    task.close();
    synchronized (this) {
      nextRound.completion.completeExceptionally(createClosedException());
    }
  }

  /** Checks before each attempt, because a closed channel looks like an unavailable server. */
  private <T> T callPlacement(
      Deadline deadline, Function<PlacementGrpc.PlacementBlockingStub, T> rpc) {
    return placement.callLeader(
        deadline,
        stub -> {
          if (closed) {
            throw createClosedException();
          }
          return rpc.apply(stub);
        });
  }

  private static TidemarkException createClosedException() {
    return new TidemarkException("the client is closed");
  }

  private Future<Boolean> requestRound() {
    task.requestRun();
    return nextRound.completion.copy();
  }

  private synchronized Round startRound() {
    Round round = nextRound;
    nextRound = new Round();
    return round;
  }

  private void runRound() throws InterruptedException {
    Round round = startRound();
    boolean isRefresh = !round.keys.isEmpty() && round.keys.stream().noneMatch(this::isMissing);
    try {
      loadRound(round);
      round.completion.complete(true);
    } catch (UnavailableException _) {
      round.completion.complete(false);
    } catch (RuntimeException e) {
      round.completion.completeExceptionally(e);
    }
    Thread.sleep(isRefresh ? MIN_REFRESH_INTERVAL : MIN_LOOKUP_INTERVAL);
  }

  private void loadRound(Round round) {
    Set<Key> missingKeys = new HashSet<>(round.keys);
    missingKeys.removeIf(key -> !isMissing(key));
    while (!round.keys.isEmpty() || !round.groups.isEmpty()) {
      List<Key> keys = round.keys.stream().limit(Limits.MAX_ROUTE_LOOKUP_KEYS).toList();
      List<Key> pageKeys = keys.stream().filter(missingKeys::contains).toList();
      lookUpRoutes(keys, pageKeys, round.groups);
      round.groups.clear();
      keys.stream().filter(key -> !missingKeys.contains(key)).forEach(round.keys::remove);
      // These have been answered even if placement has no route for them.
      pageKeys.stream().limit(Limits.MAX_ROUTE_PAGES).forEach(round.keys::remove);
      round.keys.removeIf(key -> missingKeys.contains(key) && !isMissing(key));
    }
  }

  private boolean isMissing(Key key) {
    return routes.findGroup(key).isEmpty();
  }

  private void lookUpRoutes(List<Key> keys, List<Key> missingKeys, Set<Integer> groups) {
    var cache =
        RouteCacheRequest.newBuilder()
            .setSince(version)
            .addAllMissingKeys(Lists.transform(missingKeys, Key::toByteString))
            .addAllGroups(groups);
    Key firstKey = keys.isEmpty() ? Key.MINIMUM : keys.getFirst();
    var request =
        ListRoutesRequest.newBuilder()
            .setRange(KeyRange.ofKey(firstKey).toMessage())
            .setLimit(1)
            .addAllKeys(Lists.transform(keys, Key::toByteString))
            .setCache(cache)
            .build();
    Deadline deadline = Deadlines.createDeadline(RPC_TIMEOUT);
    ListRoutesResponse response = placement.callLeader(deadline, stub -> stub.listRoutes(request));
    applyUpdate(response.getCache());
    response.getGroupsList().forEach(leaders::mergeRoute);
    Iterables.concat(response.getRoutesList(), response.getKeyRoutesList()).forEach(this::putRoute);
  }

  /**
   * If the changes have expired, as after a placement failover, all routes are kept. The few that
   * are outdated are each replaced when an operation on one of their keys fails.
   */
  private void applyUpdate(RouteCacheUpdate update) {
    update.getChanges().getGroupsList().forEach(leaders::mergeRoute);
    update.getChanges().getRoutesList().forEach(this::putRoute);
    update.getPagesList().forEach(page -> routes.putRoutes(RoutePages.decodePage(page)));
    version = update.getChanges().getVersion();
  }

  private void putRoute(RangeRoute route) {
    routes.putRoutes(List.of(Route.fromMessage(route)));
  }
}
