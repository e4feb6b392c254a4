package io.tidemark.replication.rejoin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.proto.MemberState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RejoinGateTest {
  private static final List<String> REPLICAS = List.of("a", "b", "c");
  private static final MemberState EMPTY = createState(0, 0, "abc");

  private final AtomicInteger leaderlessRejoinCount = new AtomicInteger();
  private RejoinGate gate =
      new RejoinGate("a", REPLICAS, RejoinRecords.NONE, leaderlessRejoinCount::incrementAndGet);
  private final List<Long> adoptedTerms = new ArrayList<>();

  /** The unheard member may have been elected with the vote that this replica has forgotten. */
  @Test
  void acceptsNothingFromALeaderUntilEveryOtherMemberHasAnswered() {
    recordPoll(EMPTY, Map.of("b", toLeader(createState(1, 10, "abc"))));

    assertThat(gate.hasPolled()).isFalse();
    assertThat(allowsVote(2, 1, 10)).isFalse();
    assertThat(gate.listAwaitedMembers()).containsExactly("c");
  }

  @Test
  void votesOnlyInALaterTermAndForALogAsNewAsAnyReported() {
    recordPoll(EMPTY, Map.of("b", createState(4, 99, "abc"), "c", createState(5, 20, "abc")));

    assertThat(adoptedTerms).containsExactly(5L);
    assertThat(gate.hasRejoined()).isFalse();
    assertThat(allowsVote(6, 5, 20)).isTrue();
    assertThat(allowsVote(5, 5, 20)).isFalse();
    assertThat(allowsVote(6, 5, 19)).isFalse();
    assertThat(allowsVote(6, 4, 99)).isFalse();
  }

  @Test
  void waitsForAnOverrideWhenAMajorityOfDisksIsErased() {
    recordPoll(EMPTY, Map.of("b", createState(5, 20, "abc"), "c", EMPTY));
    assertThat(gate.hasPolled()).isFalse();
    assertThat(gate.listAwaitedMembers()).containsExactly("c");

    gate.excludeMembers(List.of("c"));
    recordPoll(EMPTY, Map.of("b", createState(5, 20, "abc"), "c", EMPTY));
    assertThat(gate.hasPolled()).isTrue();
  }

  /** Otherwise this replica would elect a lagging member that has not restarted. */
  @Test
  void waitsWhileNoMemberHoldsItsRecordedEntry() {
    MemberState lagging = createState(5, 10, "abc");
    MemberState rolledBack =
        lagging.toBuilder().setHasLostEntries(true).setRecordedIndex(20).build();

    recordPoll(rolledBack, Map.of("c", lagging));
    assertThat(gate.listAwaitedMembers()).containsExactly("b");
    recordPoll(rolledBack, Map.of("b", createState(5, 19, "abc"), "c", lagging));
    assertThat(gate.listAwaitedMembers()).containsExactly("a");
    assertThat(gate.hasPolled()).isFalse();

    recordPoll(rolledBack, Map.of("b", createState(5, 20, "abc"), "c", lagging));
    assertThat(gate.hasPolled()).isTrue();
  }

  @Test
  void keepsRequiringAnEntryWhoseHolderIsErasedDuringTheCatchUp() {
    MemberState lagging = createState(5, 10, "abc");
    recordPoll(EMPTY, Map.of("b", createState(5, 20, "abc"), "c", lagging));
    MemberState catchingUp =
        createState(5, 3, "abc").toBuilder().setHasLostEntries(gate.hasLostEntries(3)).build();

    recordPoll(catchingUp, Map.of("b", EMPTY, "c", lagging));

    assertThat(allowsVote(6, 5, 10)).isFalse();
    assertThat(gate.listAwaitedMembers()).containsExactly("b");
  }

  @Test
  void rejoinsAtThePolledEntryEvenThoughTheGroupHasAdvanced() {
    recordPoll(EMPTY, Map.of("b", createState(5, 20, "abc"), "c", createState(5, 1, "abc")));
    recordPoll(createState(5, 20, "abc"), Map.of("b", createState(5, 90, "abc"), "c", EMPTY));

    assertThat(gate.hasRejoined()).isTrue();
  }

  @Test
  void stopsRequiringAnEntryThatNoMemberHasAnyMore() {
    recordPoll(EMPTY, Map.of("b", createState(5, 20, "abc"), "c", createState(5, 1, "abc")));
    recordPoll(EMPTY, Map.of("c", createState(5, 1, "abc")));
    assertThat(allowsVote(6, 5, 19)).isFalse();

    recordPoll(EMPTY, Map.of("b", createState(5, 19, "abc"), "c", createState(5, 1, "abc")));
    assertThat(allowsVote(6, 5, 19)).isTrue();
  }

  @Test
  void takesTheMembersFromTheNewestLog() {
    recordPoll(createState(1, 5, "abc"), Map.of("b", createState(2, 9, "abd"), "c", EMPTY));

    assertThat(gate.listAwaitedMembers()).containsExactly("d");
  }

  @Test
  void requiresTheLogOfALearnerOnlyForAnEntryThatWasRecorded() {
    MemberState voter = createState(5, 10, "ab");
    MemberState learner = createState(5, 11, "ab");

    recordPoll(voter, Map.of("b", voter, "c", learner.toBuilder().setRecordedIndex(11).build()));
    assertThat(allowsVote(6, 5, 10)).isFalse();

    recordPoll(voter, Map.of("b", voter, "c", learner));
    assertThat(allowsVote(6, 5, 10)).isTrue();
    assertThat(gate.hasRejoined()).isTrue();
  }

  @Test
  void formerMembersWaitForEveryNodeOfARebuiltTable() {
    gate = new RejoinGate("a", List.of("a", "b", "c", "d", "e"), RejoinRecords.NONE, () -> {});
    MemberState outdated = createState(1, 5, "abc");

    recordPoll(outdated, Map.of("b", outdated, "c", outdated));

    assertThat(gate.hasPolled()).isFalse();
    assertThat(gate.listAwaitedMembers()).containsExactly("d", "e");
  }

  @Test
  void bootstrapsWhenEveryMemberIsEmpty() {
    recordPoll(EMPTY, Map.of("b", EMPTY, "c", EMPTY));

    assertThat(gate.hasRejoined()).isTrue();
    assertThat(allowsVote(1, 0, 0)).isTrue();
  }

  @Test
  void futureMemberNeedsOnlyALeaderThatAMajorityConfirms() {
    MemberState follower = createState(3, 50, "bcd");
    recordPoll(EMPTY, Map.of("b", follower, "c", follower));
    recordPoll(EMPTY, Map.of("b", toLeader(follower)));
    recordPoll(EMPTY, Map.of("b", toLeader(follower), "c", createState(4, 51, "bcd")));
    assertThat(gate.hasPolled()).isFalse();

    recordPoll(EMPTY, Map.of("b", toLeader(follower), "c", follower));
    assertThat(gate.hasPolled()).isTrue();
  }

  @Test
  void announcesALeaderlessRejoinOnlyWhenItLowersTheRequiredLog() {
    MemberState current = createState(5, 20, "abc");
    MemberState old = createState(5, 10, "abc");
    recordPoll(EMPTY, Map.of("b", toLeader(current), "c", old));
    recordPoll(EMPTY, Map.of("b", current, "c", old));
    assertThat(leaderlessRejoinCount).hasValue(0);

    recordPoll(EMPTY, Map.of("b", old, "c", old));
    recordPoll(EMPTY, Map.of("b", old, "c", old));
    assertThat(leaderlessRejoinCount).hasValue(1);
  }

  @Test
  void onlyANewGroupElectsWithoutAnnouncingTheRejoin() {
    gate =
        new RejoinGate(
            "a",
            REPLICAS,
            RejoinRecords.NONE,
            () -> {
              throw new UnavailableException("ZooKeeper is down");
            });
    MemberState restarted = createState(5, 10, "abc");

    assertThatThrownBy(() -> recordPoll(restarted, Map.of("b", restarted, "c", restarted)))
        .isInstanceOf(UnavailableException.class);
    assertThat(gate.hasPolled()).isFalse();

    recordPoll(EMPTY, Map.of("b", EMPTY, "c", EMPTY));
    assertThat(gate.hasRejoined()).isTrue();
  }

  @Test
  void shutdownRecordAdmitsOnlyLaterTermsAndLogsAsNew() {
    startWithRecord(createState(5, 10, "abc"));

    recordPoll(EMPTY, Map.of("b", createState(4, 8, "abc")));

    assertThat(adoptedTerms).containsExactly(5L);
    assertThat(allowsVote(5, 5, 10)).isFalse();
    assertThat(allowsVote(6, 5, 9)).isFalse();
    assertThat(allowsVote(6, 5, 10)).isTrue();
    assertThat(gate.listAwaitedMembers()).containsExactly("c");
    assertThat(leaderlessRejoinCount).hasValue(1);
  }

  /** An old disk can hold an entry that a later leader overwrote. */
  @Test
  void logOfTheRecordedLengthButAnEarlierTermHasNotRejoined() {
    startWithRecord(createState(5, 10, "abc"));
    MemberState overwritten = createState(4, 10, "abc").toBuilder().setTerm(5).build();

    recordPoll(overwritten, Map.of("b", overwritten));

    assertThat(gate.hasRejoined()).isFalse();
    assertThat(allowsVote(6, 4, 10)).isFalse();
  }

  @Test
  void closedGateAdmitsNoVote() {
    recordPoll(EMPTY, Map.of("b", EMPTY, "c", EMPTY));

    gate.closeGate();

    assertThat(allowsVote(1, 0, 0)).isFalse();
  }

  private void startWithRecord(MemberState shutdownState) {
    var records = new RejoinRecords(0, shutdownState, _ -> Optional.empty());
    gate = new RejoinGate("a", REPLICAS, records, leaderlessRejoinCount::incrementAndGet);
  }

  private void recordPoll(MemberState localState, Map<String, MemberState> answers) {
    gate.recordPoll(localState, answers, Map.of(), adoptedTerms::add);
  }

  private boolean allowsVote(long term, long lastLogTerm, long lastLogIndex) {
    return gate.allowsVote(
        RequestVoteRequest.newBuilder()
            .setTerm(term)
            .setLastLogTerm(lastLogTerm)
            .setLastLogIndex(lastLogIndex)
            .buildPartial());
  }

  /** {@code members} has one letter per node. */
  private static MemberState createState(long term, long lastLogIndex, String members) {
    return MemberState.newBuilder()
        .setTerm(term)
        .setLastLogTerm(term)
        .setLastLogIndex(lastLogIndex)
        .addAllMembers(List.of(members.split("")))
        .setHasPolled(true)
        .build();
  }

  private static MemberState toLeader(MemberState state) {
    return state.toBuilder().setIsLeader(true).build();
  }
}
