package io.tidemark.metadata.server;

import static io.tidemark.metadata.server.GateStatus.State.ELECTING;
import static io.tidemark.metadata.server.GateStatus.State.SERVING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.runtime.concurrent.RetryPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower is cloned while it is isolated. Then each of the two processes reaches one peer. */
class ClonePartitionTest {
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final TestNetwork network = new TestNetwork();
  private TestEnsemble ensemble;
  private int leaderId = 1;
  private int clonedId;
  private int thirdId;
  private Future<Boolean> clone;

  @BeforeEach
  void cloneIsolatedFollower(@TempDir Path directory) throws Exception {
    ensemble = new TestEnsemble(directory, 3, network);
    ensemble.writeValue(1, "old");
    while (!ensemble.isLeader(leaderId)) {
      leaderId++;
    }
    clonedId = leaderId % 3 + 1;
    thirdId = clonedId % 3 + 1;
    network.isolateProcesses(clonedId);
    ensemble.awaitState(ELECTING, clonedId);
    clone = ensemble.startClone(clonedId);
  }

  @AfterEach
  void stopServers() throws Exception {
    try (network) {
      ensemble.close();
    }
  }

  @Test
  void cloneAtAnotherAddressFormsNoSecondQuorum() {
    var _ = RetryPolicy.forPolling(JOIN_TIMEOUT).waitUntil(ensemble::isAnyCloneServing);

    network.isolateProcesses(clonedId, thirdId);
    ensemble.writeValue(clonedId, "new");

    assertThat(ensemble.fetchStatus(leaderId).state()).isEqualTo(ELECTING);
    network.isolateProcesses();
    await().atMost(TIMEOUT).until(clone::isDone);
    assertThat(clone.exceptionNow()).hasMessageContaining("is in use");
    assertThat(ensemble.readValue(leaderId)).isEqualTo("new");
  }

  @Test
  void serverThatLostItsAddressFormsNoSecondQuorum() {
    ensemble.moveAddressToClone(clonedId);
    await().atMost(TIMEOUT).until(ensemble::isAnyCloneServing);
    Future<Boolean> original = ensemble.detachServer(clonedId);

    network.isolateProcesses(clonedId, thirdId);

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> original.isDone() || ensemble.fetchStatus(clonedId).state() == SERVING);
    assertThat(original).as("the original, which must exit without serving").isDone();
    assertThat(original.exceptionNow()).hasMessageContaining("is in use");
    ensemble.writeValue(leaderId, "new");
    network.isolateProcesses();
    assertThat(ensemble.readValue(thirdId)).isEqualTo("new");
  }

  @Test
  void cloneThatOnlyOnePeerReachesWaitsForTheOther() {
    ensemble.setStaleResolvers(thirdId);
    ensemble.moveAddressToClone(clonedId);

    assertThat(RetryPolicy.forPolling(JOIN_TIMEOUT).waitUntil(ensemble::isAnyCloneServing))
        .as("the clone serves while server %d can form a quorum with the original", thirdId)
        .isFalse();

    ensemble.setStaleResolvers();
    await().atMost(TIMEOUT).until(ensemble::isAnyCloneServing);
  }
}
