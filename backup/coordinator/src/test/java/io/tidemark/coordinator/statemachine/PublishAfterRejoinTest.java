package io.tidemark.coordinator.statemachine;

import static io.tidemark.coordinator.Fixtures.INCARNATION;
import static io.tidemark.coordinator.Fixtures.SPEC;
import static io.tidemark.coordinator.Fixtures.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.SegmentReference;
import io.tidemark.api.proto.StreamOffsetsMessage;
import io.tidemark.api.store.RejoinVersion;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.TransitionPlan;
import io.tidemark.coordinator.statemachine.TaskEffect.WriteCheckpoint;
import io.tidemark.coordinator.statemachine.TaskEvent.LineagesRecovered;
import io.tidemark.coordinator.statemachine.TaskEvent.ObjectChecked;
import io.tidemark.coordinator.statemachine.TaskEvent.TaskUpdated;
import io.tidemark.coordinator.statemachine.TaskEvent.UploadsReported;
import io.tidemark.coverage.RunUploads;
import io.tidemark.registry.task.RegistryState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an owner publishes in the period after a leaderless rejoin. */
class PublishAfterRejoinTest {
  private static final Owner OWNER = new Owner("coordinator-1", 5);
  private static final String CLUSTER_ID = "cluster";
  private static final String NODE = "node-1";
  private static final String MANIFEST = "snapshot/manifest";
  private static final long RUN_ID = 7;
  private static final GroupId GROUP = new GroupId(1);
  private static final GroupId OUTSIDE_GROUP = new GroupId(2);
  private static final long FLUSH_TS = Timestamps.plus(START_TS, Duration.ofSeconds(1));
  private static final RejoinBarrier NO_BARRIER =
      new RejoinBarrier(Optional.empty(), OptionalLong.empty());
  private static final Lineage.LeaderEpoch FIRST_EPOCH = new Lineage.LeaderEpoch(1, 1);

  private final RegistryState registry = RegistryState.EMPTY.registerTask(SPEC);
  private Checkpoint stored =
      Checkpoint.createInitial(
          new TaskDescriptor(
              SPEC.name(), INCARNATION, CLUSTER_ID, START_TS, Optional.empty(), false));
  private List<Dependency> dependencies = List.of();
  private long flushTs = FLUSH_TS;
  private final TaskStateMachine machine =
      new TaskStateMachine(
          registry.tasks().getFirst(),
          OWNER,
          CLUSTER_ID,
          /* isSuspended= */ false,
          /* nowNanos= */ 0);

  /**
   * The task's group has committed a key whose primary is at entry 15 of a group outside the task.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsAfterARejoinForTheGroupOfAPrimaryKey(boolean isCommitLost) {
    startRunning(createRecentBarrier());
    // This report has the commit, but precedes the rejoin.
    var _ = handleEvents(createOutsideReport(0, new Lineage(15, START_TS, List.of(FIRST_EPOCH))));

    assertThat(reportDependentSegment(START_TS)).isEmpty();
    assertThat(machine.findAwaitedGroup()).hasValue(OUTSIDE_GROUP);

    var epoch = new Lineage.LeaderEpoch(2, isCommitLost ? 15 : 16);
    assertThat(
            handleEvents(
                createOutsideReport(1, new Lineage(20, FLUSH_TS, List.of(FIRST_EPOCH, epoch)))))
        .hasExactlyElementsOfTypes(
            isCommitLost ? TaskEffect.FailTask.class : WriteCheckpoint.class);
  }

  /** The primary's entry names the prewrites, and can follow the first report after the rejoin. */
  @Test
  void publishesOnlyUpToTheLastReportOfAGroupThatHasNotReportedACommit() {
    startRunning(createRecentBarrier());
    var _ =
        handleEvents(createOutsideReport(0, new Lineage(14, START_TS + 5, List.of(FIRST_EPOCH))));

    var _ = completeWrite(reportDependentSegment(START_TS + 5));

    assertThat(stored.findCheckpointTs()).hasValue(START_TS + 5);
  }

  /**
   * Expected to fail: 29 minutes after a rejoin, a silent group outside the task still stalls it.
   */
  @Test
  void knownIssueWaitsForAGroupOutsideTheTaskLongAfterARejoin() {
    var rejoinTime = Timestamps.toInstant(START_TS).minus(Duration.ofMinutes(29));
    startRunning(
        new RejoinBarrier(Optional.of(new RejoinVersion(1, rejoinTime)), OptionalLong.empty()));

    List<TaskEffect> effects = reportDependentSegment(START_TS + 5);

    assertThatThrownBy(() -> assertThat(effects).hasExactlyElementsOfTypes(WriteCheckpoint.class))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("WriteCheckpoint");
    assertThat(machine.findAwaitedGroup()).hasValue(OUTSIDE_GROUP);
  }

  @Test
  void waitsForNoGroupOutsideTheTaskWithoutARejoin() {
    startRunning(NO_BARRIER);

    var _ = completeWrite(reportDependentSegment(START_TS + 5));

    assertThat(stored.findCheckpointTs()).hasValue(FLUSH_TS);
  }

  @Test
  void publishesTheEarlierEpochsOnlyForAPeriodAfterARejoin() {
    startRunning(createRecentBarrier());
    var second = new Lineage.LeaderEpoch(2, 15);
    var third = new Lineage.LeaderEpoch(3, 25);
    List<SegmentReference> segments = new ArrayList<>();

    assertThat(publishLineage(segments, FIRST_EPOCH, second)).containsExactly(FIRST_EPOCH, second);
    assertThat(publishLineage(segments, second, third)).containsExactly(FIRST_EPOCH, second, third);
    assertThat(publishLineage(segments, third)).containsExactly(FIRST_EPOCH, second, third);
    assertThat(publishLineage(segments, third)).containsExactly(FIRST_EPOCH, second, third);
    assertThat(publishLineage(segments, third)).containsExactly(third);
  }

  /** Reports {@code epochs} 11 minutes after the previous call, and returns the published ones. */
  private List<Lineage.LeaderEpoch> publishLineage(
      List<SegmentReference> segments, Lineage.LeaderEpoch... epochs) {
    int sequence = segments.size();
    segments.add(createSegment(sequence, sequence, sequence + 1));
    flushTs = Timestamps.plus(FLUSH_TS, Duration.ofMinutes(11L * sequence));
    var lineage = new Lineage(20 + 10L * sequence, flushTs, List.of(epochs));
    var _ = handleEvents(createUploads(List.copyOf(segments), sequence + 1, lineage));
    var _ = completeWrite(findObject("log/" + sequence));
    return stored.publication().orElseThrow().lineages().get(GROUP).epochs();
  }

  private static RejoinBarrier createRecentBarrier() {
    return new RejoinBarrier(
        Optional.of(new RejoinVersion(1, Timestamps.toInstant(START_TS))),
        OptionalLong.of(START_TS + 1));
  }

  private List<TaskEffect> reportDependentSegment(long closedTs) {
    var epoch = new Dependency.GroupEpoch(OUTSIDE_GROUP, FIRST_EPOCH.id());
    dependencies = List.of(new Dependency(epoch, 15, closedTs, START_TS + 10));
    var _ = handleEvents(createUploads(List.of(createSegment(0, 0, 4)), 4, Lineage.UNTRACKED));
    return findObject("log/0");
  }

  private static UploadsReported createOutsideReport(long sequence, Lineage lineage) {
    var watermark =
        new Watermark(
            OUTSIDE_GROUP,
            /* offset= */ 0,
            lineage.closedTs(),
            /* retentionTs= */ 0,
            RegionSet.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            lineage);
    var report =
        new FlushReport(
            INCARNATION, "node-2", RUN_ID, sequence, List.of(new StreamFlush(0, watermark)));
    // Both nodes' segments are in one combined object.
    var segment =
        SegmentReference.newBuilder().setSequence(sequence).setObjectName("log/0").build();
    return new UploadsReported(
        new RunUploads("node-2", RUN_ID, List.of(segment), Optional.of(report)));
  }

  private void startRunning(RejoinBarrier barrier) {
    var update = new TaskUpdated(registry.tasks().getFirst(), Set.of(NODE));
    var _ = completeWrite(completeWrite(handleEvents(update)));
    var _ =
        handleEvents(
            new LineagesRecovered(barrier, List.of()), new TaskEvent.SnapshotCompleted(MANIFEST));
  }

  private List<TaskEffect> handleEvents(TaskEvent... events) {
    return machine.handleEvents(List.of(events), /* nowNanos= */ 0);
  }

  private List<TaskEffect> findObject(String name) {
    return handleEvents(new ObjectChecked(name, true));
  }

  private List<TaskEffect> completeWrite(List<TaskEffect> effects) {
    WriteCheckpoint write =
        Iterables.getOnlyElement(Iterables.filter(effects, WriteCheckpoint.class));
    stored =
        ((TransitionPlan.Write) CheckpointTransitions.decideTransition(stored, write.transition()))
            .next();
    return handleEvents(new TaskEvent.WriteCompleted(stored));
  }

  private UploadsReported createUploads(
      List<SegmentReference> segments, long offset, Lineage lineage) {
    var watermark =
        new Watermark(
            GROUP,
            offset,
            flushTs,
            /* retentionTs= */ 0,
            RegionSet.of(KeyRange.ALL),
            List.of(),
            List.of(),
            List.of(),
            lineage,
            dependencies);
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
