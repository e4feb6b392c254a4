package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.MEMBERS;
import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RejoinTest extends RaftGroupTestBase {
  enum DiskFault {
    EMPTY,
    OLD
  }

  /** Plain Raft elects c with b's vote here, and the acknowledged value is lost. */
  @ParameterizedTest
  @EnumSource
  void memberThatLostAnEntryDoesNotVoteForALogWithoutIt(DiskFault fault) throws IOException {
    saveOldDisk("b");
    group.stopNodes("c");
    group.commitValue("acknowledged");
    group.stopNodes("a", "b");
    damageDisk("b", fault);

    group.startNodes("b", "c");
    group.assertNoLeaderIsElected();
    assertThat(group.getReplica("b").getStatus().awaitedMembers()).contains("a");
    assertThat(group.listReplicas()).noneMatch(Replica::isCaughtUp);

    group.startNodes("a");
    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void leaderThatHasNotRestartedLearnsOfALeaderlessRejoinFromAVote() {
    long term = group.getReplica("c").getStatus().term();
    group.stopNodes("a", "b");

    group.startNodes("a", "b");
    group.awaitConvergence();
    group.electLeader("c");

    TestRaftGroup.awaitCondition().until(() -> group.getReplica("c").getRejoinTerm() > term);
  }

  /** Here c never restarts, so only b's own gate stands between c and leadership. */
  @Test
  void emptyMemberDoesNotVoteForAPartitionedFollower() throws IOException {
    group.isolateNode("c");
    group.commitValue("acknowledged");
    group.stopNodes("a", "b");
    group.eraseDisk("b");
    group.healNetwork();

    group.startNodes("b");
    group.assertNoLeaderIsElected();

    group.startNodes("a");
    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  /** For all that b knows, a is a deposed leader and c was elected with b's forgotten vote. */
  @Test
  void restartedMemberAcknowledgesNothingWhileAnotherIsUnheard() throws IOException {
    group.stopNodes("b");
    group.eraseDisk("b");
    group.isolateNode("c");
    CompletableFuture<Integer> proposal = group.proposeValue("a", "value");

    group.startNodes("b");

    assertThatThrownBy(proposal::join).hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void groupRecoversFromOneRemainingDiskOnlyAfterAnOverride() throws IOException {
    group.commitValue("acknowledged");
    group.awaitConvergence();
    group.getReplica("c").saveSnapshot().join();
    group.getReplica("c").saveSnapshot().join(); // The second call empties the log.
    group.stopNodes("a", "b", "c");
    group.eraseDisk("a");
    group.eraseDisk("b");

    group.startNodes("a", "b", "c");
    group.assertNoLeaderIsElected();

    group.stopNodes("a");
    assertThat(group.overrideLoss(/* hasIntactDisks= */ true))
        .containsExactly("b has an old or empty disk");

    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @ParameterizedTest
  @EnumSource
  void groupStopsWhenAnOldDiskAndASecondLossHideAnEntry(DiskFault secondFault) throws IOException {
    saveOldDisk("a");
    saveOldDisk("b");
    group.stopNodes("c");
    group.commitValue("acknowledged");
    group.awaitConvergence();
    group.recordDurableIndexes();
    group.stopNodes("a", "b");
    group.copyDisk("a", "a-intact");
    damageDisk("a", DiskFault.OLD);
    damageDisk("b", secondFault);

    group.startNodes("a", "b", "c");
    group.assertNoLeaderIsElected();
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(group.getReplica("c").getStatus().awaitedMembers())
                    .containsOnly("a", "b"));

    group.stopNodes("a");
    group.copyDisk("a-intact", "a");
    group.startNodes("a");
    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  /** Only a's record shows its loss, and one old disk alone would be tolerated. */
  @Test
  void groupStopsWhenNoLogHoldsARecordedEntry() throws IOException {
    saveOldDisk("a");
    saveOldDisk("b");
    group.stopNodes("c");
    group.commitValue("acknowledged");
    group.awaitConvergence();
    group.recordDurableIndex("a");
    group.stopNodes("a", "b");
    damageDisk("a", DiskFault.OLD);
    damageDisk("b", DiskFault.OLD);

    group.startNodes("a", "b", "c");
    group.assertNoLeaderIsElected();

    group.stopNodes("a");
    assertThat(group.overrideLoss(/* hasIntactDisks= */ true))
        .singleElement()
        .asString()
        .startsWith("no remaining log holds");
    assertThat(group.awaitConvergence()).doesNotContain("acknowledged");
  }

  @Test
  void overrideLetsAMajorityContinueWithoutALostMember() {
    group.commitValue("acknowledged");
    group.stopNodes("a", "b", "c");
    group.startNodes("b", "c");

    assertThat(group.overrideLoss(/* hasIntactDisks= */ false))
        .isNotEmpty()
        .allMatch(risk -> risk.endsWith("may have an old disk"));

    assertThat(group.awaitConvergence()).contains("acknowledged");
  }

  @Test
  void overrideLetsTheLastMemberContinueUnlessItIsEmpty() throws IOException {
    group.commitValue("acknowledged");
    group.awaitConvergence();
    group.stopNodes("a", "b", "c");
    group.eraseDisk("b");
    group.startNodes("b");
    assertThatThrownBy(() -> group.overrideLoss(/* hasIntactDisks= */ true))
        .hasMessageContaining("the replica on b is empty");
    group.stopNodes("b");

    group.startNodes("c");
    assertThat(group.overrideLoss(/* hasIntactDisks= */ true))
        .singleElement()
        .asString()
        .startsWith("a majority of its voters");

    assertThat(group.awaitConvergence()).contains("acknowledged");
    assertThat(group.getReplica("c").getMembers()).containsExactly("c");
  }

  @Test
  void keepsEveryAcknowledgedEntryAtItsIndexThroughRandomFaults() throws Exception {
    var random = new Random(Long.getLong("tidemark.seed", 1));
    for (String member : MEMBERS) {
      saveOldDisk(member);
    }
    Map<String, Integer> acknowledgedSizes = new ConcurrentHashMap<>();
    var valueCount = new AtomicInteger();
    PeriodicTask.Action proposeEverywhere =
        () -> {
          for (Replica<Integer> replica : group.listReplicas()) {
            String value = "value-" + valueCount.incrementAndGet();
            replica
                .proposeEntry(ByteString.copyFromUtf8(value))
                .thenAccept(size -> acknowledgedSizes.put(value, size));
          }
        };

    try (var _ = PeriodicTask.start("proposer", Duration.ofMillis(5), proposeEverywhere)) {
      for (int round = 0; round < Integer.getInteger("tidemark.rounds", 4); round++) {
        group.isolateNode(MEMBERS.get(random.nextInt(MEMBERS.size())));
        Thread.sleep(random.nextInt(1200));
        String restartedNode = MEMBERS.get(random.nextInt(MEMBERS.size()));
        group.recordDurableIndexes();
        group.stopNodes(restartedNode);
        damageDisk(restartedNode, random.nextBoolean() ? DiskFault.EMPTY : DiskFault.OLD);
        group.healNetwork();
        group.isolateNode(MEMBERS.get(random.nextInt(MEMBERS.size())));
        group.startNodes(restartedNode);
        Thread.sleep(random.nextInt(1600));
        group.healNetwork();
        awaitCondition().until(() -> !group.getReplica(restartedNode).getStatus().isRejoining());
      }
    }

    List<String> values = group.awaitConvergence();
    assertThat(acknowledgedSizes)
        .isNotEmpty()
        .allSatisfy((value, size) -> assertThat(values.get(size - 1)).isEqualTo(value));
  }

  private void saveOldDisk(String node) throws IOException {
    group.stopNodes(node);
    group.copyDisk(node, node + "-old");
    group.startNodes(node);
    group.awaitConvergence();
  }

  private void damageDisk(String node, DiskFault fault) throws IOException {
    switch (fault) {
      case EMPTY -> group.eraseDisk(node);
      case OLD -> group.copyDisk(node + "-old", node);
    }
  }
}
