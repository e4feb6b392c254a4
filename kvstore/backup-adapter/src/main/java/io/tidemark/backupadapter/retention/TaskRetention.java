package io.tidemark.backupadapter.retention;

import io.tidemark.agent.TaskRecordCopy;
import io.tidemark.api.IncarnationId;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Schedules a node's periodic work for tasks. Each job has its own thread. */
public final class TaskRetention implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** Watches are hints. A read also updates the cached value, in case a notification was lost. */
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(30);

  private final HostedGroups groups;
  private final TaskRegistry registry;
  private final BacklogLimiter limiter;
  private final TaskRecordCopy taskCopy;
  private final List<PeriodicTask> tasks;

  /** Starts the jobs. */
  public TaskRetention(
      ServerContext context,
      MetadataClient metadata,
      HostedGroups groups,
      LongSupplier timestampSource) {
    this.groups = groups;
    registry = TaskRegistry.of(metadata);
    limiter =
        new BacklogLimiter(
            context.getName(),
            context.getConfig().store(),
            new ClusterBacklogLimit(metadata.getMembership()),
            context.getDiskReserve(),
            registry,
            timestampSource);
    taskCopy = new TaskRecordCopy(registry, context.getDataDirectory());
    tasks =
        List.of(
            PeriodicTask.start("task-copy", INTERVAL, this::reconcileTasks),
            PeriodicTask.start(
                "retention", INTERVAL, () -> groups.forEachLedGroup(this::advanceRetention)),
            PeriodicTask.start(
                "backlog-limit", INTERVAL, () -> limiter.enforceLimit(groups.listGroups())),
            PeriodicTask.start("registry-refresh", REFRESH_INTERVAL, registry::readState));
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
    RegistryState state = registry.getCachedState();
    Predicate<IncarnationId> hasEnded = incarnation -> resolveAbsentTask(group, incarnation);
    // A lost task may have no stream in this group, for example if it has been paused since before
    // the group existed.
    if (taskCopy.listSavedIncarnations().stream()
        .allMatch(
            incarnation -> state.findTask(incarnation).isPresent() || hasEnded.test(incarnation))) {
      RetentionPropagator.advanceRetention(group, state, hasEnded);
    }
  }

  /** Returns whether a task has ended. If no node has its record, the backlog limit ends it. */
  private boolean resolveAbsentTask(HostedGroup group, IncarnationId incarnation) {
    if (Backlog.measureBacklog(group).retainedBytes() > limiter.getProjectedLimitBytes()
        && registry.readState().findTask(incarnation).isEmpty()) {
      registry.recordEnd(incarnation, "lost by the metadata");
    }
    if (!taskCopy.listSavedIncarnations().contains(incarnation)) {
      group.getStore().listStreams().stream()
          .filter(stream -> stream.getIncarnation().equals(incarnation.value()))
          .forEach(stream -> registry.recordEarlyEnd(incarnation, stream.getRegistryVersion()));
    }
    return registry.hasRecordedEnd(incarnation);
  }

  /** A node without replicas may have a disk from another initialization of the cluster. */
  private void reconcileTasks() {
    if (!groups.listGroups().isEmpty()) {
      taskCopy.reconcileTasks();
    }
  }
}
