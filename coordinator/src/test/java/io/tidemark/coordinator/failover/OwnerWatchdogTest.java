package io.tidemark.coordinator.failover;

import static io.tidemark.coordinator.Fixtures.INCARNATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.LeaderProbeGrpc;
import io.tidemark.api.proto.ListReachableLeadersRequest;
import io.tidemark.api.proto.ListReachableLeadersResponse;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.coordinator.Fixtures;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.SourceStore;
import io.tidemark.coordinator.context.StorageCache;
import io.tidemark.coordinator.subscription.SubscriptionSet;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The standby of these tests reaches every node. */
class OwnerWatchdogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final BlockingQueue<Term> startedTerms = new LinkedBlockingQueue<>();
  private Duration currentTime = Duration.ZERO;

  @TempDir private Path directory;
  private ChannelPool channels;
  private OwnerWatchdog watchdog;

  private static final class LeaderProbe extends LeaderProbeGrpc.LeaderProbeImplBase {
    @Override
    public void listReachableLeaders(
        ListReachableLeadersRequest request,
        StreamObserver<ListReachableLeadersResponse> observer) {
      RpcErrors.respond(
          observer,
          ListReachableLeadersResponse.newBuilder().addAllNodes(request.getNodesList())::build);
    }
  }

  private static final class EmptyStore implements SourceStore {
    @Override
    public long fetchTimestamp() {
      return Fixtures.START_TS;
    }

    @Override
    public RegionSample sampleRegions() {
      return RegionSample.getDefaultInstance();
    }
  }

  private final class TermRecorder implements ElectionListener {
    @Override
    public void startTerm(Term term) {
      startedTerms.add(term);
    }

    @Override
    public void endTerm(Term term) {}
  }

  private final class ManualTicker extends Ticker {
    @Override
    public long read() {
      return currentTime.toNanos();
    }
  }

  @BeforeEach
  void startOwnerAndStandby() throws Exception {
    Map<String, Object> properties =
        Map.of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
    var spec =
        new InstanceSpec(
            directory.toFile(), -1, -1, -1, false, -1, -1, -1, properties, "127.0.0.1");
    String address = addResource(new TestingServer(spec, true)).getConnectString();
    var config = ClusterConfig.create("test", List.of(address), List.of(), List.of());
    MetadataClient metadata = addResource(MetadataClient.connect(config, TIMEOUT, TIMEOUT));
    channels = addResource(new ChannelPool(config));
    var context =
        new CoordinatorContext(
            "owner",
            config,
            metadata,
            channels,
            new StorageCache(ObjectStores::open),
            new EmptyStore());
    watchdog = new OwnerWatchdog(context, new ManualTicker());

    ServerContext standby =
        addResource(
            ServerContext.open(
                ServerSettings.onLoopback("standby", config, directory.resolve("standby"))));
    standby.getRpcServer().addService(new LeaderProbe(), Role.NODE);
    var member =
        new Member("standby", MemberRole.COORDINATOR, standby.getAdvertisedAddress(), Map.of());
    addResource(metadata.getMembership().registerMember(member));
    addResource(
        metadata.getElection(MemberRole.COORDINATOR).joinElection("owner", new TermRecorder()));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void resignsAtMostOnceInThirtySecondsAcrossTerms() throws InterruptedException {
    SubscriptionSet subscriptions = subscribeToSilentNode();
    waitForResignation(waitForTerm(), subscriptions);

    for (int round = 0; round < 2; round++) {
      Term term = waitForTerm();
      currentTime = currentTime.plusMillis(29_999);
      watchdog.resignIfCutOffFromLeader(term, subscriptions);
      assertThat(term.hasResigned()).isFalse();

      currentTime = currentTime.plusMillis(1);
      waitForResignation(term, subscriptions);
    }
  }

  @Test
  void keepsTheTermDuringARebuild() throws InterruptedException {
    SubscriptionSet subscriptions = subscribeToSilentNode();
    Term term = waitForTerm();
    await().atMost(TIMEOUT).until(() -> !subscriptions.listSilentNodes().isEmpty());
    watchdog.postponeResignations(Duration.ofSeconds(24));

    watchdog.resignIfCutOffFromLeader(term, subscriptions);
    assertThat(term.hasResigned()).isFalse();

    currentTime = currentTime.plusSeconds(24);
    waitForResignation(term, subscriptions);
  }

  private SubscriptionSet subscribeToSilentNode() {
    ServerContext node = addResource(Fixtures.startAgent(directory.resolve("node"), _ -> {}));
    var subscriptions = new SubscriptionSet(channels, INCARNATION, () -> Long.MAX_VALUE, _ -> {});
    subscriptions.setNodes(
        Set.of(new Member(node.getName(), MemberRole.NODE, node.getAdvertisedAddress(), Map.of())));
    return addResource(subscriptions);
  }

  private Term waitForTerm() {
    return await().atMost(TIMEOUT).until(startedTerms::poll, Objects::nonNull);
  }

  private void waitForResignation(Term term, SubscriptionSet subscriptions) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              watchdog.resignIfCutOffFromLeader(term, subscriptions);
              return term.hasResigned();
            });
  }

  @CanIgnoreReturnValue
  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }
}
