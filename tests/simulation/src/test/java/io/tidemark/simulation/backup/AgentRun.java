package io.tidemark.simulation.backup;

import io.tidemark.agent.flush.FlushRun;
import io.tidemark.agent.flush.Segment;
import io.tidemark.agent.flush.UnconfirmedUploads;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.BackupLayout;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.CommitCursor;
import io.tidemark.engine.proto.OpenStream;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Replica;
import io.tidemark.simulation.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The I/O around one {@link FlushRun}, until its process crashes or its task ends. */
final class AgentRun {
  private static final int MAX_LOCK_AGE_MILLIS = 300;

  private final Environment environment;
  private final Cluster cluster;
  private final Agent agent;
  private final Backup backup;
  private final FlushRun run;
  private final UnconfirmedUploads ledger;
  private final Set<GroupId> openGroups = new HashSet<>();
  private final Map<GroupId, Replica> replicas = new HashMap<>();
  private final List<WatermarkWithLocks> watermarks = new ArrayList<>();

  /** Some runs use floors alone, as with {@code backup.stored_locks=false}. */
  private final boolean storesLocks;

  /** The groups and uploads that the current flush waits for. Flushes do not overlap. */
  private int pendingCount;

  private long dependencyListingTs = Long.MAX_VALUE;
  private boolean isStopped;

  /** {@code predecessor} is the previous run of the same process, or null. */
  AgentRun(
      Environment environment, Cluster cluster, Agent agent, Backup backup, AgentRun predecessor) {
    this.environment = environment;
    this.cluster = cluster;
    this.agent = agent;
    this.backup = backup;
    storesLocks = environment.drawChance(0.7);
    TaskSpec spec = backup.getSpec();
    int maxSegmentBytes = 200 << environment.drawInt(5);
    int fullReportInterval = 1 + environment.drawInt(10);
    var settings =
        new FlushRun.Settings(
            spec.incarnation(),
            spec.ranges(),
            spec.startTs(),
            agent.getNode(),
            maxSegmentBytes,
            fullReportInterval);
    long runId = environment.drawInt(Integer.MAX_VALUE);
    run = new FlushRun(settings, runId);
    ledger =
        new UnconfirmedUploads(
            agent.getNode(), runId, predecessor == null ? null : predecessor.ledger);
  }

  void startFlush(TaskRecord task, List<Replica> ledReplicas) {
    if (pendingCount > 0) {
      return;
    }
    if (environment.drawChance(0.3)) {
      openGroups.clear();
    }
    watermarks.clear();
    pendingCount = ledReplicas.size();
    for (Replica replica : ledReplicas) {
      replicas.put(replica.getGroup().getId(), replica);
      if (openGroups.contains(replica.getGroup().getId())) {
        closeTimestamp(task, replica);
      } else {
        openStream(task, replica);
      }
    }
  }

  void applyFeedback(UploadFeedback feedback) {
    dependencyListingTs = feedback.getDependencyListingTs();
    new TreeMap<>(feedback.getRecordedOffsetsMap())
        .forEach((group, offset) -> commitCursor(new GroupId(group), offset));
    if (ledger.applyFeedback(feedback)) {
      environment.incrementCounter("rejected runs");
      stopRun();
    }
  }

  void stopRun() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  private void openStream(TaskRecord task, Replica replica) {
    var request =
        OpenStream.newBuilder()
            .setIncarnation(task.getIncarnation().value())
            .setRegistryVersion(task.registryVersion())
            .setFloorTs(task.holdTs())
            .setStartsAtFloor(true);
    callGroup(
        replica,
        Command.newBuilder().setOpenStream(request),
        result -> {
          GroupId group = replica.getGroup().getId();
          run.resumeStream(
              group,
              ledger.limitStoredOffsets(
                  group,
                  new OffsetRange(
                      result.getStream().getFirstOffset(), result.getStream().getCursor())));
          openGroups.add(group);
          closeTimestamp(task, replica);
        });
  }

  private void closeTimestamp(TaskRecord task, Replica replica) {
    callGroup(
        replica,
        Command.newBuilder().setCloseTimestamp(environment.issueTimestamp()),
        _ -> {
          KeyRanges ranges = backup.getSpec().ranges();
          WatermarkWithLocks closed =
              replica
                  .getMachine()
                  .readWatermarkPastLocks(
                      replica.getFloors(),
                      storesLocks ? ranges : KeyRanges.of(),
                      Duration.ofMillis(environment.drawInt(MAX_LOCK_AGE_MILLIS)));
          watermarks.add(
              new WatermarkWithLocks(
                  replica
                      .getMachine()
                      .raiseRetention(closed.watermark(), task.holdTs())
                      .dropDependenciesUpTo(task.holdTs())
                      .omitDependenciesAfter(dependencyListingTs)
                      .foldRecentLocks(ranges),
                  closed.locks()));
          finishGroup();
        });
  }

  private void callGroup(
      Replica replica, Command.Builder command, Consumer<CommandResult> callback) {
    cluster.sendCommand(
        replica.getGroup(),
        command,
        reply -> {
          try {
            if (!isStopped) {
              reply.ifPresentOrElse(callback, this::finishGroup);
            }
          } catch (HistoryUnavailableException _) {
            environment.incrementCounter("abandoned runs");
            stopRun();
          }
        });
  }

  private void finishGroup() {
    if (--pendingCount > 0) {
      return;
    }
    run.beginFlushWithLocks(watermarks);
    while (run.isFlushing()) {
      pendingCount++;
      Segment segment =
          run.sealSegment(
              (group, offsets, maxBytes) ->
                  replicas.get(group).getMachine().readChanges(offsets, maxBytes));
      BackupLayout layout = backup.getLayout();
      ledger.addSegment(segment, layout.toRelativeName(segment.getObjectName(layout)));
      uploadSegment(segment);
    }
  }

  private void uploadSegment(Segment segment) {
    if (!isStopped) {
      agent.uploadSegment(
          backup,
          segment,
          reply -> reply.ifPresentOrElse(this::acknowledgeUpload, () -> uploadSegment(segment)));
    }
  }

  private void acknowledgeUpload(long sequence) {
    pendingCount--;
    for (FlushRun.Progress progress : run.acknowledgeUpload(sequence)) {
      agent.sendUploads(backup.getSpec().incarnation(), ledger.recordUpload(progress));
    }
  }

  private void commitCursor(GroupId group, long offset) {
    if (!replicas.containsKey(group)) {
      return;
    }
    backup.getChecker().checkCursor(group, offset, backup.getCheckpoint());
    var request =
        CommitCursor.newBuilder()
            .setIncarnation(backup.getSpec().incarnation().value())
            .setOffset(offset);
    cluster.sendCommand(
        replicas.get(group).getGroup(), Command.newBuilder().setCommitCursor(request));
  }
}
