package io.tidemark.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.api.proto.GroupHeartbeat;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.api.proto.ReportGroupsRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.routing.PlacementClient;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestZooKeeper;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.placement.metadata.TimestampBound;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementServerTest {
  private static final LedGroup GROUP =
      new LedGroup(new GroupId(3), 1, List.of("node-1"), List.of(), RegionSet.of(KeyRange.ALL));

  @TempDir Path directory;

  @Test
  void successorContinuesTheTimestampsAndRebuildsTheRoutes() throws Exception {
    try (TestingServer zooKeeper = startZooKeeper(directory);
        ServerContext first = openContext("placement-1", zooKeeper);
        ServerContext second = openContext("placement-2", zooKeeper)) {
      List<String> addresses = List.of(second.getAdvertisedAddress(), first.getAdvertisedAddress());
      ClusterConfig config = createConfig(zooKeeper, addresses);
      try (var channels = new ChannelPool(config);
          var client = TidemarkClient.connect(config, channels);
          var metadata =
              MetadataClient.connectServer(config, MetadataClient.DEFAULT_SESSION_TIMEOUT);
          ServerContext node = openContext("node-1", zooKeeper);
          var _ = new HeartbeatSender(node, metadata.getMembership(), () -> List.of(GROUP))) {
        long firstTs;
        try (var _ = new PlacementServer(first, _ -> false)) {
          firstTs = client.fetchTimestamp();
          assertThat(fetchGroup(client)).isEqualTo(GROUP.group());
        }
        TimestampBound bound = StoreMetadata.of(metadata).getTimestampBound();
        long boundTs = bound.readBound();
        long releasedTs = bound.readReleasedTs(boundTs).orElseThrow();

        try (var _ = new PlacementServer(second, _ -> false)) {
          long secondTs = client.fetchTimestamp();

          assertThat(releasedTs).isStrictlyBetween(firstTs, secondTs).isLessThan(boundTs);
          assertThat(bound.readReleasedTs(bound.readBound())).isEmpty();
          assertThat(Timestamps.toInstant(secondTs)).isBeforeOrEqualTo(Instant.now());
          assertThat(fetchGroup(client)).isEqualTo(GROUP.group());
        }
      }
    }
  }

  @Test
  void standbyServesTheRoutesWithoutAHeartbeatInItsTerm() throws Exception {
    try (TestingServer zooKeeper = startZooKeeper(directory);
        ServerContext leader = openContext("placement-1", zooKeeper);
        ServerContext standby = openContext("placement-2", zooKeeper);
        ServerContext node = openContext("node-1", zooKeeper);
        var metadata =
            MetadataClient.connectServer(
                leader.getConfig(), MetadataClient.DEFAULT_SESSION_TIMEOUT);
        var client =
            TidemarkClient.connect(
                createConfig(zooKeeper, List.of(standby.getAdvertisedAddress())))) {
      var leaderServer = new PlacementServer(leader, _ -> false);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> metadata.getElection(MemberRole.PLACEMENT).readLeader().isPresent());
      try (var _ = new PlacementServer(standby, _ -> false)) {
        var standbyStub =
            PlacementGrpc.newBlockingStub(
                node.getChannelPool().getChannel(standby.getAdvertisedAddress()));
        try (leaderServer;
            var _ = new HeartbeatSender(node, metadata.getMembership(), () -> List.of(GROUP))) {
          await().atMost(Duration.ofMinutes(1)).until(() -> hasAppliedGroup(standbyStub));
        }

        assertThat(fetchGroup(client)).isEqualTo(GROUP.group());
      }
    }
  }

  @Test
  void standbyRevealsLeaderWhoseAddressIsNotConfigured() throws Exception {
    try (TestingServer zooKeeper = startZooKeeper(directory);
        ServerContext leader = openContext("placement-1", zooKeeper);
        ServerContext standby = openContext("placement-2", zooKeeper);
        var _ = new PlacementServer(leader, _ -> false);
        var metadata = MetadataClient.connect(leader.getConfig())) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> metadata.getElection(MemberRole.PLACEMENT).readLeader().isPresent());
      List<String> addresses = List.of(standby.getAdvertisedAddress());
      ClusterConfig config = createConfig(zooKeeper, addresses);
      try (var _ = new PlacementServer(standby, _ -> false);
          var channels = new ChannelPool(config);
          var client = TidemarkClient.connect(config, channels);
          ServerContext node = openContext("node-1", zooKeeper);
          var _ = new HeartbeatSender(node, metadata.getMembership(), () -> List.of(GROUP))) {
        assertThat(fetchGroup(client)).isEqualTo(GROUP.group());
        assertThat(client.fetchTimestamp()).isPositive();
      }
    }
  }

  @Test
  void callLeavesASilentServerAsSoonAsAnotherLeads() throws Exception {
    try (TestingServer zooKeeper = startZooKeeper(directory);
        ServerContext leader = openContext("placement-1", zooKeeper);
        var _ = new PlacementServer(leader, _ -> false);
        var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var channels = new ChannelPool(leader.getConfig())) {
      String address = leader.getAdvertisedAddress();
      try (var client =
          TidemarkClient.connect(createConfig(zooKeeper, List.of(address)), channels)) {
        assertThat(client.fetchTimestamp()).isPositive();
      }
      List<String> addresses = List.of("127.0.0.1:" + silent.getLocalPort(), address);
      var placement = new PlacementClient(createConfig(zooKeeper, addresses), channels);
      var request = GetTimestampsRequest.newBuilder().setCount(1).build();

      // The deadline precedes the timeout of the first attempt.
      Deadline deadline = Deadlines.createDeadline(Duration.ofMillis(2900));
      assertThat(placement.callLeader(deadline, stub -> stub.getTimestamps(request)).getFirstTs())
          .isPositive();
    }
  }

  /** Sends an empty delta, which a server applies only if it has the first heartbeats. */
  private static boolean hasAppliedGroup(PlacementGrpc.PlacementBlockingStub server) {
    var request = ReportGroupsRequest.newBuilder();
    for (long sequence = 1; sequence < 100; sequence++) {
      request.addGroups(
          GroupHeartbeat.newBuilder()
              .setGroup(GROUP.group().value())
              .setTerm(GROUP.term())
              .setParentSequence(sequence)
              .setSequence(sequence)
              .build()
              .toByteString());
    }
    return server.reportGroups(request.build()).getRejectedGroupsCount() < request.getGroupsCount();
  }

  static TestingServer startZooKeeper(Path directory) throws Exception {
    return TestZooKeeper.startServer(directory, /* port= */ -1, /* tickMillis= */ 200);
  }

  private ServerContext openContext(String name, TestingServer zooKeeper) {
    return ServerContext.open(
        ServerSettings.onLoopback(name, createConfig(zooKeeper, List.of()), directory));
  }

  private static ClusterConfig createConfig(TestingServer zooKeeper, List<String> addresses) {
    return ClusterConfig.create(
        "test", List.of(zooKeeper.getConnectString()), addresses, List.of());
  }

  private static GroupId fetchGroup(TidemarkClient client) {
    return client
        .getRouteCache()
        .fetchGroup(Key.ofUtf8("key"), Deadlines.createDeadline(Duration.ofSeconds(60)));
  }
}
