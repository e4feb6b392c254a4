package io.tidemark.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.metadata.server.PeerMessages.PollRequest;
import io.tidemark.metadata.server.PeerMessages.PollResponse;
import io.tidemark.metadata.server.PeerMessages.StoreRecord;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class VoteRuleTest {
  private static final VoterState DISK = new VoterState(2, new LogPosition(2, 10));
  private static final UUID VERSION = new UUID(0, 0);
  private static final PollResponse NEWER_LOG =
      new PollResponse(new VoterState(3, new LogPosition(3, 20)), null, VERSION);
  private static final PollResponse HIGHER_EPOCH =
      new PollResponse(new VoterState(7, new LogPosition(1, 5)), null, VERSION);
  private static final PollResponse FOLLOWER = new PollResponse(null, null, VERSION);
  private static final PollResponse HOLDER = new PollResponse(null, DISK, VERSION);

  @Test
  void floorHasTheNewestLogAndTheHighestEpoch() {
    assertThat(new VoteRule(3).findFloor(DISK, List.of(NEWER_LOG, HIGHER_EPOCH)))
        .contains(new VoterState(7, new LogPosition(3, 20)));
  }

  @Test
  void peerThatFollowsALeaderDoesNotCount() {
    assertThat(new VoteRule(5).findFloor(DISK, List.of(NEWER_LOG, HIGHER_EPOCH, FOLLOWER)))
        .isEmpty();
  }

  /** Expected to fail: three answers need not include the only other server with the epoch. */
  @Test
  void knownIssueFloorOfFiveServersMissesTheEpochOfAnUnreachableCandidate() {
    // Before its disk went back to DISK, this server accepted this epoch from the fifth server.
    long lostEpoch = DISK.acceptedEpoch() + 1;
    var answer = new PollResponse(DISK, null, VERSION);

    long floorEpoch =
        new VoteRule(5)
            .findFloor(DISK, List.of(answer, answer, answer))
            .map(VoterState::acceptedEpoch)
            .orElse(lostEpoch);

    assertThatThrownBy(() -> assertThat(floorEpoch).isEqualTo(lostEpoch))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: " + DISK.acceptedEpoch());
  }

  @Test
  void fiveServersNeedBothCopiesOfAMatchingRecord() {
    var rule = new VoteRule(5);

    assertThat(rule.findFloor(DISK, List.of(HOLDER, FOLLOWER))).isEmpty();
    assertThat(rule.findFloor(DISK, List.of(HOLDER, HOLDER))).contains(DISK);
    assertThat(rule.findFloor(new VoterState(2, new LogPosition(2, 9)), List.of(HOLDER, HOLDER)))
        .isEmpty();
  }

  @Test
  void recordThatArrivesAfterTheNextStartIsRefused() {
    var records = new ShutdownRecords();
    UUID version = records.answerPoll(new PollRequest(1, new UUID(0, 1)), null).version();
    var _ = records.answerPoll(new PollRequest(1, new UUID(0, 2)), null);

    assertThat(records.storeRecord(new StoreRecord(1, version, DISK))).isFalse();
  }

  @Test
  void recordIsRepeatedOnlyToTheRunThatConsumedIt() {
    var records = new ShutdownRecords();
    UUID version = records.answerPoll(new PollRequest(1, new UUID(0, 1)), null).version();
    assertThat(records.storeRecord(new StoreRecord(1, version, DISK))).isTrue();
    var poll = new PollRequest(1, new UUID(0, 2));

    assertThat(records.answerPoll(poll, null).shutdownRecord()).isEqualTo(DISK);
    assertThat(records.answerPoll(poll, null).shutdownRecord()).isEqualTo(DISK);
    assertThat(records.answerPoll(new PollRequest(1, new UUID(0, 3)), null).shutdownRecord())
        .isNull();
  }
}
