package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.ELECTION_TIMEOUT;
import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Membership changes and leader changes while a replica copies data. */
class CatchUpTest extends RaftGroupTestBase {
  private static final List<String> NEW_MEMBERS = List.of("a", "b", "d");

  @Test
  void keepsTheDepartingVoterWhileTheJoiningReplicaLacksEarlierEntries() {
    startReplicaThatReceivesNoEntries();

    var _ = group.getReplica("a").changeMembers(NEW_MEMBERS);

    awaitCondition()
        .failFast(() -> !group.getReplica("a").getMembers().contains("c"))
        .during(ELECTION_TIMEOUT.multipliedBy(3))
        .until(() -> group.getState("d").getValues().isEmpty());
  }

  @Test
  void transfersLeadershipWhileAJoiningReplicaCannotCatchUp() {
    saveSnapshotAndEmptyLog("a");
    group.startNode("d", List.of("a", "b", "c", "d"));
    ListStateMachine joiningState = group.getState("d");
    joiningState.pauseLoads();
    try {
      awaitCondition().until(() -> group.getReplica("a").probeMember("d").join());
      CompletableFuture<Void> change = group.getReplica("a").changeMembers(NEW_MEMBERS);
      awaitCondition().until(joiningState::hasPausedLoad);

      group.getReplica("a").transferLeadership("b").join();

      assertThat(change).isCompletedExceptionally();
    } finally {
      joiningState.resumeLoads();
    }
  }

  @Test
  void demotesADeadVoterAfterCancelingACatchUp() {
    startReplicaThatReceivesNoEntries();
    CompletableFuture<Void> change = group.getReplica("a").changeMembers(NEW_MEMBERS);
    group.stopNodes("c");

    group.getReplica("a").cancelCatchUp();

    awaitCondition().until(change::isCompletedExceptionally);
    group.getReplica("a").changeMembers(List.of("a", "b")).join();
  }

  /** The new leader learns the old last index of c, and has only an older snapshot than c. */
  @Test
  void followerCatchesUpAfterALeaderChangeDuringItsSnapshotLoad() throws InterruptedException {
    group.stopNodes("c");
    group.commitValue("first");
    group.awaitConvergence();
    saveSnapshotAndEmptyLog("b");
    group.commitValue("second");
    saveSnapshotAndEmptyLog("a");
    group.isolateNode("c");
    group.startNodes("c");
    ListStateMachine followerState = group.getState("c");
    followerState.pauseLoads();
    try {
      group.healNetwork();
      awaitCondition().until(followerState::hasPausedLoad);
      group.electLeader("b");
      Thread.sleep(ELECTION_TIMEOUT);
    } finally {
      followerState.resumeLoads();
    }

    assertThat(group.awaitConvergence()).contains("first", "second");
  }

  /** The new leader learns that c has no entry, and sends its whole log in one append. */
  @Test
  void emptyFollowerCatchesUpAfterALeaderChangeDuringItsSnapshotLoad()
      throws IOException, InterruptedException {
    group.stopNodes("c");
    group.eraseDisk("c");
    group.commitValue("first");
    group.awaitConvergence();
    saveSnapshotAndEmptyLog("a");
    group.isolateNode("c");
    group.startNodes("c");
    ListStateMachine followerState = group.getState("c");
    followerState.pauseLoads();
    try {
      group.healNetwork();
      awaitCondition().until(followerState::hasPausedLoad);
      group.electLeader("b");
      Thread.sleep(ELECTION_TIMEOUT);
    } finally {
      followerState.resumeLoads();
    }

    assertThat(group.awaitConvergence()).contains("first");
    assertThat(ReplicaDirectory.of(group.getDisk("c"), TestRaftGroup.GROUP).getLogPath())
        .as("the log, which must start after the snapshot")
        .isDirectoryNotContaining("regex:.*/0*1\\.log");
  }

  private void startReplicaThatReceivesNoEntries() {
    group.commitValue("x".repeat(20_000));
    group.awaitConvergence();
    group.blockRequestsLargerThan(10_000);
    group.startNode("d", List.of("a", "b", "c", "d"));
    awaitCondition().until(() -> group.getReplica("a").probeMember("d").join());
  }

  private void saveSnapshotAndEmptyLog(String node) {
    group.getReplica(node).saveSnapshot().join();
    group.getReplica(node).saveSnapshot().join();
  }
}
