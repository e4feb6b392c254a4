package io.tidemark.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.election.Election;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.task.RegistryState;
import io.tidemark.metadata.task.RestoreReservation;
import io.tidemark.metadata.task.TaskRecord;
import io.tidemark.metadata.task.TaskRegistry;
import io.tidemark.metadata.task.TaskSpec;
import io.tidemark.metadata.topology.GroupTable;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.curator.test.TestingServer;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private TestingServer server;
  private MetadataClient first;
  private MetadataClient second;

  /** Records terms in the order in which they start and end. */
  private static final class RecordingListener implements ElectionListener {
    final List<Term> startedTerms = new CopyOnWriteArrayList<>();
    final List<Term> endedTerms = new CopyOnWriteArrayList<>();

    @Override
    public void startTerm(Term term) {
      startedTerms.add(term);
    }

    @Override
    public void endTerm(Term term) {
      endedTerms.add(term);
    }

    Term awaitTerm(int index) {
      await().atMost(TIMEOUT).until(() -> startedTerms.size() > index);
      return startedTerms.get(index);
    }
  }

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = TestZooKeeper.startServer(directory);
    first = connectClient("test");
    second = connectClient("test");
  }

  @AfterEach
  void stopServer() throws IOException {
    first.close();
    second.close();
    server.close();
  }

  @Test
  void refusesServersOfAnotherCluster() {
    assertThatThrownBy(() -> connectClient("other"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("'test'", "'other'");
  }

  @Test
  void newClusterUsesTheLatestProtocolVersion() {
    assertThat(first.getClusterVersion().getActiveVersion()).isEqualTo(ProtocolVersion.LATEST);
  }

  @Test
  void refusesClusterOfNewerRelease() {
    try (ZooKeeperSession session = openSession()) {
      writeProtocolNumber(session, 99);
    }
    assertThatThrownBy(() -> connectClient("test"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("protocol version 99", "upgrade the program");
  }

  @Test
  void activatesVersionOnlyWhenEveryProcessSupportsIt() {
    var node = new Member("node-1", MemberRole.NODE, "host:1", Map.of());
    var compactor = new Member("compactor-1", MemberRole.COMPACTOR, "host:2", Map.of());
    try (ZooKeeperSession session = openSession()) {
      writeProtocolNumber(session, 1);
      new DocumentDirectory<>(session, "/members", Member.class).putValue(node.name(), node);
    }
    var listener = new RecordingListener();
    try (MetadataClient upgraded = connectClient("test");
        MetadataClient observer = connectClient("test");
        var _ = first.getElection(MemberRole.COMPACTOR).joinElection(compactor.name(), listener)) {
      listener.awaitTerm(0);
      ClusterVersion version = upgraded.getClusterVersion();
      assertThatThrownBy(() -> version.requireVersion(ProtocolVersion.V2, "a restore"))
          .hasMessage(
              "a restore needs protocol version 2, and the cluster uses version 1; first upgrade compactor-1, node-1");

      upgraded.getMembership().registerMember(node).close();
      assertThat(version.activateLatestVersion()).containsExactly("compactor-1");
      assertThat(observer.getClusterVersion().getActiveVersion()).isEqualTo(ProtocolVersion.V1);

      upgraded.getMembership().registerMember(compactor).close();
      assertThat(version.activateLatestVersion()).isEmpty();
      assertThat(version.getActiveVersion()).isEqualTo(ProtocolVersion.V2);
      await()
          .atMost(TIMEOUT)
          .until(() -> observer.getClusterVersion().getActiveVersion() == ProtocolVersion.V2);
    }
  }

  @Test
  void registrySurvivesSerializationAndReachesWatchers() {
    var notificationCount = new AtomicInteger();
    second.getTaskRegistry().addListener(notificationCount::incrementAndGet);
    TaskSpec spec = createSpec("ledger");
    first.getTaskRegistry().registerTask(spec);
    RegistryState expected =
        first
            .getTaskRegistry()
            .reserveRestore(
                new RestoreReservation("r", spec.ranges().complement(), spec.incarnation(), 5));

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                second.getTaskRegistry().getCachedState().equals(expected)
                    && notificationCount.get() > 0);
    assertThat(second.getTaskRegistry().readState()).isEqualTo(expected);
  }

  @Test
  void updateThatChangesNothingIsNotDecidedOnAStaleRead() {
    // The znode is absent in the first round, and exists in the second.
    for (String node : List.of("node-1", "node-2")) {
      var isFirstAttempt = new AtomicBoolean(true);
      GroupTable result =
          first
              .getGroupTable()
              .updateValue(
                  table -> {
                    if (isFirstAttempt.getAndSet(false)) {
                      second
                          .getGroupTable()
                          .updateValue(_ -> table.withNewGroup(List.of(node), node));
                    }
                    return table;
                  });

      assertThat(result.listGroupsOn(node)).hasSize(1);
    }
  }

  @Test
  void concurrentRegistrationsOfOneNameHaveOneWinner() throws Exception {
    List<Callable<RegistryState>> registrations = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      TaskRegistry registry = (index % 2 == 0 ? first : second).getTaskRegistry();
      TaskSpec spec = createSpec("task-" + index / 4);
      registrations.add(() -> registry.registerTask(spec));
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(registrations))
          .filteredOn(future -> future.state() == Future.State.SUCCESS)
          .hasSize(3);
    }
    assertThat(first.getTaskRegistry().readState().tasks())
        .extracting(TaskRecord::registryVersion)
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void groupTableSurvivesSerialization() {
    GroupTable expected =
        first
            .getGroupTable()
            .updateValue(_ -> GroupTable.EMPTY.withNewGroup(List.of("a", "b", "c"), "b"));
    assertThat(second.getGroupTable().readValue()).isEqualTo(expected);
  }

  @Test
  void restartedMemberReplacesItsAddressAndStaysLiveWhenTheOldSessionEnds() {
    first.getMembership().registerMember(new Member("node-1", MemberRole.NODE, "host:1", Map.of()));
    var restarted =
        new Member("node-1", MemberRole.NODE, "host:2", Map.of(Member.ZONE_LABEL, "east"))
            .withLatestProtocol();
    Membership membership = second.getMembership();
    try (var _ = membership.registerMember(restarted)) {
      first.close();
      await()
          .atMost(TIMEOUT)
          .until(() -> membership.getCachedMembers(MemberRole.NODE).equals(List.of(restarted)));
      await().atMost(TIMEOUT).until(() -> membership.readLiveNames().equals(Set.of("node-1")));
    }
    await().atMost(TIMEOUT).until(() -> membership.readLiveNames().isEmpty());
    assertThat(membership.readMembers(MemberRole.NODE)).containsExactly(restarted);
    membership.removeMember("node-1");
    await().atMost(TIMEOUT).until(() -> membership.findCachedMember("node-1").isEmpty());
  }

  @Test
  void successorHasHigherEpochAndFencesTheTimestampBound() {
    var firstListener = new RecordingListener();
    var secondListener = new RecordingListener();
    try (var _ = first.getElection(MemberRole.PLACEMENT).joinElection("first", firstListener)) {
      Term oldTerm = firstListener.awaitTerm(0);
      assertThat(oldTerm.confirmLeadership()).isTrue();
      assertThat(first.getTimestampBound().raiseBound(oldTerm, 100)).isTrue();
      assertThat(first.getTimestampBound().raiseBound(oldTerm, 50)).isTrue();
    }
    try (var _ = second.getElection(MemberRole.PLACEMENT).joinElection("second", secondListener)) {
      Term oldTerm = firstListener.endedTerms.getFirst();
      Term newTerm = secondListener.awaitTerm(0);
      assertThat(newTerm.getEpoch()).isGreaterThan(oldTerm.getEpoch());
      assertThat(first.getElection(MemberRole.PLACEMENT).readLeader())
          .contains(new Election.Leader("second", newTerm.getEpoch()));
      assertThat(oldTerm.confirmLeadership()).isFalse();
      assertThat(first.getTimestampBound().raiseBound(oldTerm, 200)).isFalse();
      assertThat(second.getTimestampBound().readBound()).isEqualTo(100);
    }
  }

  @Test
  void candidateRejoinsWithNewEpochAfterResignationAndAfterSessionExpiry() throws Exception {
    var listener = new RecordingListener();
    try (var session =
            new ZooKeeperSession(
                List.of(server.getConnectString()), null, MetadataClient.ELECTION_SESSION_TIMEOUT);
        var _ = new Election(session, "/election").joinElection("only", listener)) {
      listener.awaitTerm(0).resignLeadership();
      Term expiredTerm = listener.awaitTerm(1);
      session
          .getCurator()
          .getZookeeperClient()
          .getZooKeeper()
          .getTestable()
          .injectSessionExpiration();

      assertThat(listener.awaitTerm(2).confirmLeadership()).isTrue();
      assertThat(expiredTerm.confirmLeadership()).isFalse();
      assertThat(listener.startedTerms)
          .extracting(Term::getEpoch)
          .isSorted()
          .doesNotHaveDuplicates();
      assertThat(listener.endedTerms).isEqualTo(listener.startedTerms.subList(0, 2));
    }
  }

  @Test
  void readThatLosesItsConnectionStillFollowsSync() throws IOException {
    try (var proxy = new SyncDroppingProxy(server.getPort());
        var client =
            MetadataClient.connect(
                ClusterConfig.create("test", List.of(proxy.getAddress()), List.of(), List.of()),
                TIMEOUT,
                TIMEOUT)) {
      proxy.dropSyncs(1);
      await()
          .atMost(TIMEOUT)
          .ignoreException(UnavailableException.class)
          .until(() -> client.getGroupTable().readValue().equals(GroupTable.EMPTY));
      assertThat(proxy.getForwardedOpCodes()).containsSubsequence(OpCode.sync, OpCode.getData);
    }
  }

  /** A SASL client waits for reverse DNS before each connection, while the session expires. */
  @Test
  void sessionCreatesNoSaslClient() throws Exception {
    try (var session = new ZooKeeperSession(List.of(server.getConnectString()), null, TIMEOUT)) {
      assertThat(session.listChildren("/")).contains("cluster");
      assertThat(session.getCurator().getZookeeperClient().getZooKeeper().getSaslClient()).isNull();
    }
  }

  @Test
  void storesGroupTableOfThreeThousandNodes() {
    GroupTable table = GroupTable.EMPTY;
    for (int index = 0; index < 3000; index++) {
      List<String> replicas =
          IntStream.range(index, index + 3).mapToObj("node-%027d"::formatted).toList();
      table = table.withNewGroup(replicas, replicas.getFirst());
    }
    GroupTable expected = table;
    first.getGroupTable().updateValue(_ -> expected);
    assertThat(second.getGroupTable().readValue()).isEqualTo(expected);
  }

  private ZooKeeperSession openSession() {
    return new ZooKeeperSession(List.of(server.getConnectString()), null, TIMEOUT);
  }

  private static void writeProtocolNumber(ZooKeeperSession session, int number) {
    var identity = new ClusterIdentity(number, "test");
    new Document<>(session, "/cluster", ClusterIdentity.class, new ClusterIdentity(0, null))
        .updateValue(_ -> identity);
  }

  private MetadataClient connectClient(String clusterId) {
    return MetadataClient.connect(
        ClusterConfig.create(clusterId, List.of(server.getConnectString()), List.of(), List.of()),
        TIMEOUT,
        TIMEOUT);
  }

  private static TaskSpec createSpec(String name) {
    var ranges =
        KeyRanges.of(
            new KeyRange(Key.MINIMUM, Key.parseHex("00")),
            new KeyRange(Key.parseHex("ff"), Key.MAXIMUM));
    return new TaskSpec(
        new TaskName(name),
        IncarnationId.generate(),
        "s3://bucket/prefix",
        100,
        ranges,
        Duration.ofMillis(1500),
        Duration.ofDays(35),
        "/etc/keyset.json");
  }
}
