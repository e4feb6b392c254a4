package io.tidemark.placement.routing;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Route;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetRouteChangesResponse;
import io.tidemark.api.proto.GroupHeartbeat;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.KeyRangeMessage;
import io.tidemark.api.proto.ListRoutesRequest;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.RangeRoute;
import io.tidemark.api.proto.RouteCacheRequest;
import io.tidemark.api.proto.RouteCacheUpdate;
import io.tidemark.api.proto.RouteVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The routes and group leaders known to one placement process. Thread-safe. */
public final class RoutingTable {
  private static final int RETAINED_CHANGE_COUNT = 5_000;

  /**
   * After this silence a group's heartbeat is accepted whatever its term, because a group that was
   * recovered from a minority of its members can continue in a lower one.
   */
  private static final int REPORT_EXPIRY_INTERVALS = 10;

  private static final int LEADER_TIMEOUT_INTERVALS = 3;

  /** Beyond this count, a group's first report waits for {@link #indexNextGroup}. */
  private static final int MAX_EAGER_REGION_COUNT = 10_000;

  private sealed interface Change {}

  private record RouteChange(RangeRoute route) implements Change {}

  private record GroupChange(GroupRoute route) implements Change {}

  private record GroupReport(GroupRoute route, long sequence, long timeNanos) {}

  private final Function<String, Optional<String>> addressResolver;
  private final long heartbeatIntervalNanos;
  private final Ticker ticker;
  private final RouteChangeLog<Change> changeLog;
  private final RouteMap routes = new RouteMap();
  private final RoutePageCache pages = new RoutePageCache(routes::streamRoutes);
  private final Map<GroupId, GroupReport> reports = new TreeMap<>();

  /**
   * Creates an empty table.
   *
   * @param epoch differs from that of every other table, so that their versions never match
   * @param addressResolver maps a node name to its address, without blocking
   */
  public RoutingTable(
      long epoch,
      Function<String, Optional<String>> addressResolver,
      Duration heartbeatInterval,
      Ticker ticker) {
    this.addressResolver = addressResolver;
    this.ticker = ticker;
    heartbeatIntervalNanos = heartbeatInterval.toNanos();
    changeLog = new RouteChangeLog<>(epoch, RETAINED_CHANGE_COUNT);
  }

  /** Returns false, and changes nothing, if the heartbeat is stale or its parent is unknown. */
  public synchronized boolean applyHeartbeat(NodeAddress leader, GroupHeartbeat heartbeat) {
    var group = new GroupId(heartbeat.getGroup());
    GroupReport previous = reports.get(group);
    if (previous == null ? heartbeat.hasParentSequence() : !isSuccessor(heartbeat, previous)) {
      return false;
    }
    List<Route> changedRoutes = List.of();
    if (previous == null && routes.countRegions() > MAX_EAGER_REGION_COUNT) {
      routes.addUnindexedGroup(
          group, RegionSet.copyOf(decodeRanges(heartbeat.getAddedRegionsList())));
    } else {
      changedRoutes = routes.applyDifference(group, decodeDifference(group, heartbeat));
    }
    GroupRoute route = createGroupRoute(leader, heartbeat, routes.getRegions(group).size());
    reports.put(group, new GroupReport(route, heartbeat.getSequence(), ticker.read()));
    if (previous == null || !hasSameNodes(previous.route(), route)) {
      changeLog.appendChange(new GroupChange(route));
    }
    recordChanges(changedRoutes);
    return true;
  }

  /** Indexes the regions of one group, or returns false if all are indexed. */
  public synchronized boolean indexNextGroup() {
    if (!routes.hasUnindexedGroups()) {
      return false;
    }
    recordChanges(routes.indexNextGroup());
    return true;
  }

  /**
   * Splits and encodes one page, in rotation. Otherwise the first lookup after an election would
   * find one page with all routes.
   */
  public synchronized void prepareNextPage() {
    pages.prepareNextPage();
  }

  private void recordChanges(List<Route> changedRoutes) {
    for (Route changed : changedRoutes) {
      changeLog.appendChange(new RouteChange(changed.toMessage()));
      pages.invalidatePages(changed.range());
    }
  }

  /** Returns a page of the routes in {@code range}, and the route of each of {@code keys}. */
  public synchronized ListRoutesResponse listRoutes(KeyRange range, int limit, List<Key> keys) {
    if (routes.hasUnindexedGroups()) {
      if (limit > 1) {
        throw new UnavailableException("the placement leader is still indexing the regions");
      }
      recordChanges(routes.indexKey(range.startKey()));
      keys.forEach(key -> recordChanges(routes.indexKey(key)));
    }
    List<Route> found = routes.streamRoutes(range).limit(limit + 1L).toList();
    List<Route> page = found.subList(0, Math.min(limit, found.size()));
    var response = ListRoutesResponse.newBuilder().setVersion(changeLog.getVersion());
    page.forEach(route -> response.addRoutes(route.toMessage()));
    List<Route> keyRoutes =
        keys.stream().flatMap(key -> routes.streamRoutes(KeyRange.ofKey(key))).distinct().toList();
    keyRoutes.forEach(route -> response.addKeyRoutes(route.toMessage()));
    Stream.concat(page.stream(), keyRoutes.stream())
        .map(Route::group)
        .distinct()
        .forEach(group -> response.addGroups(requireNonNull(reports.get(group)).route()));
    if (found.size() > limit) {
      response.setNextStartKey(page.getLast().range().endKey().toByteString());
    }
    return response.build();
  }

  /** Answers {@code request} at one version, with {@code limit} in place of its own. */
  public synchronized ListRoutesResponse lookUpRoutes(ListRoutesRequest request, int limit) {
    KeyRange range = KeyRange.fromMessage(request.getRange());
    List<Key> keys = decodeKeys(request.getKeysList());
    if (!request.hasCache()) {
      return listRoutes(range, limit, keys);
    }
    List<Key> missingKeys = decodeKeys(request.getCache().getMissingKeysList());
    missingKeys.forEach(key -> recordChanges(routes.indexKey(key)));
    List<Key> cachedKeys = keys.stream().filter(not(Set.copyOf(missingKeys)::contains)).toList();
    return listRoutes(range, limit, cachedKeys).toBuilder()
        .setCache(createCacheUpdate(request.getCache(), missingKeys))
        .build();
  }

  private RouteCacheUpdate createCacheUpdate(RouteCacheRequest request, List<Key> missingKeys) {
    GetRouteChangesResponse.Builder changes = listChanges(request.getSince()).toBuilder();
    request.getGroupsList().stream()
        .distinct()
        .flatMap(group -> Stream.ofNullable(reports.get(new GroupId(group))))
        .forEach(report -> changes.addGroups(report.route()));
    return RouteCacheUpdate.newBuilder()
        .setChanges(changes)
        .addAllPages(pages.getPages(missingKeys))
        .build();
  }

  public synchronized List<GroupRoute> listGroupRoutes() {
    return reports.values().stream().map(GroupReport::route).toList();
  }

  /** Returns the groups whose leader has reported in the last few heartbeat intervals. */
  public synchronized List<GroupRoute> listLedGroups() {
    long nowNanos = ticker.read();
    return reports.values().stream()
        .filter(
            report ->
                nowNanos - report.timeNanos() < LEADER_TIMEOUT_INTERVALS * heartbeatIntervalNanos)
        .map(GroupReport::route)
        .toList();
  }

  public synchronized RegionSet getRegions(GroupId group) {
    return routes.getRegions(group);
  }

  /** Returns the regions of each group. */
  public synchronized List<RegionSet> listRegionSets() {
    return reports.keySet().stream().map(routes::getRegions).toList();
  }

  /** Returns the changes after {@code since}, or all groups if that version has expired. */
  public synchronized GetRouteChangesResponse listChanges(RouteVersion since) {
    var response = GetRouteChangesResponse.newBuilder().setVersion(changeLog.getVersion());
    Optional<List<Change>> changes = changeLog.findChangesSince(since);
    if (changes.isEmpty()) {
      return response.setIsExpired(true).addAllGroups(listGroupRoutes()).build();
    }
    for (Change change : changes.get()) {
      switch (change) {
        case RouteChange(RangeRoute route) -> response.addRoutes(route);
        case GroupChange(GroupRoute route) -> response.addGroups(route);
      }
    }
    return response.build();
  }

  private boolean isSuccessor(GroupHeartbeat heartbeat, GroupReport previous) {
    long previousTerm = previous.route().getTerm();
    if (heartbeat.hasParentSequence()) {
      return heartbeat.getTerm() == previousTerm
          && heartbeat.getParentSequence() == previous.sequence();
    }
    return heartbeat.getTerm() > previousTerm
        || (heartbeat.getTerm() == previousTerm && heartbeat.getSequence() > previous.sequence())
        || ticker.read() - previous.timeNanos() > REPORT_EXPIRY_INTERVALS * heartbeatIntervalNanos;
  }

  private RegionSet.Difference decodeDifference(GroupId group, GroupHeartbeat heartbeat) {
    List<KeyRange> added = decodeRanges(heartbeat.getAddedRegionsList());
    return heartbeat.hasParentSequence()
        ? new RegionSet.Difference(decodeRanges(heartbeat.getRemovedRegionsList()), added)
        : RegionSet.copyOf(added).diffFrom(routes.getRegions(group));
  }

  private GroupRoute createGroupRoute(
      NodeAddress leader, GroupHeartbeat heartbeat, int regionCount) {
    var route =
        GroupRoute.newBuilder()
            .setGroup(heartbeat.getGroup())
            .setLeader(leader)
            .setTerm(heartbeat.getTerm())
            .setRegionCount(regionCount)
            .addAllCaughtUpMembers(heartbeat.getCaughtUpMembersList());
    for (String member : heartbeat.getMembersList()) {
      if (member.equals(leader.getName())) {
        route.addReplicas(leader);
      } else {
        addressResolver
            .apply(member)
            .map(address -> NodeAddress.newBuilder().setName(member).setAddress(address))
            .ifPresent(route::addReplicas);
      }
    }
    return route.build();
  }

  private static boolean hasSameNodes(GroupRoute first, GroupRoute second) {
    return first.getTerm() == second.getTerm()
        && first.getLeader().equals(second.getLeader())
        && first.getReplicasList().equals(second.getReplicasList());
  }

  private static List<Key> decodeKeys(List<ByteString> keys) {
    return keys.stream().limit(Limits.MAX_ROUTE_LOOKUP_KEYS).map(Key::of).toList();
  }

  private static List<KeyRange> decodeRanges(List<KeyRangeMessage> messages) {
    return messages.stream().map(KeyRange::fromMessage).toList();
  }
}
