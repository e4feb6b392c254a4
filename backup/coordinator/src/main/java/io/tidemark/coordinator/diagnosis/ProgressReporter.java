package io.tidemark.coordinator.diagnosis;

import static java.util.Comparator.comparing;

import com.google.common.collect.Comparators;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.KeySpaceSummary;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskBlocker.Reason;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.coordinator.snapshot.SnapshotProgress;
import io.tidemark.coordinator.statemachine.TaskCoverage;
import io.tidemark.coordinator.subscription.NodeCondition;
import io.tidemark.coverage.Advancer;
import io.tidemark.coverage.Span;
import io.tidemark.registry.task.TaskSpec;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/** Builds the owner's contribution to the status of one task. Thread-safe. */
public final class ProgressReporter {
  /** Status must fit on one screen. */
  private static final int MAX_BLOCKER_COUNT = 8;

  private static final int SLOWEST_NODE_COUNT = 5;
  private static final int MAX_SLICE_COUNT = 240;

  /**
   * The owner's state at one moment.
   *
   * @param checkpoint the last version known to be in storage; empty before the claim
   * @param writeError why the owner's own storage requests fail, if they do
   * @param isHeldByRejoin whether a leaderless rejoin forbids the publish of a timestamp
   * @param awaitedGroup a group whose report the publish needs after such a rejoin
   * @param snapshot present while the base snapshot is being written
   * @param conditions by node name
   */
  public record Observation(
      Instant time,
      Optional<Checkpoint> checkpoint,
      Optional<String> writeError,
      LongPredicate isHeldByRejoin,
      Optional<GroupId> awaitedGroup,
      Optional<SnapshotProgress> snapshot,
      Map<String, NodeCondition> conditions) {}

  private final TaskSpec spec;
  private final TaskCoverage coverage;
  private final BacklogEstimator backlogEstimator;

  public ProgressReporter(TaskSpec spec, TaskCoverage coverage, long backlogLimitBytes) {
    this.spec = spec;
    this.coverage = coverage;
    this.backlogEstimator = new BacklogEstimator(backlogLimitBytes);
  }

  public TaskProgress reportProgress(Observation observation) {
    long stallTs = Lag.computeStallTs(spec, observation.time());
    boolean stalled =
        observation.checkpoint().map(Checkpoint::getBaselineTs).orElse(spec.startTs()) < stallTs;
    var explainer = new BlockerExplainer(observation.conditions());
    var progress =
        TaskProgress.newBuilder()
            .addAllSlowestNodes(listSlowestNodes(explainer, observation.time()))
            .addAllUploadFailures(explainer.listUploadFailures(MAX_BLOCKER_COUNT))
            .addAllWarnings(explainer.describeUnreachableAgents(MAX_BLOCKER_COUNT));
    observation.checkpoint().ifPresent(checkpoint -> addCheckpoint(progress, checkpoint));
    if (stalled) {
      findPublishBlocker(observation, stallTs).ifPresent(progress::addBlockers);
      coverage.findBlockers(MAX_BLOCKER_COUNT, stallTs).stream()
          .map(explainer::explainBlocker)
          .sorted(comparing(blocker -> !blocker.hasNode()))
          .forEach(progress::addBlockers);
    }
    observation.snapshot().ifPresent(snapshot -> addSnapshot(progress, snapshot));
    backlogEstimator
        .estimateBacklog(observation.conditions(), stalled, observation.time())
        .ifPresent(progress::setBacklog);
    return progress.build();
  }

  public KeySpaceSummary summarizeKeySpace(Instant now) {
    var summary = KeySpaceSummary.newBuilder();
    for (Span span : coverage.queryAdvancer(advancer -> advancer.summarizeSpans(MAX_SLICE_COUNT))) {
      var slice = summary.addSlicesBuilder().setRange(span.range().toMessage());
      span.timestamp()
          .ifPresent(timestamp -> slice.setLagSeconds(Lag.computeSeconds(timestamp, now)));
    }
    return summary.build();
  }

  private Optional<TaskBlocker> findPublishBlocker(Observation observation, long stallTs) {
    if (observation.writeError().isPresent()) {
      return observation
          .writeError()
          .map(error -> TaskBlockers.createTaskBlocker(spec, Reason.PUBLISH_FAILING, error));
    }
    OptionalLong minimumTs = coverage.findMinimumTs();
    if (observation.snapshot().isPresent()
        || minimumTs.isEmpty()
        || minimumTs.getAsLong() < stallTs) {
      return Optional.empty();
    }
    if (observation.awaitedGroup().isPresent()) {
      return Optional.of(
          TaskBlockers.createTaskBlocker(
              spec,
              Reason.NO_REPORT,
              "a group has restarted without a leader, so the owner waits for the next flush of group %s, which shares a transaction with the task's ranges; if that group is lost, start a new task"
                  .formatted(observation.awaitedGroup().get())));
    }
    return Optional.of(
        observation.isHeldByRejoin().test(minimumTs.getAsLong())
            ? TaskBlockers.createTaskBlocker(
                spec,
                Reason.NO_REPORT,
                "a group has restarted without a leader, so the owner waits for the next flush of every group")
            : TaskBlockers.createTaskBlocker(
                spec, Reason.PUBLISH_FAILING, "the write of the checkpoint has not completed"));
  }

  private static void addCheckpoint(TaskProgress.Builder progress, Checkpoint checkpoint) {
    checkpoint.findCheckpointTs().ifPresent(progress::setCheckpointTs);
    checkpoint
        .owner()
        .ifPresent(owner -> progress.setOwner(owner.name()).setOwnerEpoch(owner.epoch()));
  }

  private void addSnapshot(TaskProgress.Builder progress, SnapshotProgress snapshot) {
    progress
        .getSnapshotBuilder()
        .setCompletedRegionCount(snapshot.completedRegionCount())
        .setRegionCount(snapshot.regionCount())
        .setStoredBytes(snapshot.storedBytes());
    if (snapshot.error() != null) {
      progress.addBlockers(TaskBlockers.createTaskBlocker(spec, Reason.SNAPSHOT, snapshot.error()));
    }
    snapshot.pendingRanges().stream()
        .sorted(comparing(pending -> pending.error().isEmpty()))
        .limit(Math.max(1, MAX_BLOCKER_COUNT - progress.getBlockersCount()))
        .map(
            pending ->
                TaskBlockers.createRangeBlocker(
                    pending.range(),
                    pending.node(),
                    Reason.SNAPSHOT,
                    pending.error().orElse("the base snapshot is being written")))
        .forEach(progress::addBlockers);
  }

  private List<TaskProgress.NodeLag> listSlowestNodes(BlockerExplainer explainer, Instant now) {
    Map<String, Long> closedTimestamps = new HashMap<>();
    for (var report : coverage.queryAdvancer(Advancer::listLatestReports)) {
      explainer
          .findResponsibleNode(report.stream().getGroup(), report.node())
          .ifPresent(
              node -> closedTimestamps.merge(node, report.getWatermark().closedTs(), Math::min));
    }
    return closedTimestamps.entrySet().stream()
        .collect(Comparators.least(SLOWEST_NODE_COUNT, Map.Entry.<String, Long>comparingByValue()))
        .stream()
        .map(
            entry ->
                TaskProgress.NodeLag.newBuilder()
                    .setNode(entry.getKey())
                    .setLagSeconds(Lag.computeSeconds(entry.getValue(), now))
                    .build())
        .toList();
  }
}
