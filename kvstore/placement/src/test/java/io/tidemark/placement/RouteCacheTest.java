package io.tidemark.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.grpc.Deadline;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.GroupHeartbeat;
import io.tidemark.api.proto.ListRoutesRequest;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.client.routing.PlacementClient;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.placement.routing.RoutingTable;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.runtime.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs a client's route cache against a routing table of regions that are spread round-robin. */
class RouteCacheTest {
  private static final int REGION_COUNT = 60_000;
  private static final int GROUP_COUNT = 300;

  private final int[] groupsByRegion =
      IntStream.range(0, REGION_COUNT).map(region -> region % GROUP_COUNT).toArray();
  private final AtomicLong lookupCount = new AtomicLong();
  private final AtomicLong responseBytes = new AtomicLong();
  private volatile RoutingTable table = createTable(1);
  private long sequence;

  @AutoClose
  private final RpcServer server =
      RpcServer.start("127.0.0.1:0", ProcessIdentity.ofServer("test", "placement"));

  private final ClusterConfig config =
      ClusterConfig.create("test", List.of(), List.of("127.0.0.1:" + server.getPort()), List.of());
  @AutoClose private final ChannelPool channels = new ChannelPool(config);
  @AutoClose private final RouteCache cache = createCache();

  @BeforeEach
  void startPlacement() {
    IntStream.range(0, GROUP_COUNT).forEach(this::reportGroup);
    while (table.indexNextGroup()) {}
    server.addService(new LookupService(), Role.CLIENT);
  }

  @Test
  void firstKeyCostsOneSmallLookup() {
    GroupId group = cache.findGroup(createKey(31_234), createDeadline());

    assertThat(cache.findLeader(group, createDeadline()).getName()).isEqualTo("node-34");
    assertThat(lookupCount).hasValue(1);
    assertThat(responseBytes).hasValueLessThan(32 << 10);
  }

  @Test
  void loadsEachPageOnce() {
    var random = new Random(1);
    for (int index = 0; index < REGION_COUNT; index++) {
      assertRouteIsCurrent(cache, random.nextInt(REGION_COUNT));
    }

    assertThat(lookupCount).hasValueLessThan(REGION_COUNT / 500);
    assertThat(responseBytes).hasValueLessThan(12 * REGION_COUNT);
  }

  @Test
  void keysOfOneRequestShareLookups() {
    List<Key> keys = IntStream.range(0, 600).mapToObj(index -> createKey(100 * index)).toList();

    assertThat(cache.groupKeys(keys, createDeadline()).keySet())
        .map(GroupId::value)
        .containsExactly(0, 100, 200);
    assertThat(lookupCount).hasValueLessThan(5);
  }

  @Test
  void oneRefreshDeliversEveryMove() {
    assertRoutesAreCurrent(cache);
    var random = new Random(2);
    for (int index = 0; index < 200; index++) {
      moveRegion(random.nextInt(REGION_COUNT), random.nextInt(GROUP_COUNT));
    }
    lookupCount.set(0);

    cache.fetchGroup(createKey(0), createDeadline());

    assertRoutesAreCurrent(cache);
    assertThat(lookupCount).hasValue(1);
    try (RouteCache newCache = createCache()) {
      assertRoutesAreCurrent(newCache);
    }
  }

  @Test
  void failoverKeepsKnownRoutesAndLeaders() {
    assertRoutesAreCurrent(cache);
    table = createTable(2);
    moveRegion(7, 8); // Only these two groups have reported to the new leader.
    lookupCount.set(0);

    assertThat(cache.fetchGroup(createKey(7), createDeadline())).isEqualTo(new GroupId(8));
    server.close();

    assertRoutesAreCurrent(cache);
    assertThat(cache.findLeader(new GroupId(9), createDeadline()).getName()).isEqualTo("node-9");
    assertThat(lookupCount).hasValue(1);
  }

  @Test
  void newLeaderAnswersLookupsBeforeItHasIndexedTheRegions() {
    assertRoutesAreCurrent(cache);
    table = createTable(2);
    IntStream.range(0, GROUP_COUNT).forEach(this::reportGroup);
    moveRegion(298, 299);

    assertThat(cache.fetchGroup(createKey(298), createDeadline())).isEqualTo(new GroupId(299));
    try (RouteCache newCache = createCache()) {
      assertRouteIsCurrent(newCache, 31_199);
    }
    assertThatThrownBy(() -> table.listRoutes(KeyRange.ALL, 2, List.of()))
        .hasMessageContaining("still indexing");

    while (table.indexNextGroup()) {}
    assertThat(table.listRoutes(KeyRange.ALL, REGION_COUNT, List.of()).getRoutesCount())
        .isGreaterThan(REGION_COUNT - 2);
    assertRoutesAreCurrent(cache);
  }

  @Test
  void keysOfOneRequestShareLookupsBeforeTheRegionsAreIndexed() {
    table = createTable(2);
    IntStream.range(0, GROUP_COUNT).forEach(this::reportGroup);
    List<Key> keys =
        IntStream.range(0, 200).mapToObj(index -> createKey(GROUP_COUNT * index + 299)).toList();

    assertThat(cache.groupKeys(keys, createDeadline())).containsOnlyKeys(new GroupId(299));
    assertThat(lookupCount).hasValueLessThan(5);
  }

  private void assertRoutesAreCurrent(RouteCache routes) {
    IntStream.range(0, REGION_COUNT).forEach(region -> assertRouteIsCurrent(routes, region));
  }

  private void assertRouteIsCurrent(RouteCache routes, int region) {
    assertThat(routes.findGroup(createKey(region), createDeadline()).value())
        .isEqualTo(groupsByRegion[region]);
  }

  private void moveRegion(int region, int targetGroup) {
    int sourceGroup = groupsByRegion[region];
    groupsByRegion[region] = targetGroup;
    reportGroup(sourceGroup);
    reportGroup(targetGroup);
  }

  private void reportGroup(int group) {
    var heartbeat = GroupHeartbeat.newBuilder().setGroup(group).setSequence(++sequence);
    for (int region = 0; region < REGION_COUNT; region++) {
      if (groupsByRegion[region] == group) {
        heartbeat.addAddedRegions(
            new KeyRange(createKey(region), createKey(region + 1)).toMessage());
      }
    }
    var leader = NodeAddress.newBuilder().setName("node-" + group).build();
    assertThat(table.applyHeartbeat(leader, heartbeat.build())).isTrue();
  }

  private RouteCache createCache() {
    return new RouteCache(new PlacementClient(config, channels));
  }

  private static RoutingTable createTable(long epoch) {
    return new RoutingTable(
        epoch, _ -> Optional.empty(), Duration.ofSeconds(1), Ticker.systemTicker());
  }

  private static Key createKey(int region) {
    return Key.ofUtf8("account/" + (1_000_000_000L + 1_667L * region));
  }

  private static Deadline createDeadline() {
    return Deadlines.createDeadline(Duration.ofMinutes(1));
  }

  private final class LookupService extends PlacementGrpc.PlacementImplBase {
    @Override
    public void listRoutes(ListRoutesRequest request, StreamObserver<ListRoutesResponse> observer) {
      ListRoutesResponse response = table.lookUpRoutes(request, request.getLimit());
      lookupCount.incrementAndGet();
      responseBytes.addAndGet(response.getSerializedSize());
      RpcErrors.sendResponse(observer, () -> response);
    }
  }
}
