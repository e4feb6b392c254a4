package io.tidemark.coordinator.statemachine;

import static io.tidemark.coordinator.Fixtures.INCARNATION;
import static io.tidemark.coordinator.Fixtures.SPEC;
import static io.tidemark.coordinator.Fixtures.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.SegmentReference;
import io.tidemark.api.proto.StreamOffsetsMessage;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.checkpoint.TransitionPlan;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.coordinator.statemachine.TaskEffect.FindObject;
import io.tidemark.coordinator.statemachine.TaskEffect.RecoverLineages;
import io.tidemark.coordinator.statemachine.TaskEffect.SendFeedback;
import io.tidemark.coordinator.statemachine.TaskEffect.WriteCheckpoint;
import io.tidemark.coordinator.statemachine.TaskEvent.LineagesRecovered;
import io.tidemark.coordinator.statemachine.TaskEvent.ObjectChecked;
import io.tidemark.coordinator.statemachine.TaskEvent.TaskUpdated;
import io.tidemark.coordinator.statemachine.TaskEvent.UploadsReported;
import io.tidemark.coverage.Blocker;
import io.tidemark.coverage.RunUploads;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TaskStateMachineTest {
  private static final Owner OWNER = new Owner("coordinator-1", 5);
  private static final String CLUSTER_ID = "cluster";
  private static final String NODE = "node-1";
  private static final String MANIFEST = "snapshot/manifest";
  private static final long RUN_ID = 7;
  private static final GroupId GROUP = new GroupId(1);
  private static final long FLUSH_TS = Timestamps.plus(START_TS, Duration.ofSeconds(1));
  private static final RejoinBarrier NO_BARRIER =
      new RejoinBarrier(Optional.empty(), OptionalLong.empty());
  private static final Lineage.LeaderEpoch FIRST_EPOCH = new Lineage.LeaderEpoch(1, 1);

  private RegistryState registry = RegistryState.EMPTY.registerTask(SPEC);
  private Checkpoint stored =
      Checkpoint.createInitial(
          new TaskDescriptor(
              SPEC.name(), INCARNATION, CLUSTER_ID, START_TS, Optional.empty(), false));
  private long nowNanos;
  private long retentionTs;
  private long flushTs = FLUSH_TS;
  private TaskStateMachine machine = createMachine(/* isSuspended= */ false);

  @Test
  void claimsFirstAndRetriesAfterADelay() {
    var claim =
        new WriteCheckpoint(
            new Transition.Claim(INCARNATION, OWNER, CLUSTER_ID, OptionalLong.of(START_TS)),
            Optional.empty());
    assertThat(handleEvents()).containsExactly(claim);
    assertThat(handleEvents()).as("while the claim is pending").isEmpty();

    assertThat(handleEvents(new TaskEvent.WriteFailed("503"))).isEmpty();
    assertThat(machine.findStorageError(nowNanos)).hasValue("503");
    assertThat(advanceTime(Duration.ofSeconds(2))).containsExactly(claim);
    assertThat(machine.isStorageStalled(nowNanos)).isTrue();
  }

  @Test
  void announcesIdlenessAfterAQuietPeriodAndItsEndAtOnce() {
    registry =
        RegistryState.EMPTY.registerTask(
            new TaskSpec(
                SPEC.name(),
                INCARNATION,
                SPEC.storageUrl(),
                START_TS,
                SPEC.ranges(),
                SPEC.flushInterval(),
                null,
                null,
                Duration.ofSeconds(2)));
    machine = createMachine(/* isSuspended= */ false);
    startRunning(NO_BARRIER);
    var _ = updateTask();
    var _ = reportSegments(createSegment(0, 0, 4));
    var _ = completeWrite(findObject("log/0"));
    assertThat(listIdleFlags(advanceTime(Duration.ofSeconds(1)))).containsExactly(false);

    flushTs = Timestamps.plus(flushTs, Duration.ofSeconds(2));
    var _ = reportSegments(createSegment(0, 0, 4), createSegment(1, 4, 4));
    var _ = completeWrite(findObject("log/1"));
    assertThat(listIdleFlags(advanceTime(Duration.ofSeconds(1)))).containsExactly(true);

    flushTs++;
    assertThat(
            listIdleFlags(
                reportSegments(
                    createSegment(0, 0, 4), createSegment(1, 4, 4), createSegment(2, 4, 5))))
        .containsExactly(false);
  }

  @Test
  void claimsAboveAHigherStoredEpochButResignsIfDeposedLater() {
    var _ = handleEvents();
    var _ = handleEvents(new TaskEvent.HigherEpochFound(new Owner("coordinator-2", 90)));
    var _ = completeWrite(completeWrite(advanceTime(Duration.ofSeconds(1))));
    assertThat(stored.owner()).hasValue(new Owner(OWNER.name(), 91));

    var _ = setIntent(TaskIntent.PAUSE);
    assertThat(handleEvents(new TaskEvent.HigherEpochFound(new Owner("coordinator-2", 92))))
        .containsExactly(new TaskEffect.Resign());
  }

  @Test
  void waitsForTheWriteLimitOfStorageAndThenPublishesTheNewestMinimum() {
    startRunning(NO_BARRIER);
    var _ = handleEvents(new TaskEvent.WritesLimited(Duration.ofMillis(900)));
    var _ = reportSegments(createSegment(0, 0, 4));
    assertThat(findObject("log/0")).isEmpty();

    flushTs = Timestamps.plus(flushTs, Duration.ofMillis(800));
    var _ = reportSegments(createSegment(0, 0, 4), createSegment(1, 4, 9));
    assertThat(findObject("log/1")).isEmpty();
    assertThat(advanceTime(Duration.ofMillis(899))).isEmpty();

    var _ = completeWrite(advanceTime(Duration.ofMillis(1)));
    assertThat(stored.findCheckpointTs()).hasValue(flushTs);
  }

  @Test
  void publishesNoTimeBeforeTheLastPageOfTheSnapshot() {
    var _ = claimCheckpoint();
    var _ =
        handleEvents(
            new LineagesRecovered(NO_BARRIER, List.of()),
            new TaskEvent.SnapshotCompleted(MANIFEST + "-from-" + (FLUSH_TS + 1)));
    var _ = reportSegments(createSegment(0, 0, 4));

    assertThat(findObject("log/0"))
        .noneMatch(
            effect ->
                effect instanceof WriteCheckpoint write
                    && write.transition() instanceof Transition.Publish);

    flushTs = FLUSH_TS + 1;
    var _ = reportSegments(createSegment(0, 0, 4), createSegment(1, 4, 9));
    var _ = completeWrite(findObject("log/1"));
    assertThat(stored.findCheckpointTs()).hasValue(FLUSH_TS + 1);
  }

  @Test
  void publishesOnlyAfterFindingEverySegmentOfAReport() {
    startRunning(NO_BARRIER);

    assertThat(reportSegments(createSegment(0, 0, 4), createSegment(1, 4, 9)))
        .containsExactly(new FindObject("log/0"), new FindObject("log/1"));
    assertThat(findObject("log/1")).isEmpty();

    var publication =
        new Publication(
            FLUSH_TS,
            MANIFEST,
            Map.of(GROUP, new OffsetRange(0, 9)),
            Map.of(),
            Map.of("node-1-0000000000000007", new Publication.SequenceRange(0, 2)));
    assertThat(findObject("log/0"))
        .containsExactly(
            new WriteCheckpoint(
                new Transition.Publish(INCARNATION, OWNER, publication), Optional.of(NO_BARRIER)));
  }

  @Test
  void successorChecksOnlyTheSegmentsThatItsPredecessorHasNotFound() {
    startRunning(NO_BARRIER);
    var _ = reportSegments(createSegment(0, 0, 4));
    SegmentReference[] segments = {
      createSegment(0, 0, 4), createSegment(1, 4, 6), createSegment(2, 6, 9)
    };
    var _ = reportSegments(segments);
    var _ =
        completeWrite(
            handleEvents(new ObjectChecked("log/0", true), new ObjectChecked("log/2", true)));
    stored = CheckpointCodec.decodeCheckpoint("", CheckpointCodec.encodeCheckpoint(stored));

    var successor = new Owner("coordinator-2", OWNER.epoch() + 1);
    machine =
        new TaskStateMachine(registry.tasks().getFirst(), successor, CLUSTER_ID, false, nowNanos);
    List<TaskEffect> claim = updateTask();
    assertThat(reportSegments(segments)).as("before the claim").isEmpty();

    assertThat(Iterables.filter(completeWrite(claim), FindObject.class))
        .containsExactly(new FindObject("log/1"), new FindObject("log/2"));
    assertThat(handleEvents(createBacklog("node-2", segments[0])))
        .as("the same sequence of another run")
        .containsExactly(new FindObject("log/0"));
  }

  @Test
  void waitsForTheFooterOfAReportThatAddsNoOffsets() {
    startRunning(NO_BARRIER);

    assertThat(reportSegments(createSegment(0, 0, 0))).containsExactly(new FindObject("log/0"));
    assertThat(handleEvents()).isEmpty();
  }

  @Test
  void asksOnceForAnObjectThatSeveralSegmentsShare() {
    startRunning(NO_BARRIER);
    SegmentReference shared = createSegment(0, 0, 4);

    assertThat(handleEvents(createBacklog("node-2", shared), createBacklog("node-3", shared)))
        .containsExactly(new FindObject("log/0"));
    assertThat(findObject("log/0")).isEmpty();
    assertThat(reportSegments(shared)).hasOnlyElementsOfType(WriteCheckpoint.class).hasSize(1);
  }

  @Test
  void rejectsTheRunOfAMissingObjectAndRecordsOnlyTheFoundOffsets() {
    startRunning(NO_BARRIER);
    var _ = reportSegments(createSegment(0, 0, 4), createSegment(1, 4, 6), createSegment(2, 6, 9));

    var _ =
        completeWrite(
            handleEvents(
                new ObjectChecked("log/0", true),
                new ObjectChecked("log/1", false),
                new ObjectChecked("log/2", true)));

    assertThat(stored.publication()).isEmpty();
    assertThat(stored.streams()).isEqualTo(Map.of(GROUP, new OffsetRange(0, 4)));
    assertThat(machine.listMissingObjects()).isEqualTo(Map.of(NODE, "log/1"));
    assertThat(advanceTime(Duration.ofSeconds(1)))
        .containsExactly(
            new SendFeedback(NODE, createFeedback(4).setRejectedRunId(RUN_ID).build()));
  }

  @Test
  void rejectsARunThatResumedAboveTheRecordedOffset() {
    startRunning(NO_BARRIER);
    var _ = reportSegments(createSegment(0, 4, 9));
    assertThat(findObject("log/0")).containsExactly(new TaskEffect.ScanLog(START_TS));

    var _ = completeWrite(completeScan());

    assertThat(stored.publication()).isEmpty();
    assertThat(advanceTime(Duration.ofSeconds(1)))
        .containsExactly(
            new SendFeedback(NODE, createFeedback(0).setRejectedRunId(RUN_ID).build()));
  }

  /** The node might be unable to upload them again, so the owner must not reject its run. */
  @Test
  void scanFindsTheSegmentsBelowACursorThatAnotherOwnerHasMoved() {
    startRunning(NO_BARRIER);
    var _ = reportSegments(createSegment(0, 4, 9));
    assertThat(findObject("log/0")).containsExactly(new TaskEffect.ScanLog(START_TS));

    var _ = completeWrite(completeScan(createFooter(0, 4)));

    assertThat(stored.findCheckpointTs()).hasValue(FLUSH_TS);
  }

  @Test
  void reportsLostHistoryInsteadOfRejectingARunWhoseHoleIsTruncated() {
    startRunning(NO_BARRIER);
    retentionTs = START_TS + 1;
    var _ = reportSegments(createSegment(0, 4, 9));

    assertThat(findObject("log/0")).isEmpty();

    assertThat(machine.getCoverage().findBlockers(1, FLUSH_TS))
        .extracting(Blocker::reason)
        .containsExactly(Blocker.Reason.RETENTION);
  }

  /**
   * Expected to fail: the store has discarded history above the baseline. The task does not fail,
   * because storage may still return to a later state.
   */
  @Test
  void knownIssueTruncatedHoleNeitherAdvancesNorFailsTheTask() {
    startRunning(NO_BARRIER);
    retentionTs = START_TS + 1;
    var _ = reportSegments(createSegment(0, 4, 9));
    var _ = findObject("log/0");

    List<TaskEffect> effects = advanceTime(Duration.ofHours(1));

    assertThatThrownBy(
            () ->
                assertThat(effects)
                    .isNotEmpty()
                    .anyMatch(
                        effect -> !(effect instanceof SendFeedback) && !isOffsetRecord(effect)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Expecting any elements of");
  }

  private static boolean isOffsetRecord(TaskEffect effect) {
    return effect instanceof TaskEffect.WriteCheckpoint write
        && write.transition() instanceof Transition.RecordOffsets;
  }

  @Test
  void retriesAFailedCheckAndReportsTheStall() {
    startRunning(NO_BARRIER);
    var _ = reportSegments(createSegment(0, 0, 4));

    assertThat(handleEvents(new TaskEvent.ObjectCheckFailed("log/0", "503"))).isEmpty();

    assertThat(advanceTime(Duration.ofSeconds(2))).contains(new FindObject("log/0"));
    assertThat(machine.findStorageError(nowNanos)).hasValue("the owner cannot check log/0: 503");
    assertThat(machine.isStorageStalled(nowNanos)).isTrue();
  }

  @Test
  void recordsOffsetsDuringTheBaseSnapshotAndAcknowledgesThemOnlyOnceStored() {
    assertThat(claimCheckpoint())
        .containsExactly(new TaskEffect.StartSnapshot(), new RecoverLineages(START_TS, false));
    var _ = handleEvents(new LineagesRecovered(NO_BARRIER, List.of()));
    var _ = reportSegments(createSegment(0, 0, 4));
    assertThat(findObject("log/0")).isEmpty();

    List<TaskEffect> effects = advanceTime(Duration.ofSeconds(3));
    assertThat(effects).contains(new SendFeedback(NODE, createFeedback(0).build()));
    var _ = completeWrite(effects);

    assertThat(CheckpointCodec.decodeCheckpoint("", CheckpointCodec.encodeCheckpoint(stored)))
        .isEqualTo(stored);
    assertThat(stored.publication()).isEmpty();
    assertThat(advanceTime(Duration.ofSeconds(3)))
        .containsExactly(new SendFeedback(NODE, createFeedback(4).build()));
  }

  /**
   * Expected to fail: an owner of release 0.4.0 recorded offsets without finding their segments,
   * and its successor looks only for later ones.
   */
  @Test
  void knownIssueOffsetsThatAnOwnerOfRelease040PublishedAreNotChecked() {
    long earlierTs = START_TS + 1;
    var predecessor = new Owner("coordinator-2", OWNER.epoch() - 1);
    applyTransition(new Transition.Claim(INCARNATION, predecessor, CLUSTER_ID));
    applyTransition(
        new Transition.Publish(
            INCARNATION,
            predecessor,
            new Publication(earlierTs, MANIFEST, Map.of(GROUP, new OffsetRange(0, 4)))));
    var _ = claimCheckpoint();
    var _ = handleEvents(new LineagesRecovered(NO_BARRIER, List.of()));
    var _ = reportSegments(createSegment(0, 4, 9));

    var _ = completeWrite(findObject("log/0"));

    assertThatThrownBy(() -> assertThat(stored.getBaselineTs()).isEqualTo(earlierTs))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: " + FLUSH_TS);
  }

  @Test
  void scanThatStartedBeforeAReportDoesNotDecideIt() {
    startRunning(NO_BARRIER);
    var _ = reportSegments(createSegment(0, 4, 7));
    assertThat(findObject("log/0")).containsExactly(new TaskEffect.ScanLog(START_TS));
    var laterRun = createUploads(List.of(createSegment(0, 4, 9)), 9, Lineage.UNTRACKED).uploads();
    var _ =
        handleEvents(
            new UploadsReported(
                new RunUploads(NODE, RUN_ID + 1, laterRun.segments(), laterRun.report())));

    assertThat(completeScan()).containsExactly(new TaskEffect.ScanLog(START_TS));
    assertThat(handleEvents(new TaskEvent.LogScanFailed("timeout"))).isEmpty();
    assertThat(advanceTime(SerialOperation.RETRY_DELAY)).contains(new TaskEffect.ScanLog(START_TS));
    var _ = completeWrite(completeScan(createFooter(0, 4)));

    assertThat(stored.streams()).containsEntry(GROUP, new OffsetRange(0, 9));
  }

  @Test
  void publishesNothingUpToTheBarrier() {
    startRunning(new RejoinBarrier(Optional.empty(), OptionalLong.of(FLUSH_TS)));
    var _ = reportSegments(createSegment(0, 0, 4));

    assertThat(findObject("log/0")).isEmpty();
  }

  @Test
  void recoversLineagesAgainAfterAnotherRejoin() {
    startRunning(NO_BARRIER);
    var _ = reportSegments(createSegment(0, 0, 4));
    var _ = findObject("log/0");

    assertThat(handleEvents(new TaskEvent.BarrierOutdated()))
        .containsExactly(new RecoverLineages(START_TS, true));
  }

  @Test
  void failsTheTaskInsteadOfPublishingAfterAFork() {
    var storedLineage = new Lineage(20, FLUSH_TS - 1, List.of(FIRST_EPOCH));
    startRunning(NO_BARRIER, List.of(Map.of(GROUP, storedLineage)));
    var forked = new Lineage(30, FLUSH_TS, List.of(FIRST_EPOCH, new Lineage.LeaderEpoch(2, 15)));

    assertThat(handleEvents(createUploads(List.of(createSegment(0, 0, 4)), 4, forked)))
        .hasExactlyElementsOfTypes(TaskEffect.FailTask.class, FindObject.class);
    assertThat(findObject("log/0")).isEmpty();
  }

  @Test
  void publishesNothingWhilePausedAndFinishesARemovalOnlyOnceItIsStored() {
    startRunning(NO_BARRIER);
    assertThat(completeWrite(setIntent(TaskIntent.PAUSE))).isEmpty();
    var _ = reportSegments(createSegment(0, 0, 4));
    assertThat(findObject("log/0")).isEmpty();

    List<TaskEffect> effects = setIntent(TaskIntent.REMOVE);

    assertThat(effects).hasExactlyElementsOfTypes(WriteCheckpoint.class);
    assertThat(completeWrite(effects)).containsExactly(new TaskEffect.FinishRemoval());
    assertThat(stored.getState()).isEqualTo(CheckpointState.REMOVED);
  }

  @Test
  void restoresAPauseThatTheRegistryHasLost() {
    startRunning(NO_BARRIER);
    RegistryState oldRegistry = registry;
    var _ = completeWrite(setIntent(TaskIntent.PAUSE));
    registry = oldRegistry;

    assertThat(updateTask())
        .containsExactly(
            new TaskEffect.RecoverIntent(TaskIntent.PAUSE, stored.lifecycle().intentVersion()));
  }

  @Test
  void suspendedMachineOnlyFollowsCommands() {
    machine = createMachine(/* isSuspended= */ true);

    assertThat(claimCheckpoint()).isEmpty();
    assertThat(advanceTime(Duration.ofMinutes(1))).isEmpty();
    assertThat(completeWrite(setIntent(TaskIntent.PAUSE))).isEmpty();
    assertThat(stored.getState()).isEqualTo(CheckpointState.PAUSED);
  }

  private TaskStateMachine createMachine(boolean isSuspended) {
    return new TaskStateMachine(
        registry.tasks().getFirst(), OWNER, CLUSTER_ID, isSuspended, nowNanos);
  }

  /** Completes the claim, and the write of the registration's intent version that follows it. */
  private List<TaskEffect> claimCheckpoint() {
    return completeWrite(completeWrite(updateTask()));
  }

  private void startRunning(RejoinBarrier barrier) {
    startRunning(barrier, List.of());
  }

  private void startRunning(RejoinBarrier barrier, List<Map<GroupId, Lineage>> lineages) {
    var _ = claimCheckpoint();
    assertThat(
            handleEvents(
                new LineagesRecovered(barrier, lineages),
                new TaskEvent.SnapshotCompleted(MANIFEST)))
        .containsExactly(new TaskEffect.StopSnapshot());
  }

  private List<TaskEffect> handleEvents(TaskEvent... events) {
    return machine.handleEvents(List.of(events), nowNanos);
  }

  private List<TaskEffect> advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    return handleEvents();
  }

  private List<TaskEffect> setIntent(TaskIntent intent) {
    registry = registry.setIntent(INCARNATION, intent);
    return updateTask();
  }

  private List<TaskEffect> updateTask() {
    return handleEvents(new TaskUpdated(registry.tasks().getFirst(), Set.of(NODE)));
  }

  private List<TaskEffect> findObject(String name) {
    return handleEvents(new ObjectChecked(name, true));
  }

  private List<TaskEffect> completeScan(SegmentFooter... footers) {
    return handleEvents(new TaskEvent.LogScanned(List.of(footers)));
  }

  private static SegmentFooter createFooter(long firstOffset, long lastOffset) {
    var footer = SegmentFooter.newBuilder();
    footer
        .addIntervalsBuilder()
        .setGroup(GROUP.value())
        .setFirstOffset(firstOffset)
        .setLastOffset(lastOffset);

    return footer.build();
  }

  /** Applies the only write of {@code effects} to the stored checkpoint. */
  private List<TaskEffect> completeWrite(List<TaskEffect> effects) {
    WriteCheckpoint write =
        Iterables.getOnlyElement(Iterables.filter(effects, WriteCheckpoint.class));
    applyTransition(write.transition());
    return handleEvents(new TaskEvent.WriteCompleted(stored));
  }

  private void applyTransition(Transition transition) {
    stored =
        ((TransitionPlan.Write) CheckpointTransitions.decideTransition(stored, transition)).next();
  }

  private List<TaskEffect> reportSegments(SegmentReference... segments) {
    long offset = segments[segments.length - 1].getIntervals(0).getLastOffset();
    return handleEvents(createUploads(List.of(segments), offset, Lineage.UNTRACKED));
  }

  private static List<Boolean> listIdleFlags(List<TaskEffect> effects) {
    return Streams.stream(Iterables.filter(effects, SendFeedback.class))
        .map(effect -> effect.feedback().getIsIdle())
        .toList();
  }

  private UploadFeedback.Builder createFeedback(long recordedOffset) {
    return UploadFeedback.newBuilder()
        .setIncarnation(INCARNATION.value())
        .setOwnerEpoch(OWNER.epoch())
        .setCheckpointRevision(stored.revision())
        .setDependencyListingTs(0)
        .putRecordedOffsets(GROUP.value(), recordedOffset);
  }

  private static UploadsReported createBacklog(String node, SegmentReference segment) {
    return new UploadsReported(new RunUploads(node, RUN_ID, List.of(segment), Optional.empty()));
  }

  private UploadsReported createUploads(
      List<SegmentReference> segments, long offset, Lineage lineage) {
    var watermark =
        new Watermark(
            GROUP,
            offset,
            flushTs,
            retentionTs,
            RegionSet.of(KeyRange.ALL),
            List.of(),
            List.of(),
            List.of(),
            lineage);
    long sequence = Math.max(0, segments.size() - 1);
    var report =
        new FlushReport(
            INCARNATION, NODE, RUN_ID, sequence, List.of(new StreamFlush(0, watermark)));
    return new UploadsReported(new RunUploads(NODE, RUN_ID, segments, Optional.of(report)));
  }

  private static SegmentReference createSegment(long sequence, long firstOffset, long lastOffset) {
    return SegmentReference.newBuilder()
        .setSequence(sequence)
        .setObjectName("log/" + sequence)
        .addIntervals(
            StreamOffsetsMessage.newBuilder()
                .setGroup(GROUP.value())
                .setFirstOffset(firstOffset)
                .setLastOffset(lastOffset))
        .build();
  }
}
