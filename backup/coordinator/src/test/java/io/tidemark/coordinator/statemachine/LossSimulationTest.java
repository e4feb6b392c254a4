package io.tidemark.coordinator.statemachine;

import static io.tidemark.coordinator.Fixtures.INCARNATION;
import static io.tidemark.coordinator.Fixtures.SPEC;
import static io.tidemark.coordinator.Fixtures.START_TS;
import static io.tidemark.coordinator.statemachine.SimulatedLossyStore.GROUP_COUNT;
import static io.tidemark.coordinator.statemachine.SimulatedLossyStore.OUTSIDE_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.SegmentReference;
import io.tidemark.api.store.RejoinVersion;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.TransitionPlan;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.coverage.RunUploads;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the production owner against a store that loses an unreported entry, with seeded random
 * orders of the transaction's steps, a region move, reports, feedback and owner changes.
 */
class LossSimulationTest {
  private static final int SEED_COUNT = 1500;
  private static final int STEP_COUNT = 60;
  private static final int FINAL_ROUND_COUNT = 6;
  private static final String CLUSTER_ID = "cluster";

  /** Where the leaderless rejoin remains on record. */
  enum Announcement {
    BOTH,

    /** ZooKeeper loses the marker, which also ends the owner's term. */
    REPORTS,

    /** The rejoin precedes protocol version 4. */
    MARKER
  }

  @ParameterizedTest(name = "primaryKey={0}, losingKey={1}, announcement={2}")
  @CsvSource({
    "1, 0, BOTH",
    "0, 0, BOTH",
    "2, 0, BOTH",
    "2, 2, BOTH",
    "1, 0, REPORTS",
    "0, 0, REPORTS",
    "1, 0, MARKER",
    "0, 0, MARKER",
    "2, 0, MARKER",
    "2, 2, MARKER"
  })
  void publishesNoHalfTransactionAndNeverStalls(
      int primaryKey, int losingKey, Announcement announcement) {
    int failureCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var run = new Run(seed, primaryKey, losingKey, announcement);
      run.executeSteps();
      failureCount += run.isFailed ? 1 : 0;
    }

    assertThat(failureCount).as("runs that detected a loss").isBetween(1, SEED_COUNT - 1);
  }

  private static final class Run {
    private final int seed;
    private final int losingKey;
    private final Announcement announcement;
    private final Random random;
    private final SimulatedLossyStore store;
    private final TaskRecord task;
    private final long[] listingTimestamps = new long[GROUP_COUNT];
    private final List<TaskEffect> pendingEffects = new ArrayList<>();
    private Checkpoint stored =
        Checkpoint.createInitial(
            new TaskDescriptor(
                SPEC.name(), INCARNATION, CLUSTER_ID, START_TS, Optional.empty(), false));
    private TaskStateMachine machine;
    private Optional<RejoinVersion> marker = Optional.empty();
    private long ownerEpoch;
    private long sequence;
    private long nowNanos;
    private boolean isFailed;

    Run(int seed, int primaryKey, int losingKey, Announcement announcement) {
      this.seed = seed;
      this.losingKey = losingKey;
      this.announcement = announcement;
      random = new Random(seed);
      store = new SimulatedLossyStore(primaryKey);
      KeyRanges ranges =
          primaryKey == OUTSIDE_GROUP ? SimulatedLossyStore.INSIDE_RANGES : KeyRanges.ALL;
      var spec =
          new TaskSpec(
              SPEC.name(), INCARNATION, "file:///backups", START_TS, ranges, SPEC.flushInterval());
      task = RegistryState.EMPTY.registerTask(spec).tasks().getFirst();
      Arrays.fill(listingTimestamps, Long.MAX_VALUE);
      replaceOwner();
    }

    void executeSteps() {
      runFairRound();
      runFairRound();
      assertThat(listingTimestamps).as("healthy requests").doesNotContain(Long.MAX_VALUE);
      store.prewriteKeys();
      // Each run favors other steps, so that some groups stay silent or uninformed for long.
      int[] steps = random.ints(12, 0, 14).toArray();
      for (int count = 0; count < STEP_COUNT && !isFailed; count++) {
        executeStep(
            random.nextBoolean() ? steps[random.nextInt(steps.length)] : random.nextInt(14));
      }
      store.commitPrimary();
      store.resolveSecondary(0);
      store.resolveSecondary(1);
      for (int round = 0; round < FINAL_ROUND_COUNT && !isFailed; round++) {
        runFairRound();
      }
      assertThat(isFailed ? store.hasLoss() : stored.getBaselineTs() >= store.getCommitTs())
          .as("seed %d fails only after a loss, and otherwise passes the commit", seed)
          .isTrue();
    }

    private void executeStep(int step) {
      switch (step) {
        case 0, 1, 2, 3 -> reportGroup(step);
        case 4 -> store.commitPrimary();
        case 5 -> store.resolveSecondary(random.nextInt(2));
        case 6 -> store.moveRegion();
        case 7, 8 -> loseEntry();
        case 9 -> {
          if (random.nextInt(4) == 0) {
            replaceOwner();
          }
        }
        default -> completeEffects(/* feedbackProbability= */ 0.3);
      }
    }

    private void runFairRound() {
      nowNanos += Duration.ofSeconds(2).toNanos();
      for (int group = 0; group < GROUP_COUNT; group++) {
        reportGroup(group);
      }
      while (!pendingEffects.isEmpty()) {
        completeEffects(/* feedbackProbability= */ 1);
      }
    }

    private void loseEntry() {
      if (store.tryLoseEntry(losingKey, announcement != Announcement.MARKER)) {
        if (announcement == Announcement.REPORTS) {
          replaceOwner();
        } else {
          marker = Optional.of(new RejoinVersion(1, Timestamps.toInstant(store.issueTimestamp())));
        }
      }
    }

    private void replaceOwner() {
      pendingEffects.clear();
      machine =
          new TaskStateMachine(task, new Owner("owner", ++ownerEpoch), CLUSTER_ID, false, nowNanos);
      handleEvent(new TaskEvent.TaskUpdated(task, Set.of("0", "1", "2", "3")));
    }

    private void reportGroup(int group) {
      Watermark watermark =
          store
              .closeTimestamp(group, task.spec().ranges())
              .dropDependenciesUpTo(stored.getBaselineTs())
              .omitDependenciesAfter(listingTimestamps[group]);
      String node = Integer.toString(group);
      var report =
          new FlushReport(INCARNATION, node, 1, ++sequence, List.of(new StreamFlush(0, watermark)));
      var segment = SegmentReference.newBuilder().setSequence(sequence).setObjectName("log/0");
      segment.addIntervalsBuilder().setGroup(group + 1).setLastOffset(watermark.offset());
      FlushReport decoded = ReportCodec.decodeReport(ReportCodec.encodeReport(report, null), null);
      handleEvent(
          new TaskEvent.UploadsReported(
              new RunUploads(node, 1, List.of(segment.build()), Optional.of(decoded))));
    }

    private void handleEvent(TaskEvent event) {
      pendingEffects.addAll(machine.handleEvents(List.of(event), nowNanos));
    }

    private void completeEffects(double feedbackProbability) {
      List<TaskEffect> effects = List.copyOf(pendingEffects);
      pendingEffects.clear();
      for (TaskEffect effect : effects) {
        switch (effect) {
          case TaskEffect.WriteCheckpoint write -> writeCheckpoint(write);
          case TaskEffect.FindObject find ->
              handleEvent(new TaskEvent.ObjectChecked(find.objectName(), true));
          case TaskEffect.RecoverLineages recovery -> recoverLineages(recovery);
          case TaskEffect.StartSnapshot _ ->
              handleEvent(new TaskEvent.SnapshotCompleted("snapshot/manifest"));
          case TaskEffect.SendFeedback send when random.nextDouble() < feedbackProbability ->
              listingTimestamps[Integer.parseInt(send.node())] =
                  send.feedback().getDependencyListingTs();
          case TaskEffect.FailTask _ -> isFailed = true;
          default -> {}
        }
      }
    }

    private void recoverLineages(TaskEffect.RecoverLineages recovery) {
      boolean isRequired =
          recovery.followsRejoin() || RejoinBarrier.isRequired(marker, recovery.baselineTs());
      var barrier =
          new RejoinBarrier(
              marker, isRequired ? OptionalLong.of(store.issueTimestamp()) : OptionalLong.empty());
      handleEvent(new TaskEvent.LineagesRecovered(barrier, List.of()));
    }

    private void writeCheckpoint(TaskEffect.WriteCheckpoint write) {
      if (write.barrier().filter(barrier -> !barrier.markerVersion().equals(marker)).isPresent()) {
        handleEvent(new TaskEvent.BarrierOutdated());
        return;
      }
      if (CheckpointTransitions.decideTransition(stored, write.transition())
          instanceof TransitionPlan.Write plan) {
        stored = plan.next();
      }
      assertThat(store.hasHalfTransactionAt(stored.getBaselineTs()))
          .as("seed %d has published half of the transaction", seed)
          .isFalse();
      handleEvent(new TaskEvent.WriteCompleted(stored));
    }
  }
}
