package io.tidemark.metadata.election;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.metadata.TestZooKeeper;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.curator.test.TestingServer;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader is a znode whose session outlasts the test, so only a deposal ends its term. */
class LeaderMonitorTest implements ElectionListener {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final List<Term> standbyTerms = new CopyOnWriteArrayList<>();
  private final AtomicInteger probeCount = new AtomicInteger();
  private TestingServer server;
  private ZooKeeperSession session;
  private Election election;
  private Term leaderTerm;

  @BeforeEach
  void electLeader(@TempDir Path directory) throws Exception {
    server = TestZooKeeper.startServer(directory);
    session = new ZooKeeperSession(List.of(server.getConnectString()), null, TIMEOUT);
    election = new Election(session, "/election");
    var stat = new Stat();
    String path =
        session
            .getCurator()
            .create()
            .storingStatIn(stat)
            .creatingParentsIfNeeded()
            .withMode(CreateMode.EPHEMERAL_SEQUENTIAL)
            .forPath("/election/latch-", "leader".getBytes(UTF_8));
    session.getCurator().create().forPath(election.getHeartbeatPath());
    leaderTerm =
        new Term(
            session,
            path,
            election.getHeartbeatPath(),
            new Election.Leader("leader", stat.getCzxid()),
            OptionalLong.empty());
    assertThat(leaderTerm.confirmLeadership()).isTrue();
  }

  @AfterEach
  void stopServer() throws IOException {
    session.close();
    server.close();
  }

  @Override
  public void startTerm(Term term) {
    standbyTerms.add(term);
  }

  @Override
  public void endTerm(Term term) {}

  @Test
  void deposesLeaderWithoutHeartbeatOrAnswer() {
    long renewalNanos = System.nanoTime();
    assertThat(leaderTerm.confirmLeadership()).isTrue();
    try (var _ = election.joinElection("standby", this, (_, _) -> false)) {
      assertThat(awaitStandbyTerm().findPredecessorNanos().orElseThrow() - renewalNanos)
          .isPositive();
      assertThat(leaderTerm.confirmLeadership()).isFalse();
    }
  }

  @Test
  void deposesSuccessorThatStoppedBeforeItsFirstHeartbeat() throws Exception {
    session
        .getCurator()
        .create()
        .withMode(CreateMode.EPHEMERAL_SEQUENTIAL)
        .forPath("/election/latch-", "successor".getBytes(UTF_8));
    assertThat(election.deposeLeader(leaderTerm.getEpoch())).isTrue();

    try (var _ = election.joinElection("standby", this, (_, _) -> true)) {
      assertThat(awaitStandbyTerm().confirmLeadership()).isTrue();
    }
  }

  /** Expected to fail: the heartbeats do not depend on the thread that does the term's work. */
  @Test
  void knownIssueLeaderWhoseTermIsBlockedKeepsTheElection() {
    assertThat(election.deposeLeader(leaderTerm.getEpoch())).isTrue();
    var termStarted = new CountDownLatch(1);
    var release = new CountDownLatch(1);
    var blockedListener =
        new ElectionListener() {
          @Override
          public void startTerm(Term term) {
            termStarted.countDown();
            Uninterruptibles.awaitUninterruptibly(release);
          }

          @Override
          public void endTerm(Term term) {}
        };

    try (var _ = election.joinElection("blocked", blockedListener)) {
      await().atMost(TIMEOUT).until(() -> termStarted.getCount() == 0);
      try (var _ = election.joinElection("standby", this, (_, _) -> true)) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
        assertThatThrownBy(() -> assertThat(standbyTerms).isNotEmpty())
            .isInstanceOf(AssertionError.class)
            .hasMessageContaining("not to be empty");
      } finally {
        release.countDown();
      }
    }
  }

  @Test
  void keepsLeaderThatAnswers() {
    assertKeepsLeader((_, _) -> true);
  }

  @Test
  void keepsLeaderWhoseHeartbeatArrivesDuringTheProbe() {
    assertKeepsLeader((_, _) -> !leaderTerm.confirmLeadership());
  }

  @Test
  void deposesOnlyTheNamedEpochAndTheLeaderNotices() {
    try (var _ = election.joinElection("standby", this)) {
      assertThat(election.deposeLeader(leaderTerm.getEpoch() - 1)).isFalse();
      assertThat(election.deposeLeader(leaderTerm.getEpoch())).isTrue();
      Term term = awaitStandbyTerm();
      assertThat(election.deposeLeader(leaderTerm.getEpoch())).isFalse();
      assertThat(election.deposeLeader(term.getEpoch())).isTrue();
      await().atMost(TIMEOUT).until(() -> standbyTerms.size() == 2);
    }
  }

  private void assertKeepsLeader(LeaderProbe probe) {
    LeaderProbe countingProbe =
        (name, timeout) -> {
          probeCount.incrementAndGet();
          return probe.isRunning(name, timeout);
        };
    try (var _ = election.joinElection("standby", this, countingProbe)) {
      await().atMost(TIMEOUT).until(() -> probeCount.get() >= 3);
      assertThat(standbyTerms).isEmpty();
      assertThat(leaderTerm.confirmLeadership()).isTrue();
    }
  }

  private Term awaitStandbyTerm() {
    await().atMost(TIMEOUT).until(() -> !standbyTerms.isEmpty());
    return standbyTerms.getFirst();
  }
}
