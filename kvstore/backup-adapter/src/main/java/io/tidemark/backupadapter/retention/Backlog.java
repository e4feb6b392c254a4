package io.tidemark.backupadapter.retention;

import static java.util.stream.Collectors.toMap;

import io.tidemark.api.IncarnationId;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.GroupStatus;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.file.DiskReserve;
import java.util.Collection;
import java.util.Map;

/**
 * The history that one replica retains, and the reasons why.
 *
 * @param retainedBytes the size of the changelog
 * @param oldVersionBytes the size of the superseded versions
 * @param unflushedBytes the size of the changelog after each stream's cursor
 */
record Backlog(
    long retainedBytes,
    long oldVersionBytes,
    long retentionTs,
    Map<IncarnationId, Long> unflushedBytes) {
  static Backlog measureBacklog(HostedGroup group) {
    GroupStateMachine store = group.getStore();
    GroupStatus status = store.getStatus();
    // A follower may be replaying an old part of the log, with cursors that have since advanced.
    Map<IncarnationId, Long> unflushedBytes =
        group.isLeader()
            ? store.listStreams().stream()
                .collect(
                    toMap(
                        stream -> new IncarnationId(stream.getIncarnation()),
                        stream -> store.estimateBacklogBytes(stream.getCursor())))
            : Map.of();
    return new Backlog(
        store.estimateBacklogBytes(status.changelogOffsets().first()),
        store.estimateOldVersionBytes(),
        status.retentionTs(),
        unflushedBytes);
  }

  /**
   * Returns the size that this changelog has when the task fails: the configured limit, or less if
   * {@code replicaCount} changelogs that grow equally reach the disk reserve before that.
   */
  long projectLimitBytes(long maxBacklogBytes, DiskReserve reserve, int replicaCount) {
    long diskLimitBytes =
        Math.max(
            retainedBytes + reserve.measureAvailableBytes() / replicaCount,
            reserve.getSignificantBytes() / replicaCount);
    return Math.clamp(diskLimitBytes, 1, maxBacklogBytes);
  }

  /**
   * Returns whether {@code task} keeps the changelog above {@code limitBytes}: through its cursor,
   * or because its checkpoint is what stops the retention timestamp.
   */
  boolean isHeldAboveLimitBy(TaskRecord task, long limitBytes) {
    return getUnflushedBytes(task) > limitBytes || (retainedBytes > limitBytes && isHeldBy(task));
  }

  /**
   * Returns whether failing {@code task} would relieve a disk that is at its reserve. That spares a
   * task that keeps up, and one that holds little of a disk that something else has filled.
   *
   * @param stalledTs a task whose checkpoint is below it does not keep up
   */
  static boolean isDiskFilledBy(
      TaskRecord task, Collection<Backlog> backlogs, long stalledTs, DiskReserve reserve) {
    long heldBytes = backlogs.stream().mapToLong(backlog -> backlog.getHeldBytes(task)).sum();
    long unflushedBytes =
        backlogs.stream().mapToLong(backlog -> backlog.getUnflushedBytes(task)).sum();
    return (task.holdTs() < stalledTs && heldBytes > reserve.getSignificantBytes())
        || unflushedBytes > reserve.reserveBytes();
  }

  private boolean isHeldBy(TaskRecord task) {
    return task.holdTs() <= retentionTs;
  }

  private long getHeldBytes(TaskRecord task) {
    return isHeldBy(task) ? retainedBytes + (task.holdsOldVersions() ? oldVersionBytes : 0) : 0;
  }

  private long getUnflushedBytes(TaskRecord task) {
    return unflushedBytes.getOrDefault(task.getIncarnation(), 0L);
  }
}
