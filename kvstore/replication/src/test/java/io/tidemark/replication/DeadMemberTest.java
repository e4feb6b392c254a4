package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.MEMBERS;
import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts while one member does not return: shutdown records, learners and the override. */
class DeadMemberTest extends RaftGroupTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void cleanRestartRecovers(String restartedNode) {
    group.stopNodes("c");
    group.commitValue("acknowledged");

    group.stopNodesCleanly(restartedNode);
    group.startNodes(restartedNode);

    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  /** Expected to fail: b crashes before c is demoted, and cannot tell that its disk is intact. */
  @Test
  void knownIssueSecondCrashBeforeADemotionWaitsForAnOperator() {
    group.stopNodes("c");
    group.commitValue("acknowledged");
    group.stopNodes("b");

    group.startNodes("b");

    Replica<Integer> restarted = group.getReplica("b");
    awaitCondition()
        .until(() -> restarted.isCaughtUp() || restarted.listAwaitedMembers().equals(List.of("c")));
    assertThatThrownBy(() -> assertThat(restarted.listAwaitedMembers()).isEmpty())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("[\"c\"]");
    group.assertNoLeaderIsElected();
  }

  @Test
  void secondCleanRestartBeforeAnyAnswerRecovers() {
    group.stopNodes("c");
    group.commitValue("acknowledged");
    group.stopNodesCleanly("a", "b");
    group.startNodes("b");

    group.stopNodesCleanly("b");
    assertThat(group.hasShutdownRecord("b")).isTrue();
    group.startNodes("a", "b");

    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void shutdownRecordKeepsAnEmptyDiskFromVotingForALogWithoutItsEntries() throws IOException {
    group.isolateNode("c");
    group.commitValue("acknowledged");
    group.stopNodes("a");
    group.stopNodesCleanly("b");
    group.eraseDisk("b");
    group.healNetwork();

    group.startNodes("b");
    group.assertNoLeaderIsElected();
    awaitCondition().until(() -> group.getReplica("b").listAwaitedMembers().equals(List.of("a")));
    group.stopNodesCleanly("b");
    assertThat(group.hasShutdownRecord("b")).as("a record of b, which never rejoined").isFalse();

    group.startNodes("a", "b");
    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void shutdownRecordAnswersForAStoppedMember() throws IOException {
    group.stopNodesCleanly("c");
    group.commitValue("acknowledged");
    group.stopNodes("b");
    group.eraseDisk("b");

    group.startNodes("b");

    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void replicaWaitsForAStoppedMemberWhoseRecordShowsTheNewestLog() throws IOException {
    group.isolateNode("c");
    group.commitValue("acknowledged");
    group.stopNodes("b");
    group.stopNodesCleanly("a");
    group.eraseDisk("b");
    group.healNetwork();

    group.startNodes("b");
    group.assertNoLeaderIsElected();
    assertThat(group.getReplica("b").listAwaitedMembers()).containsExactly("a");

    group.startNodes("a");
    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void crashWithAnEmptyDiskRecoversAfterADemotion() throws IOException {
    demoteMember("c");
    group.commitValue("acknowledged");
    group.stopNodes("a");
    group.eraseDisk("a");

    group.startNodes("a");

    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void learnerAndAnEmptyVoterElectNoLeader() throws IOException {
    demoteMember("c");
    group.commitValue("acknowledged");
    group.stopNodes("a", "b");
    group.eraseDisk("b");

    group.startNodes("b", "c");
    group.assertNoLeaderIsElected();

    group.startNodes("a");
    promoteLearners();
    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  /** A leader also sends an entry to a learner before any voter has stored it. */
  @Test
  void votersElectALeaderAlthoughALearnerHasTheNewestLog() throws IOException {
    demoteMember("c");
    group.commitValue("acknowledged");
    group.awaitConvergence();
    group.isolateNode("b");
    group.copyDisk("a", "a-old");
    var _ = group.proposeValue("a", "uncommitted");
    awaitCondition().until(() -> group.findLeader().isEmpty());
    group.stopNodes("a", "b");
    group.copyDisk("a", "c");
    group.copyDisk("a-old", "a");

    group.startNodes("c", "a", "b");

    promoteLearners();
    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  /** The old disk of a has a configuration without b, which is the only possible leader. */
  @Test
  void oldDiskVotesForAMemberThatItKnowsOnlyAsALearner() throws IOException {
    demoteMember("b");
    group.stopNodes("a");
    group.copyDisk("a", "a-old");
    group.startNodes("a", "b");
    promoteLearners();
    group.electLeader("a");
    demoteMember("c");
    group.commitValue("acknowledged");
    group.stopNodes("a");
    group.copyDisk("a-old", "a");

    group.startNodes("a");

    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void overrideRisksNothingIfTheRemainingVoterHasRejoined() {
    demoteMember("c");
    group.commitValue("acknowledged");
    group.recordDurableIndexes();
    group.stopNodes("a");
    group.startNodes("c");

    assertThat(group.overrideLoss(/* hasIntactDisks= */ false)).isEmpty();

    assertThat(group.awaitConvergence()).contains("acknowledged");
    assertThat(group.getReplica("b").getMembers()).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void overrideRisksNothingAfterACrashIfTheDisksAreStatedToBeIntact() {
    group.stopNodes("c");
    group.commitValue("acknowledged");
    group.recordDurableIndexes();
    group.stopNodes("b");
    group.startNodes("b");

    assertThat(group.overrideLoss(/* hasIntactDisks= */ true)).isEmpty();

    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void overrideContinuesFromALearnerAndReportsTheRisk() {
    demoteMember("c");
    group.stopNodes("a", "b");
    group.startNodes("c");

    assertThat(group.overrideLoss(/* hasIntactDisks= */ true)).isNotEmpty();

    group.awaitConvergence();
    assertThat(group.getReplica("c").getMembers()).containsExactly("c");
  }

  private void demoteMember(String name) {
    group.stopNodes(name);
    changeVoters(MEMBERS.stream().filter(member -> !member.equals(name)).toList());
  }

  private void promoteLearners() {
    changeVoters(MEMBERS);
    group.awaitConvergence();
  }

  private void changeVoters(List<String> voters) {
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(() -> group.getReplica(group.awaitLeader()).changeMembers(voters).get());
  }
}
