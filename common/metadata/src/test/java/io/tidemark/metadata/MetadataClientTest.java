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
