package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.MEMBERS;
import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.proto.MemberState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts of a replica whose stored configuration names no other voter. */
@Timeout(180)
class SoleVoterTest {
  @AutoClose TestRaftGroup group;

  @BeforeEach
  void startSoleVoter(@TempDir Path directory) throws IOException {
    group = new TestRaftGroup(directory);
    group.startNode("a", List.of("a"));
    group.commitValue("old");
    group.copyDisk("a", "a-old");
  }

  @Test
  void oldDiskWaitsForTheReplicasThatJoinedSince() throws IOException {
    group.startNodes("b", "c");
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(() -> group.getReplica("a").changeMembers(MEMBERS).get());
    group.commitValue("acknowledged");
    group.awaitConvergence();
    group.stopNodes("a", "b", "c");
    group.copyDisk("a-old", "a");

    group.startNodes("a");
    group.assertNoLeaderIsElected();
    assertThat(group.getReplica("a").listAwaitedMembers()).containsExactly("b", "c");

    group.startNodes("b", "c");
    assertThat(group.awaitConvergence()).contains("old", "acknowledged");
  }

  @Test
  void onlyReplicaWaitsForTheDiskThatHasItsRecordedEntry() throws IOException {
    group.commitValue("acknowledged");
    group.recordDurableIndexes();
    group.stopNodes("a");
    group.copyDisk("a", "a-intact");
    group.copyDisk("a-old", "a");

    group.startNode("a", List.of("a"));
    group.assertNoLeaderIsElected();

    group.stopNodes("a");
    group.copyDisk("a-intact", "a");
    group.startNode("a", List.of("a"));
    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void overrideEndsTheWaitAndReportsTheLoss() throws IOException {
    group.commitValue("acknowledged");
    group.recordDurableIndexes();
    group.stopNodes("a");
    group.copyDisk("a-old", "a");
    group.startNodes("a");

    assertThat(group.overrideLoss(/* hasIntactDisks= */ true))
        .isNotEmpty()
        .allMatch(risk -> risk.startsWith("no remaining log holds"));
    assertThat(group.awaitConvergence()).contains("old");
  }

  @Test
  void overrideEndsAJointConfigurationWhoseOnlyNewVoterIsTheSurvivor() {
    group.startNodes("b");
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(() -> group.getReplica("a").changeMembers(List.of("a", "b")).get());
    group.awaitConvergence();
    group.electLeader("a");
    group.isolateNode("b");
    assertThat(group.getReplica("a").changeMembers(List.of("a")))
        .failsWithin(Duration.ofMinutes(1));
    group.stopNodes("b");

    assertThat(group.overrideLoss(/* hasIntactDisks= */ false)).isEmpty();

    assertThat(group.awaitConvergence()).contains("old");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheLastEntryAndTheVotersOfAStoppedReplica(boolean hasSnapshot) {
    group.startNodes("b", "c");
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(() -> group.getReplica("a").changeMembers(MEMBERS).get());
    group.awaitConvergence();
    Replica<Integer> replica = group.getReplica("a");
    if (hasSnapshot) {
      replica.saveSnapshot().join();
    }
    assertThat(group.getHost("a").findStoredLog(TestRaftGroup.GROUP)).isEmpty();
    replica.close();

    StoredLog log = group.getHost("a").findStoredLog(TestRaftGroup.GROUP).orElseThrow();

    MemberState state = replica.findShutdownState().orElseThrow();
    assertThat(log.lastTerm()).isEqualTo(state.getLastLogTerm());
    assertThat(log.lastIndex()).isEqualTo(state.getLastLogIndex());
    assertThat(log.voters()).containsExactlyInAnyOrderElementsOf(MEMBERS);
  }

  @Test
  void shutdownRecordReplacesTheAnswerOfAJoiningReplica() {
    group.stopNodesCleanly("a");

    group.startNode("a", List.of("a", "b"));

    assertThat(group.awaitConvergence()).contains("old");
  }
}
