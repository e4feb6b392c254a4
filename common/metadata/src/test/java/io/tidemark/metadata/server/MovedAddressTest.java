package io.tidemark.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The address of a server moves to its clone while the server is in the quorum. */
class MovedAddressTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersDisconnectTheServerWithoutItsOwnCheck(boolean isLeader, @TempDir Path directory)
      throws Exception {
    try (var network = new TestNetwork();
        var ensemble = new TestEnsemble(directory, 3, network)) {
      ensemble.writeValue(1, "old");
      int movedId = 1;
      while (movedId < 3 && ensemble.isLeader(movedId) != isLeader) {
        movedId++;
      }
      // The server keeps its connections, but its checks of the address get no answer.
      network.delayConnections(movedId, TIMEOUT.multipliedBy(3));
      var _ = ensemble.startClone(movedId);

      ensemble.moveAddressToClone(movedId);

      await().atMost(TIMEOUT).until(ensemble::isAnyCloneServing);
      ensemble.awaitState(GateStatus.State.ELECTING, movedId);
      assertThat(ensemble.readValue(movedId % 3 + 1)).isEqualTo("old");
    }
  }

  /** Three peers admit the clone, and the leader is not one of them. */
  @Test
  void oneOfFiveServersLeavesTheQuorumThatItsCloneJoins(@TempDir Path directory) throws Exception {
    try (var network = new TestNetwork();
        var ensemble = new TestEnsemble(directory, 5, network)) {
      // The leader keeps an election connection that the clone opens only if its own ID is lower.
      int movedId = 5;
      ensemble.stopServer(movedId);
      ensemble.writeValue(1, "old");
      ensemble.startServers(movedId);
      ensemble.awaitState(GateStatus.State.SERVING, 1, 2, 3, 4, movedId);
      int leaderId = 1;
      while (!ensemble.isLeader(leaderId)) {
        leaderId++;
      }
      // The delay extends the 2 s until the server's next check of its address.
      network.delayConnections(movedId, TIMEOUT.multipliedBy(3));
      network.delayConnections(leaderId, TIMEOUT.multipliedBy(3));

      ensemble.moveAddressToClone(movedId);
      var _ = ensemble.startClone(movedId);
      await().atMost(TIMEOUT).until(ensemble::isAnyCloneServing);

      ensemble.awaitState(GateStatus.State.ELECTING, movedId);
      assertThat(ensemble.isLeader(leaderId)).as("the leader needs no election").isTrue();
    }
  }
}
