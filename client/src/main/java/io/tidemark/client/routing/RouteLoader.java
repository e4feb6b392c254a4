package io.tidemark.client.routing;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetRouteChangesRequest;
import io.tidemark.api.proto.GetRouteChangesResponse;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.ListGroupRoutesRequest;
import io.tidemark.api.proto.ListRoutesRequest;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.api.proto.RouteVersion;
import io.tidemark.api.proto.SampleRegionsRequest;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Fills the route and leader tables from placement, on one thread. Thread-safe.
 *
 * <p>Invariant: however many operations lack a route, at most one RPC is in flight. Misses are most
 * frequent when the cluster is slow, and a lookup for each would slow it further
 * (journal/placement-overload.md). Requests are answered in rounds, each by one that starts later.
 */
final class RouteLoader implements AutoCloseable {
  private static final int LOOKUP_PAGE_SIZE = 64;
  private static final int MIRROR_PAGE_SIZE = 10_000;
  private static final int MAX_ON_DEMAND_BOUNDARIES = 32_768;
  private static final Duration MIN_LOOKUP_INTERVAL = Duration.ofMillis(2);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RPC_TIMEOUT = Duration.ofSeconds(30);

  /** What has been requested since the previous round began. */
  private static final class Round {
    final NavigableSet<Key> keys = new TreeSet<>();
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    boolean needsGroups;
  }

  private final PlacementClient placement;
  private final RouteTable routes;
  private final LeaderTable leaders;
  private final PeriodicTask task;
  private Round nextRound = new Round();

  /** Requests the rounds that keep the mirror current. Null until mirroring starts. */
  private volatile @Nullable PeriodicTask pollTask;

  /** The last change that the mirror includes. Confined to the thread of {@link #task}. */
  private @Nullable RouteVersion mirroredVersion;

  RouteLoader(PlacementClient placement, RouteTable routes, LeaderTable leaders) {
    this.placement = placement;
    this.routes = routes;
    this.leaders = leaders;
    this.task = PeriodicTask.startOnDemand("route-loader", this::runRound);
  }

  boolean isMirroring() {
    return pollTask != null;
  }

  /** Makes the next round download every route, and each later one apply the changes since. */
  synchronized Future<Boolean> startMirroring() {
    if (pollTask == null) {
      pollTask = PeriodicTask.start("route-poller", MAX_POLL_INTERVAL, task::requestRun);
    }
    return requestRound();
  }

  /** Returns a future of the caller's own: whether placement answered the round. */
  synchronized Future<Boolean> requestRoute(Key key, List<Key> prefetchedKeys) {
    nextRound.keys.add(key);
    nextRound.keys.addAll(prefetchedKeys);
    return requestRound();
  }

  /** As {@link #requestRoute}, for the leaders and replicas of all groups. */
  @CanIgnoreReturnValue
  synchronized Future<Boolean> requestGroups() {
    nextRound.needsGroups = true;
    return requestRound();
  }

  /** Reads a page on the calling thread, and caches its groups but not its routes. */
  ListRoutesResponse fetchPage(KeyRange range, int limit, List<Key> keys, Deadline deadline) {
    var request =
        ListRoutesRequest.newBuilder()
            .setRange(range.toMessage())
            .setLimit(limit)
            .addAllKeys(Lists.transform(keys, Key::toByteString))
            .build();
    ListRoutesResponse page = placement.callLeader(deadline, stub -> stub.listRoutes(request));
    page.getGroupsList().forEach(leaders::mergeRoute);
    return page;
  }

  /** Reads and caches all groups on the calling thread. */
  @CanIgnoreReturnValue
  List<GroupRoute> fetchGroups(Deadline deadline) {
    var request = ListGroupRoutesRequest.getDefaultInstance();
    List<GroupRoute> groups =
        placement.callLeader(deadline, stub -> stub.listGroupRoutes(request)).getGroupsList();
    groups.forEach(leaders::mergeRoute);
    return groups;
  }

  RegionSample sampleRegions(Deadline deadline) {
    return placement.callLeader(
        deadline, stub -> stub.sampleRegions(SampleRegionsRequest.getDefaultInstance()));
  }

  /** Fails all pending and later requests. */
  @Override
  public void close() {
    task.close();
    synchronized (this) {
      Optional.ofNullable(pollTask).ifPresent(PeriodicTask::close);
      nextRound.completion.completeExceptionally(new TidemarkException("the client is closed"));
    }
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
    boolean mirroring = isMirroring();
    try {
      if (round.needsGroups) {
        fetchGroups(Deadlines.createDeadline(RPC_TIMEOUT));
      }
      if (mirroring) {
        updateMirror();
      } else {
        loadRoutes(round.keys);
      }
      round.completion.complete(true);
    } catch (UnavailableException _) {
      round.completion.complete(false);
    } catch (RuntimeException e) {
      round.completion.completeExceptionally(e);
    }
    Thread.sleep(mirroring ? MIN_POLL_INTERVAL : MIN_LOOKUP_INTERVAL);
  }

  /** Each call loads the page that starts at the first key, and the routes of the next keys. */
  private void loadRoutes(NavigableSet<Key> keys) {
    routes.enforceLimit(MAX_ON_DEMAND_BOUNDARIES);
    while (!keys.isEmpty()) {
      Key firstKey = keys.removeFirst();
      ListRoutesResponse page =
          loadPage(
              firstKey,
              LOOKUP_PAGE_SIZE,
              keys.stream().limit(Limits.MAX_ROUTE_LOOKUP_KEYS).toList());
      keys.headSet(page.hasNextStartKey() ? Key.of(page.getNextStartKey()) : Key.MAXIMUM).clear();
      for (Route route : Lists.transform(page.getKeyRoutesList(), Route::fromMessage)) {
        routes.putRoute(route);
        keys.subSet(route.range().startKey(), route.range().endKey()).clear();
      }
    }
  }

  private ListRoutesResponse loadPage(Key startKey, int limit, List<Key> keys) {
    var range = new KeyRange(startKey, Key.MAXIMUM);
    ListRoutesResponse page = fetchPage(range, limit, keys, Deadlines.createDeadline(RPC_TIMEOUT));
    page.getRoutesList().forEach(route -> routes.putRoute(Route.fromMessage(route)));
    return page;
  }

  private void downloadTable() {
    ListRoutesResponse page = loadPage(Key.MINIMUM, MIRROR_PAGE_SIZE, List.of());
    RouteVersion firstPageVersion = page.getVersion();
    while (page.hasNextStartKey()) {
      page = loadPage(Key.of(page.getNextStartKey()), MIRROR_PAGE_SIZE, List.of());
    }
    mirroredVersion = firstPageVersion;
  }

  private void updateMirror() {
    if (mirroredVersion == null) {
      downloadTable();
      return;
    }
    var request = GetRouteChangesRequest.newBuilder().setSince(mirroredVersion).build();
    GetRouteChangesResponse changes =
        placement.callLeader(
            Deadlines.createDeadline(RPC_TIMEOUT), stub -> stub.getRouteChanges(request));
    changes.getGroupsList().forEach(leaders::mergeRoute);
    if (changes.getIsExpired()) {
      downloadTable();
    } else {
      changes.getRoutesList().forEach(route -> routes.putRoute(Route.fromMessage(route)));
      mirroredVersion = changes.getVersion();
    }
  }
}
