package io.tidemark.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.metadata.server.PeerMessages.PollRequest;
import io.tidemark.metadata.server.PeerMessages.PollResponse;
import io.tidemark.metadata.server.PeerMessages.StoreRecord;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class VoteRuleTest {
  private static final Duration LATE = VoteRule.EPOCH_TIMEOUT.plusMillis(1);
  private static final VoterState DISK = new VoterState(2, new LogPosition(2, 10));
  private static final UUID VERSION = new UUID(0, 0);
  private static final PollResponse NEWER_LOG =
      new PollResponse(new VoterState(3, new LogPosition(3, 20)), null, VERSION);
  private static final PollResponse HIGHER_EPOCH =
      new PollResponse(new VoterState(7, new LogPosition(1, 5)), null, VERSION);
  private static final PollResponse FOLLOWER = new PollResponse(null, null, VERSION);
  private static final PollResponse HOLDER = new PollResponse(null, DISK, VERSION);

  @Test
  void requiredStateHasTheNewestLogAndTheHighestEpoch() {
    assertThat(new VoteRule(3).findRequiredState(DISK, List.of(NEWER_LOG, HIGHER_EPOCH), LATE))
        .contains(new VoterState(7, new LogPosition(3, 20)));
  }

  @Test
  void peerThatFollowsALeaderDoesNotCount() {
    assertThat(
            new VoteRule(5)
                .findRequiredState(DISK, List.of(NEWER_LOG, HIGHER_EPOCH, FOLLOWER), LATE))
        .isEmpty();
  }

  @Test
  void fiveServersNeedEveryPeerWhileACandidateMayCountALostAcknowledgement() {
    var rule = new VoteRule(5);
    var answer = new PollResponse(DISK, null, VERSION);
    List<PollResponse> threeAnswers = List.of(answer, answer, answer);

    assertThat(rule.findRequiredState(DISK, threeAnswers, VoteRule.EPOCH_TIMEOUT)).isEmpty();
    assertThat(rule.findRequiredState(DISK, threeAnswers, LATE)).contains(DISK);
    assertThat(rule.findRequiredState(DISK, List.of(answer, answer, answer, answer), Duration.ZERO))
        .contains(DISK);
    assertThat(rule.findRequiredState(DISK, List.of(HOLDER, HOLDER), Duration.ZERO)).contains(DISK);
    assertThat(new VoteRule(3).findRequiredState(DISK, List.of(answer, answer), Duration.ZERO))
        .contains(DISK);
  }

  @Test
  void fiveServersNeedBothCopiesOfAMatchingRecord() {
    var rule = new VoteRule(5);

    assertThat(rule.findRequiredState(DISK, List.of(HOLDER, FOLLOWER), LATE)).isEmpty();
    assertThat(rule.findRequiredState(DISK, List.of(HOLDER, HOLDER), LATE)).contains(DISK);
    assertThat(
            rule.findRequiredState(
                new VoterState(2, new LogPosition(2, 9)), List.of(HOLDER, HOLDER), LATE))
        .isEmpty();
  }

  @Test
  void recordThatArrivesAfterTheNextStartIsRefused() {
    var records = new PeerShutdownRecords();
    UUID version = records.answerPoll(new PollRequest(1, new UUID(0, 1)), null).version();
    var _ = records.answerPoll(new PollRequest(1, new UUID(0, 2)), null);

    assertThat(records.storeRecord(new StoreRecord(1, version, DISK))).isFalse();
  }

  @Test
  void recordIsRepeatedOnlyToTheRunThatConsumedIt() {
    var records = new PeerShutdownRecords();
    UUID version = records.answerPoll(new PollRequest(1, new UUID(0, 1)), null).version();
    assertThat(records.storeRecord(new StoreRecord(1, version, DISK))).isTrue();
    var poll = new PollRequest(1, new UUID(0, 2));

    assertThat(records.answerPoll(poll, null).shutdownRecord()).isEqualTo(DISK);
    assertThat(records.answerPoll(poll, null).shutdownRecord()).isEqualTo(DISK);
    assertThat(records.answerPoll(new PollRequest(1, new UUID(0, 3)), null).shutdownRecord())
        .isNull();
  }
}
