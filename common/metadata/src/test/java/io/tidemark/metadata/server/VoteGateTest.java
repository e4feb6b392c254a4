package io.tidemark.metadata.server;

import static io.tidemark.metadata.server.GateStatus.State.SERVING;
import static io.tidemark.metadata.server.GateStatus.State.WAITING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.tidemark.metadata.zookeeper.MetadataGeneration;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteGateTest {
  @TempDir private Path directory;

  @Test
  void oldDiskDoesNotElectALaggingServer() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3)) {
      ensemble.writeValue(2, "old");
      ensemble.copyDisk(2);
      ensemble.stopServer(3);
      ensemble.awaitLastingState(SERVING, 1);
      ensemble.writeValue(1, "new");
      ensemble.crashServers(2);
      ensemble.restoreDisk(2);
      ensemble.crashServers(1);

      ensemble.startServers(2, 3);
      ensemble.awaitLastingState(WAITING, 2);
      assertThat(ensemble.fetchStatus(2).unresponsiveServers()).containsExactly(1);

      ensemble.startServers(1);
      assertThat(ensemble.readValue(2)).isEqualTo("new");
      assertThat(ensemble.readValue(3)).isEqualTo("new");
    }
  }

  @Test
  void shutdownRecordServesOneStartWhileAServerIsDead() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3)) {
      ensemble.crashServers(3);
      ensemble.awaitLastingState(SERVING, 1);
      ensemble.writeValue(1, "old");
      ensemble.stopServer(2);
      ensemble.copyDisk(2);

      ensemble.startServers(2);
      ensemble.writeValue(2, "new");

      ensemble.crashServers(2);
      ensemble.restoreDisk(2);
      ensemble.startServers(2);
      ensemble.awaitLastingState(WAITING, 2);
    }
  }

  @Test
  void cloneOfARunningServerExitsWithoutJoining() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3)) {
      ensemble.writeValue(1, "kept");

      Future<Boolean> clone = ensemble.startClone(2);

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> clone.isDone() || ensemble.isAnyCloneServing());
      assertThat(ensemble.isAnyCloneServing()).isFalse();
      assertThat(clone.exceptionNow()).hasMessageContaining("--id 2 is in use");
      assertThat(ensemble.readValue(2)).isEqualTo("kept");
    }
  }

  @Test
  void cloneWaitsAndExitsWhenTheServerAtTheConfiguredAddressReturns() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3)) {
      ensemble.writeValue(1, "kept");
      ensemble.crashServers(2);
      ensemble.awaitLastingState(SERVING, 1);
      Future<Boolean> clone = ensemble.startClone(2);
      await()
          .during(Duration.ofSeconds(5))
          .atMost(Duration.ofMinutes(1))
          .failFast(ensemble::isAnyCloneServing)
          .until(() -> !clone.isDone());

      ensemble.startServers(2);

      await().atMost(Duration.ofSeconds(30)).until(clone::isDone);
      assertThat(clone.exceptionNow()).hasMessageContaining("--id 2 is in use");
      assertThat(ensemble.readValue(2)).isEqualTo("kept");
    }
  }

  @Test
  void serverWaitsAmongServersWithoutAGateUntilAllAreUpgraded() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3)) {
      ensemble.writeValue(1, "kept");
      ensemble.crashServers(3, 2, 1);
      try (var _ = ensemble.startUngatedServer(1);
          var _ = ensemble.startUngatedServer(2)) {
        ensemble.startServers(3);
        ensemble.awaitLastingState(WAITING, 3);
      }

      ensemble.startServers(1, 2);

      ensemble.awaitLastingState(SERVING, 3);
      assertThat(ensemble.readValue(3)).isEqualTo("kept");
    }
  }

  @Test
  void overrideUsesTheNewestSurvivorAndStartsAGeneration() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 3)) {
      ensemble.writeValue(1, "kept");
      ensemble.crashServers(3, 2, 1);
      ensemble.eraseDisk(2);
      ensemble.startServers(2);
      assertThat(ensemble.overrideGate(2).state()).isEqualTo(WAITING);
      ensemble.startServers(1);
      ensemble.awaitLastingState(WAITING, 1);

      assertThat(ensemble.overrideGate(1).state()).isNotEqualTo(WAITING);
      assertThat(ensemble.overrideGate(2).state()).isNotEqualTo(WAITING);

      assertThat(ensemble.readValue(2)).isEqualTo("kept");
      ensemble.writeValue(2, "next");
      long zxid =
          ensemble.runInSession(
              2,
              session ->
                  session.runOperation(
                      "read", curator -> curator.checkExists().forPath("/value").getMzxid()));
      assertThat(MetadataGeneration.fromZxid(zxid).number()).isPositive();
      ensemble.startServers(3);
      assertThat(ensemble.readValue(3)).isEqualTo("next");
    }
  }

  @Test
  void fiveServersRecoverFromCrashesWithOneDeadAndFromARestartWithTwoDead() throws Exception {
    try (var ensemble = new TestEnsemble(directory, 5)) {
      ensemble.writeValue(1, "kept");
      ensemble.crashServers(5, 4, 3, 2, 1);
      var stopwatch = Stopwatch.createStarted();
      ensemble.startServers(1, 2, 3);
      ensemble.awaitLastingState(WAITING, 3);
      ensemble.startServers(4);
      ensemble.awaitState(SERVING, 1, 2, 3, 4);
      assertThat(stopwatch.elapsed()).isGreaterThan(VoteRule.EPOCH_TIMEOUT);

      ensemble.crashServers(4);
      ensemble.awaitLastingState(SERVING, 3);
      ensemble.stopServer(3);
      ensemble.startServers(3);

      assertThat(ensemble.readValue(3)).isEqualTo("kept");
    }
  }

  @Test
  void followerWaitsForALeaderThatIsSlowToOpenItsQuorumPort() throws Exception {
    try (var network = new TestNetwork();
        var ensemble = new TestEnsemble(directory, 3, network)) {
      // If the other follower has a newer epoch or log, it wins, and the slow port is not tested.
      int attemptCount = 1;
      while (!tryElectSlowLeader(ensemble, network)) {
        assertThat(attemptCount++).isLessThan(3);
      }
    }
  }

  /** Fails if no server is elected, and returns whether the one with the slow port was. */
  private static boolean tryElectSlowLeader(TestEnsemble ensemble, TestNetwork network)
      throws Exception {
    List<Integer> followerIds = new ArrayList<>();
    int leaderId = 0;
    for (int id = 1; id <= 3; id++) {
      if (ensemble.isLeader(id)) {
        leaderId = id;
      } else {
        followerIds.add(id);
      }
    }
    // With equal logs the higher ID wins, and then calls its peer before it opens the port.
    int successorId = followerIds.getLast();
    network.delayConnections(successorId, Duration.ofMillis(600));

    ensemble.crashServers(leaderId);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> ensemble.isLeader(successorId) || ensemble.isLeader(followerIds.getFirst()));
    ensemble.writeValue(followerIds.getFirst(), "new");
    assertThat(ensemble.readValue(successorId)).isEqualTo("new");
    if (ensemble.isLeader(successorId)) {
      return true;
    }
    network.delayConnections(successorId, Duration.ZERO);
    ensemble.startServers(leaderId);
    ensemble.awaitState(SERVING, 1, 2, 3);
    return false;
  }
}
