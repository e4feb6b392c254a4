package io.tidemark.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.election.Election;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryOneTime;
import org.apache.curator.test.TestingServer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void commandDoesNotClaimNewServers(@TempDir Path directory) throws Exception {
    try (TestingServer newServer = TestZooKeeper.startServer(directory)) {
      List<String> addresses = List.of(newServer.getConnectString());
      ClusterConfig other = ClusterConfig.create("other", addresses, List.of(), List.of());
      ClusterConfig own = ClusterConfig.create("test", addresses, List.of(), List.of());

      assertThatThrownBy(() -> MetadataClient.connectCommand(other, Duration.ofSeconds(1)).close())
          .isInstanceOf(UnavailableException.class);

      MetadataClient.connectServer(own, TIMEOUT).close();
      try (var command = MetadataClient.connectCommand(own, TIMEOUT)) {
        assertThat(command.getClusterVersion().getActiveVersion())
            .isEqualTo(ProtocolVersion.LATEST);
      }
    }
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
      assertThat(version.activateLatestVersion())
          .as("a candidate that has gone back to the first version, and left a later record")
          .containsExactly("compactor-1");

      try (var _ = upgraded.getMembership().registerMember(compactor)) {
        await().atMost(TIMEOUT).until(() -> version.activateLatestVersion().isEmpty());
      }
      assertThat(version.getActiveVersion()).isEqualTo(ProtocolVersion.LATEST);
      await()
          .atMost(TIMEOUT)
          .until(() -> observer.getClusterVersion().getActiveVersion() == ProtocolVersion.LATEST);
    }
  }

  @Test
  void serverWatchesTheVersionBeforeItsFirstUse() throws IOException {
    try (var proxy = new SyncDroppingProxy(server.getPort());
        var _ =
            MetadataClient.connect(
                ClusterConfig.create("test", List.of(proxy.getAddress()), List.of(), List.of()),
                TIMEOUT,
                TIMEOUT)) {
      await().atMost(TIMEOUT).until(() -> proxy.getForwardedOpCodes().contains(OpCode.addWatch));
    }
  }

  /** Expected to fail: such a compactor leaves no trace once it has stopped. */
  @Test
  void knownIssueStoppedCompactorOfTheFirstVersionIsNotListed() {
    try (ZooKeeperSession session = openSession()) {
      writeProtocolNumber(session, 1);
    }
    var listener = new RecordingListener();
    try (MetadataClient compactor = connectClient("test");
        var _ = compactor.getElection(MemberRole.COMPACTOR).joinElection("compactor-1", listener)) {
      listener.awaitTerm(0);
    }
    await()
        .atMost(TIMEOUT)
        .until(() -> first.getElection(MemberRole.COMPACTOR).readCandidateNames().isEmpty());

    try (MetadataClient upgraded = connectClient("test")) {
      List<String> outdatedProcesses = upgraded.getClusterVersion().activateLatestVersion();

      assertThatThrownBy(() -> assertThat(outdatedProcesses).containsExactly("compactor-1"))
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("compactor-1");
    }
  }

  /** A plain client stands for an earlier release, which has checked the version before. */
  @ParameterizedTest
  @ValueSource(strings = {"node-1", "new-node"})
  void outdatedProcessCannotRegisterAfterTheActivation(String name) throws Exception {
    try (ZooKeeperSession session = openSession()) {
      writeProtocolNumber(session, 1);
    }
    try (CuratorFramework outdated = connectEarlierRelease();
        MetadataClient upgraded = connectClient("test")) {
      registerFirstVersion(outdated, "node-1");
      var member = new Member("node-1", MemberRole.NODE, "127.0.0.1:1", Map.of());
      upgraded.getMembership().registerMember(member).close();
      assertThat(upgraded.getClusterVersion().activateLatestVersion()).isEmpty();

      assertThatThrownBy(() -> registerFirstVersion(outdated, name))
          .isInstanceOf(KeeperException.NoAuthException.class);

      assertThat(upgraded.getMembership().readMembers())
          .containsExactly(member.withLatestProtocol());
      upgraded.getMembership().removeMember("node-1");
      upgraded.getMembership().registerMember(member).close();
    }
  }

  @Test
  void interruptedActivationDoesNotKeepAnOutdatedMemberFromRestarting() throws Exception {
    try (ZooKeeperSession session = openSession()) {
      writeProtocolNumber(session, 1);
    }
    try (CuratorFramework outdated = connectEarlierRelease();
        MetadataClient upgraded = connectClient("test")) {
      registerFirstVersion(outdated, "node-1");
      upgraded.getMembership().getRegistrationFence().enableFence();

      assertThat(upgraded.getClusterVersion().activateLatestVersion()).containsExactly("node-1");

      registerFirstVersion(outdated, "node-1");
      registerFirstVersion(outdated, "node-2");
      assertThat(upgraded.getMembership().readMembers()).hasSize(2);
    }
  }

  private CuratorFramework connectEarlierRelease() {
    CuratorFramework curator =
        CuratorFrameworkFactory.builder()
            .connectString(server.getConnectString())
            .namespace("tidemark")
            .retryPolicy(new RetryOneTime(100))
            .build();
    curator.start();
    return curator;
  }

  /** A member record without a protocol label is that of the first version. */
  private static void registerFirstVersion(CuratorFramework curator, String name) throws Exception {
    String path = "/members/" + name;
    var member = new Member(name, MemberRole.NODE, "127.0.0.1:1", Map.of());
    curator
        .create()
        .orSetData()
        .creatingParentsIfNeeded()
        .forPath(path, DocumentCodec.encodeDocument(path, member));
  }

  @Test
  void updateThatChangesNothingIsNotDecidedOnAStaleRead() {
    Document<String> document = first.openDocument("name", String.class, "");
    Document<String> concurrentWriter = second.openDocument("name", String.class, "");
    // The znode is absent in the first round, and exists in the second.
    for (String newValue : List.of("a", "b")) {
      var isFirstAttempt = new AtomicBoolean(true);
      String result =
          document.updateValue(
              value -> {
                if (isFirstAttempt.getAndSet(false)) {
                  concurrentWriter.updateValue(_ -> newValue);
                }
                return value;
              });

      assertThat(result).isEqualTo(newValue);
    }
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
  void successorHasHigherEpochAndEndsTheOldTerm() {
    var firstListener = new RecordingListener();
    var secondListener = new RecordingListener();
    try (var _ = first.getElection(MemberRole.PLACEMENT).joinElection("first", firstListener)) {
      Term oldTerm = firstListener.awaitTerm(0);
      assertThat(oldTerm.confirmLeadership()).isTrue();
    }
    try (var _ = second.getElection(MemberRole.PLACEMENT).joinElection("second", secondListener)) {
      Term oldTerm = firstListener.endedTerms.getFirst();
      Term newTerm = secondListener.awaitTerm(0);
      assertThat(newTerm.getEpoch()).isGreaterThan(oldTerm.getEpoch());
      assertThat(first.getElection(MemberRole.PLACEMENT).readLeader())
          .contains(new Election.Leader("second", newTerm.getEpoch()));
      assertThat(oldTerm.confirmLeadership()).isFalse();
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
          .until(() -> client.openDocument("name", String.class, "").readValue().isEmpty());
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
}
