package io.tidemark.node.maintenance;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.client.TidemarkClient;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.task.TaskRegistry;
import io.tidemark.node.batch.Urgency;
import io.tidemark.node.feed.LockPusher;
import io.tidemark.node.feed.TimestampCloser;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.file.DiskReserve;
import io.tidemark.store.proto.Command;
import io.tidemark.store.proto.SplitRegions;
import java.time.Duration;
import java.util.List;

/** Schedules a node's periodic work. Each job has its own thread, so one cannot delay another. */
public final class NodeMaintenance implements AutoCloseable {

  private static final Duration MIN_CLOSE_INTERVAL = Duration.ofMillis(25);
  private static final Duration SHORT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration LONG_INTERVAL = Duration.ofSeconds(30);

  /**
   * Limits garbage collection to a tenth of a core. Nodes that started together collect together,
   * and at full speed each would take a core and its groups' locks. See journal/write-path-cost.md.
   */
  private static final int GARBAGE_PAUSE_FACTOR = 9;

  private final HostedGroups groups;
  private final MetadataClient metadata;
  private final long maxRegionBytes;
  private final BacklogLimiter limiter;
  private final List<PeriodicTask> tasks;

  /** Starts the jobs. */
  public NodeMaintenance(
      ServerContext context,
      MetadataClient metadata,
      HostedGroups groups,
      TimestampCloser closer,
      TidemarkClient client) {
    this.groups = groups;
    this.metadata = metadata;
    maxRegionBytes = context.getConfig().store().maxRegionBytes();
    DiskReserve reserve = context.getDiskReserve();
    var reclaimer = new SpaceReclaimer(reserve);
    limiter =
        new BacklogLimiter(
            context.getName(),
            context.getConfig().store(),
            reserve,
            metadata.getTaskRegistry(),
            client::fetchTimestamp);
    var pusher = new LockPusher(client);
    var commitRecords = new CommitRecordCollector(client, metadata);
    var abortedImports = new AbortedImportCollector(client.getAdmin());
    var taskCopy = new TaskRecordCopy(metadata.getTaskRegistry(), context.getDataDirectory());
    tasks =
        List.of(
            PeriodicTask.start("task-copy", SHORT_INTERVAL, () -> reconcileTasks(taskCopy)),
            PeriodicTask.start(
                "retention", SHORT_INTERVAL, () -> groups.forEachLedGroup(this::advanceRetention)),
            PeriodicTask.start(
                "split-by-size",
                SHORT_INTERVAL,
                () -> groups.forEachLedGroup(this::splitLargeRegions)),
            PeriodicTask.start(
                "close-timestamps",
                Comparators.max(
                    MIN_CLOSE_INTERVAL, context.getConfig().store().lockPushAge().dividedBy(2)),
                () -> closer.refreshTimestamps(groups.listLedGroups())),
            PeriodicTask.start(
                "abandoned-locks",
                SHORT_INTERVAL,
                () -> groups.forEachLedGroup(pusher::resolveAbandonedLocks)),
            PeriodicTask.start(
                "backlog-limit", SHORT_INTERVAL, () -> limiter.enforceLimit(groups.listGroups())),
            PeriodicTask.start(
                Thread.ofPlatform().name("reclaim-space").daemon(),
                SHORT_INTERVAL,
                () -> reclaimer.reclaimSpace(groups.listGroups())),
            PeriodicTask.start(
                "group-gauges", SHORT_INTERVAL, () -> GroupGauges.updateGauges(groups)),
            PeriodicTask.start(
                "commit-records",
                LONG_INTERVAL,
                () -> groups.forEachLedGroup(commitRecords::collectRecords)),
            PeriodicTask.start(
                "aborted-imports",
                LONG_INTERVAL,
                () -> groups.forEachLedGroup(abortedImports::collectImports)),
            PeriodicTask.start("garbage-collection", LONG_INTERVAL, this::collectGarbage),
            PeriodicTask.start("metadata-refresh", LONG_INTERVAL, this::refreshMetadata));
  }

  /** Returns the backlog of one group at which a stalled task would fail on this node. */
  public long getProjectedBacklogLimitBytes() {
    return limiter.getProjectedLimitBytes();
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }

  private void advanceRetention(HostedGroup group) {
    RetentionPropagator.advanceRetention(
        group,
        metadata.getTaskRegistry().getCachedState(),
        incarnation -> !areEndsRecorded() || resolveAbsentTask(group, incarnation));
  }

  /** Returns whether a task has ended. If no node has its record, the backlog limit ends it. */
  private boolean resolveAbsentTask(HostedGroup group, IncarnationId incarnation) {
    TaskRegistry registry = metadata.getTaskRegistry();
    if (Backlog.measureBacklog(group).retainedBytes() > limiter.getProjectedLimitBytes()
        && registry.readState().findTask(incarnation).isEmpty()) {
      registry.recordEnd(incarnation, "lost by the metadata");
    }
    return registry.hasRecordedEnd(incarnation);
  }

  /** A node without replicas may have a disk from another initialization of the cluster. */
  private void reconcileTasks(TaskRecordCopy taskCopy) {
    if (areEndsRecorded() && !groups.listGroups().isEmpty()) {
      taskCopy.reconcileTasks();
    }
  }

  /** A coordinator of the first version removes a task without a record. */
  private boolean areEndsRecorded() {
    return metadata.getClusterVersion().getActiveVersion().isAtLeast(ProtocolVersion.V2);
  }

  private void splitLargeRegions(HostedGroup group) {
    List<Key> splitKeys = group.getStore().findSplitKeys(maxRegionBytes);
    if (!splitKeys.isEmpty()) {
      SplitRegions.Builder split = SplitRegions.newBuilder();
      splitKeys.forEach(key -> split.addSplitKeys(key.toByteString()));
      group.executeCommand(Command.newBuilder().setSplitRegions(split), Urgency.PACED);
    }
  }

  private void collectGarbage() {
    Stopwatch pageTime = Stopwatch.createStarted();
    for (HostedGroup group : groups.listGroups()) {
      group.getStore().collectGarbage(() -> pauseAfterPage(pageTime));
    }
  }

  private static void pauseAfterPage(Stopwatch pageTime) {
    try {
      Thread.sleep(pageTime.elapsed().multipliedBy(GARBAGE_PAUSE_FACTOR));
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
    pageTime.reset().start();
  }

  /** Watches are hints. A read also updates the cached value, in case a notification was lost. */
  private void refreshMetadata() {
    metadata.getGroupTable().readValue();
    metadata.getTaskRegistry().readState();
  }
}
