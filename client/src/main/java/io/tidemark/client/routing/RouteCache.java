package io.tidemark.client.routing;

import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.GetRouteChangesRequest;
import io.tidemark.api.proto.GetRouteChangesResponse;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.ListGroupRoutesRequest;
import io.tidemark.api.proto.ListRoutesRequest;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.RouteVersion;
import io.tidemark.runtime.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client's copy of the routing table. It loads routes on demand and keeps a bounded number,
 * until {@link #preloadRoutes} makes it mirror the whole table. Thread-safe.
 */
public final class RouteCache implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RouteCache.class);
  private static final int LOOKUP_PAGE_SIZE = 16;
  private static final int PRELOAD_PAGE_SIZE = 10_000;
  private static final int MAX_ON_DEMAND_BOUNDARIES = 32_768;
  private static final Duration CHANGE_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(30);
  private static final double GROUP_RELOADS_PER_SECOND = 1;
  private static final Duration GROUP_RELOAD_TIMEOUT = Duration.ofSeconds(3);

  private final PlacementClient placement;
  private final RouteTable routes = new RouteTable();
  private final LeaderTable leaders = new LeaderTable();
  private final RateLimiter groupReloadLimiter = RateLimiter.create(GROUP_RELOADS_PER_SECOND);
  private volatile int maxBoundaryCount = MAX_ON_DEMAND_BOUNDARIES;
  private volatile RouteVersion mirroredVersion = RouteVersion.getDefaultInstance();
  private @Nullable PeriodicTask changePoller;

  public RouteCache(PlacementClient placement) {
    this.placement = placement;
  }

  /** Downloads every route, and from then on applies route changes in the background. */
  public synchronized void preloadRoutes() {
    if (changePoller == null) {
      maxBoundaryCount = Integer.MAX_VALUE;
      downloadTable();
      changePoller = PeriodicTask.start("route-changes", CHANGE_POLL_INTERVAL, this::applyChanges);
    }
  }

  /** Returns the cached group of {@code key}, and asks placement only if there is none. */
  public GroupId findGroup(Key key, Deadline deadline) {
    return routes.findGroup(key).orElseGet(() -> fetchGroup(key, deadline));
  }

  /** Asks placement for the group of {@code key}, and caches the answer. */
  @CanIgnoreReturnValue
  public GroupId fetchGroup(Key key, Deadline deadline) {
    var backoff = new Backoff(deadline);
    while (true) {
      List<Route> page = fetchRoutes(new KeyRange(key, Key.MAXIMUM), LOOKUP_PAGE_SIZE, deadline);
      page.forEach(this::putRoute);
      if (!page.isEmpty() && page.getFirst().range().contains(key)) {
        return page.getFirst().group();
      }
      backoff.awaitRetry("no group has reported key '" + key + "'");
    }
  }

  /** Asks placement for the first {@code limit} routes that overlap {@code range}. */
  public List<Route> fetchRoutes(KeyRange range, int limit, Deadline deadline) {
    return fetchPage(range, limit, deadline).getRoutesList().stream()
        .map(Route::fromMessage)
        .toList();
  }

  /** Asks placement for every group that has reported to it. */
  @CanIgnoreReturnValue
  public List<GroupRoute> fetchGroups(Deadline deadline) {
    List<GroupRoute> groups =
        placement
            .callLeader(
                deadline, stub -> stub.listGroupRoutes(ListGroupRoutesRequest.getDefaultInstance()))
            .getGroupsList();
    groups.forEach(leaders::mergeRoute);
    return groups;
  }

  public void putRoute(Route route) {
    routes.enforceLimit(maxBoundaryCount);
    routes.putRoute(route);
  }

  /** Returns the node that is presumed to lead {@code group}. */
  public NodeAddress findLeader(GroupId group, Deadline deadline) {
    var backoff = new Backoff(deadline);
    while (true) {
      Optional<NodeAddress> leader = leaders.findLeader(group);
      if (leader.isPresent()) {
        return leader.get();
      }
      backoff.awaitRetry("group " + group + " has not reported to placement");
      fetchGroups(deadline);
    }
  }

  /**
   * Records that {@code node} did not answer as the leader of {@code group}. Never blocks: the next
   * attempt goes to another replica, so a failover does not depend on placement.
   */
  public void reportLeaderFailure(GroupId group, NodeAddress node, Optional<String> leaderHint) {
    leaders.replaceLeader(group, node, leaderHint);
    if (groupReloadLimiter.tryAcquire()) {
      Thread.ofVirtual().name("group-reload").start(this::reloadGroups);
    }
  }

  @Override
  public synchronized void close() {
    if (changePoller != null) {
      changePoller.close();
    }
  }

  /** Learns of replaced replicas and changed addresses. */
  private void reloadGroups() {
    try {
      fetchGroups(Deadlines.createDeadline(GROUP_RELOAD_TIMEOUT));
    } catch (TidemarkException e) {
      logger.debug("Cannot reload the groups; the next leader failure tries again", e);
    }
  }

  private ListRoutesResponse fetchPage(KeyRange range, int limit, Deadline deadline) {
    var request =
        ListRoutesRequest.newBuilder().setRange(range.toMessage()).setLimit(limit).build();
    ListRoutesResponse page = placement.callLeader(deadline, stub -> stub.listRoutes(request));
    page.getGroupsList().forEach(leaders::mergeRoute);
    return page;
  }

  private void downloadTable() {
    ListRoutesResponse page = downloadPage(Key.MINIMUM);
    RouteVersion firstPageVersion = page.getVersion();
    while (page.hasNextStartKey()) {
      page = downloadPage(Key.of(page.getNextStartKey()));
    }
    mirroredVersion = firstPageVersion;
  }

  private ListRoutesResponse downloadPage(Key startKey) {
    var range = new KeyRange(startKey, Key.MAXIMUM);
    ListRoutesResponse page =
        fetchPage(range, PRELOAD_PAGE_SIZE, Deadlines.createDeadline(BACKGROUND_TIMEOUT));
    page.getRoutesList().forEach(route -> putRoute(Route.fromMessage(route)));
    return page;
  }

  private void applyChanges() {
    var request = GetRouteChangesRequest.newBuilder().setSince(mirroredVersion).build();
    GetRouteChangesResponse changes =
        placement.callLeader(
            Deadlines.createDeadline(BACKGROUND_TIMEOUT), stub -> stub.getRouteChanges(request));
    changes.getGroupsList().forEach(leaders::mergeRoute);
    if (changes.getIsExpired()) {
      downloadTable();
    } else {
      changes.getRoutesList().forEach(route -> putRoute(Route.fromMessage(route)));
      mirroredVersion = changes.getVersion();
    }
  }
}
