package io.tidemark.archive.checkpoint;

import static io.tidemark.archive.checkpoint.CheckpointFixtures.INCARNATION;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.OWNER;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.SUCCESSOR;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.applyTransitions;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.createChange;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.createClaim;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.createPublish;
import static io.tidemark.archive.checkpoint.CheckpointState.FAILED;
import static io.tidemark.archive.checkpoint.CheckpointState.PAUSED;
import static io.tidemark.archive.checkpoint.CheckpointState.REMOVED;
import static io.tidemark.archive.checkpoint.CheckpointState.RUNNING;
import static io.tidemark.archive.checkpoint.CheckpointTransitions.decideTransition;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.OffsetRange;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CheckpointTransitionsTest {
  private final Checkpoint published =
      applyTransitions(createClaim(OWNER), createPublish(OWNER, 200));

  @Test
  void claimKeepsThePublicationAndDeposesThePredecessor() {
    Checkpoint claimed =
        applyTransitions(createClaim(OWNER), createPublish(OWNER, 200), createClaim(SUCCESSOR));

    assertThat(claimed.publication()).isEqualTo(published.publication());
    assertRejected(claimed, createClaim(OWNER), RejectionReason.DEPOSED);
    assertRejected(claimed, createPublish(OWNER, 300), RejectionReason.DEPOSED);
    assertRejected(claimed, createChange(OWNER, REMOVED, 1), RejectionReason.DEPOSED);
  }

  @Test
  void confirmedOwnerWithALowerEpochSucceedsAndFencesTheStoredOwner() {
    Owner confirmed = new Owner("rebuilt", 1).succeedOwner(SUCCESSOR);
    Checkpoint claimed = applyTransitions(createClaim(SUCCESSOR), createClaim(confirmed));

    assertThat(claimed.owner()).contains(new Owner("rebuilt", SUCCESSOR.epoch() + 1));
    assertRejected(claimed, createPublish(SUCCESSOR, 300), RejectionReason.DEPOSED);
  }

  @Test
  void rejectsWritesBeforeTheClaim() {
    assertRejected(published, createPublish(SUCCESSOR, 300), RejectionReason.NOT_CLAIMED);
    assertRejected(published, createChange(SUCCESSOR, PAUSED, 1), RejectionReason.NOT_CLAIMED);
  }

  @Test
  void rejectsAnotherClusterOrIncarnation() {
    assertRejected(
        published,
        new Transition.Claim(INCARNATION, SUCCESSOR, "other"),
        RejectionReason.WRONG_CLUSTER);
    assertRejected(
        published,
        new Transition.Publish(
            new IncarnationId("other"), OWNER, new Publication(300, "manifest", Map.of())),
        RejectionReason.WRONG_INCARNATION);
  }

  @Test
  void neverPublishesBelowTheStartOrTheStoredCheckpoint() {
    assertRejected(
        applyTransitions(createClaim(OWNER)),
        createPublish(OWNER, 99),
        RejectionReason.BEFORE_START);
    assertThat(decideTransition(published, createPublish(OWNER, 200)))
        .isEqualTo(new TransitionPlan.AlreadyApplied());
    assertThat(decideTransition(published, createPublish(OWNER, 199)))
        .isEqualTo(new TransitionPlan.AlreadyApplied());
  }

  @Test
  void successorInheritsAndOnlyExtendsStreams() {
    var first = new GroupId(1);
    var second = new GroupId(2);
    Checkpoint checkpoint =
        applyTransitions(
            createClaim(OWNER),
                createPublish(
                    OWNER,
                    200,
                    Map.of(first, new OffsetRange(0, 9), second, new OffsetRange(3, 8))),
            createClaim(SUCCESSOR),
                createPublish(SUCCESSOR, 300, Map.of(second, new OffsetRange(3, 6))));

    assertThat(checkpoint.publication().orElseThrow().streams())
        .isEqualTo(Map.of(first, new OffsetRange(0, 9), second, new OffsetRange(3, 8)));
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSED", "FAILED", "REMOVED"})
  void publishesOnlyWhileRunning(CheckpointState state) {
    assertRejected(
        applyTransitions(createClaim(OWNER), createChange(OWNER, state, 1)),
        createPublish(OWNER, 300),
        RejectionReason.ILLEGAL_STATE);
  }

  @Test
  void failureAllowsOnlyRemovalAndRemovalAllowsNothing() {
    Checkpoint failed = applyTransitions(createClaim(OWNER), createChange(OWNER, FAILED, 1));
    Checkpoint removed =
        applyTransitions(
            createClaim(OWNER), createChange(OWNER, FAILED, 1), createChange(OWNER, REMOVED, 2));

    assertRejected(failed, createChange(OWNER, RUNNING, 3), RejectionReason.ILLEGAL_STATE);
    assertRejected(removed, createChange(OWNER, RUNNING, 3), RejectionReason.ILLEGAL_STATE);
    assertRejected(removed, createClaim(SUCCESSOR), RejectionReason.ILLEGAL_STATE);
  }

  @Test
  void ignoresAnOlderIntent() {
    Checkpoint paused = applyTransitions(createClaim(OWNER), createChange(OWNER, PAUSED, 5));

    assertThat(decideTransition(paused, createChange(OWNER, RUNNING, 4)))
        .isEqualTo(new TransitionPlan.AlreadyApplied());
  }

  @Test
  void appliesRemovalWithAnOlderIntentVersion() {
    Checkpoint removed =
        applyTransitions(
            createClaim(OWNER), createChange(OWNER, RUNNING, 5), createChange(OWNER, REMOVED, 4));

    assertThat(removed.getState()).isEqualTo(REMOVED);
  }

  private static void assertRejected(
      Checkpoint current, Transition transition, RejectionReason expectedReason) {
    assertThat(decideTransition(current, transition))
        .isEqualTo(new TransitionPlan.Reject(expectedReason));
  }
}
