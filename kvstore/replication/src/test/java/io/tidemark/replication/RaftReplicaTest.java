package io.tidemark.replication;

import static io.tidemark.replication.TestRaftGroup.GROUP;
import static io.tidemark.replication.TestRaftGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.proto.RaftMethod;
import io.tidemark.replication.rejoin.RejoinRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftReplicaTest extends RaftGroupTestBase {
  @Test
  void appliesPipelinedProposalsInOrderOnEveryMember() {
    List<String> values = IntStream.range(0, 500).mapToObj(index -> "value-" + index).toList();

    List<CompletableFuture<Integer>> results =
        values.stream().map(value -> group.proposeValue("a", value)).toList();

    assertThat(results.stream().map(CompletableFuture::join)).isSorted().doesNotHaveDuplicates();
    assertThat(group.awaitConvergence()).containsSequence(values);
  }

  @Test
  void replicatesLargeEntriesAndRefusesOversizedOnes() {
    String largeValue = "x".repeat(8 << 20);
    group.commitValue(largeValue);

    assertThatThrownBy(group.proposeValue("a", "x".repeat(Replica.MAX_ENTRY_BYTES + 1))::join)
        .hasCauseInstanceOf(InvalidInputException.class);
    assertThat(group.awaitConvergence().contains(largeValue)).isTrue();
  }

  @Test
  void heartbeatsOvertakeALargeEntry() {
    group.blockRequestsLargerThan(1 << 20);
    CompletableFuture<Integer> proposal = group.proposeValue("a", "x".repeat(4 << 20));
    awaitCondition().until(() -> group.getBlockedStreamCount() == 2);

    group.getReplica("a").awaitReadBarrier().join();

    assertThat(proposal).isNotDone();
  }

  @Test
  void transfersLeadershipAndRedirectsToTheNewLeader() {
    group.getReplica("a").awaitReadBarrier().join();

    group.getReplica("a").transferLeadership("b").join();

    assertThat(group.getReplica("a").isLeader()).isFalse();
    assertThatThrownBy(group.proposeValue("a", "refused")::join)
        .cause()
        .isInstanceOfSatisfying(
            NotLeaderException.class, error -> assertThat(error.findLeader()).contains("b"));
    assertThat(group.awaitConvergence()).doesNotContain("refused");
  }

  @Test
  void forcedElectionEndsTheTermOfALeaderThatCannotApply() {
    Replica<Integer> leader = group.getReplica("a");
    // The apply thread needs this monitor.
    synchronized (group.getState("a")) {
      var _ = group.proposeValue("a", "stalled");
      awaitCondition().until(() -> group.getState("b").getValues().contains("stalled"));
      awaitCondition().until(() -> leader.listSuccessors().contains("b"));

      leader.forceElection("b").join();

      assertThat(leader.isLeader()).isFalse();
      assertThat(leader.findLeader()).isEmpty();
      group.commitValue("served");
    }
    assertThat(group.awaitConvergence()).containsSubsequence("stalled", "served");
  }

  @Test
  void trialElectionNeedsAMajorityOfVoters() {
    Replica<Integer> candidate = group.getReplica("b");
    group.stopNodes("c");
    awaitCondition().until(() -> candidate.runTrialElection().join());

    group.stopNodes("a");
    assertThat(candidate.runTrialElection().join()).isFalse();

    // It answers, but may not vote before it has heard from a.
    group.startNodes("c");
    assertThat(candidate.runTrialElection().join()).isFalse();
  }

  @Test
  void followerThatIsBehindItsLeaderIsNoSuccessor() {
    synchronized (group.getState("c")) {
      group.commitValue("value");
      awaitCondition().until(() -> group.getReplica("a").listSuccessors().equals(List.of("b")));
    }
    assertThat(group.getReplica("b").listSuccessors()).isEmpty();
  }

  @Test
  void formerLeaderCampaignsOnlyAfterTheOthersHaveHadTimeTo() {
    group.stopNodes("c");
    var timeSinceIsolation = Stopwatch.createStarted();
    group.isolateNode("a");
    // This entry makes a the only member that can win.
    assertThatThrownBy(group.proposeValue("a", "uncommitted")::join)
        .hasCauseInstanceOf(UnavailableException.class);
    awaitCondition().until(() -> !group.getReplica("a").isLeader());
    group.healNetwork();

    assertThat(group.awaitLeader()).isEqualTo("a");
    assertThat(timeSinceIsolation.elapsed())
        .isGreaterThan(TestRaftGroup.ELECTION_TIMEOUT.multipliedBy(3));
  }

  @Test
  void keepsLeadingWhenTheTransferTargetIsDownOrUnknown() {
    Replica<Integer> leader = group.getReplica("a");
    group.stopNodes("c");
    awaitCondition().until(() -> leader.listCaughtUpMembers().equals(List.of("a", "b")));
    List<String> events = List.copyOf(group.getState("a").getEvents());

    assertThatThrownBy(leader.transferLeadership("c")::join).hasMessageContaining("unreachable");
    assertThatThrownBy(leader.transferLeadership("z")::join)
        .hasCauseInstanceOf(InvalidInputException.class);
    assertThat(group.getState("a").getEvents()).isEqualTo(events);

    group.getHost("a").transferAllLeaderships(TestRaftGroup.ELECTION_TIMEOUT.multipliedBy(10));
    assertThat(leader.findLeader()).isEqualTo(Optional.of("b"));
  }

  @Test
  void isolatedLeaderServesNoReadAndReportsAnUnknownOutcome() {
    group.isolateNode("a");
    CompletableFuture<Integer> proposal = group.proposeValue("a", "uncommitted");
    CompletableFuture<Void> barrier = group.getReplica("a").awaitReadBarrier();

    assertThatThrownBy(proposal::join).hasCauseExactlyInstanceOf(UnavailableException.class);
    assertThatThrownBy(barrier::join).hasCauseInstanceOf(NotLeaderException.class);
    group.commitValue("committed");
    group.healNetwork();
    assertThat(group.awaitConvergence()).contains("committed").doesNotContain("uncommitted");
  }

  @Test
  void truncatesTheLogAndRetriesALostSnapshotForALaggingFollower() {
    group.stopNodes("c");
    Path logDirectory = group.getDisk("a").resolve("group-7/log");
    awaitCondition()
        .until(
            () -> {
              group.commitValue("x".repeat(20_000));
              return MoreFiles.listFiles(logDirectory).stream()
                  .noneMatch(path -> path.endsWith("00000000000000000001.log"));
            });

    group.dropNextRequest(RaftMethod.RAFT_METHOD_INSTALL_SNAPSHOT);
    group.startNodes("c");

    group.awaitConvergence();
    assertThat(group.getState("c").getEvents()).contains("loaded");
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              group.getReplica("c").saveSnapshot().join();
              assertThat(MoreFiles.listFiles(group.getDisk("c").resolve("group-7/snapshots")))
                  .hasSize(1);
            });
  }

  @Test
  void replacesALostMember() {
    group.commitValue("before");
    group.stopNodes("c");
    group.startNode("d", List.of("a", "b", "c", "d"));

    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(
            () ->
                group.getReplica(group.awaitLeader()).changeMembers(List.of("a", "b", "d")).get());
    group.awaitConvergence();
    group.stopNodes("a");

    assertThat(group.awaitConvergence()).contains("before");
    assertThat(group.getReplica("d").getMembers()).containsExactly("a", "b", "d");
  }

  @Test
  void reportsAStateMachineFailure() {
    assertThatThrownBy(group.proposeValue("a", ListStateMachine.FAILING_VALUE)::join)
        .hasMessageContaining("injected failure");

    assertThat(group.getState("a").getEvents()).endsWith("failed");
    assertThat(group.getReplica("a").isLeader()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft_meta", "values.txt"})
  void failsToStartFromADamagedFileAndRecoversOnceDeleted(String fileName) throws IOException {
    ReplicaHost host = group.getHost("c");
    group.getReplica("c").saveSnapshot().join();
    group.getReplica("c").close();
    try (Stream<Path> paths = Files.walk(group.getDisk("c"))) {
      Files.write(
          paths.filter(path -> path.endsWith(fileName)).findFirst().orElseThrow(), new byte[] {-1});
    }
    var state = new ListStateMachine();

    assertThatThrownBy(
            () -> host.startReplica(GROUP, TestRaftGroup.MEMBERS, RejoinRecords.NONE, state, state))
        .hasMessageContainingAll("group-7", "unreadable");

    host.deleteReplica(GROUP);
    host.startReplica(GROUP, TestRaftGroup.MEMBERS, RejoinRecords.NONE, state, state);
    awaitCondition().until(() -> state.getValues().equals(group.getState("a").getValues()));
  }

  @Test
  void deletesOnlyAClosedReplica() {
    ReplicaHost host = group.getHost("a");
    assertThatThrownBy(() -> host.deleteReplica(GROUP)).hasMessage("group 7 is still running");

    group.getReplica("a").close();
    assertThatThrownBy(group.proposeValue("a", "late")::join)
        .hasCauseInstanceOf(NotLeaderException.class);
    assertThat(host.listStoredGroups()).containsExactly(GROUP);
    host.deleteReplica(GROUP);

    assertThat(group.getDisk("a")).isEmptyDirectory();
  }
}
