package io.tidemark.api.feed;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The changelogs of the replication groups on one node, as the backup agent sees them.
 *
 * <p>Implementations are thread-safe. Every call returns within a bounded time, and throws {@link
 * UnavailableException} on a timeout or when the node does not lead the group. Safety never depends
 * on leadership: a deposed leader may answer with any state that was once committed.
 */
public interface ChangeFeed {
  /** Returns the groups that this node believes it leads. */
  Set<GroupId> listLedGroups();

  /** Registers a non-blocking callback that runs whenever this node starts to lead a group. */
  void addLeadershipListener(Runnable listener);

  /**
   * Opens the incarnation's stream before every change above {@code baselineTs}, unless it is
   * already open. The stream is replicated state, and holds the changelog from its cursor onwards.
   *
   * @param registryVersion the version of the task registry at which the incarnation was registered
   * @param baselineTs the task's start time, or its published checkpoint
   * @return the offset at which the stream was opened, and its committed cursor
   * @throws HistoryUnavailableException if the stream is not open and {@code baselineTs} is below
   *     the group's retention timestamp
   */
  OffsetRange openStream(
      GroupId group, IncarnationId incarnation, long registryVersion, long baselineTs);

  /**
   * Closes a fresh timestamp, and returns the group's watermark. No later prewrite can commit at or
   * below the closed timestamp.
   */
  Watermark closeTimestamp(GroupId group);

  /**
   * As {@link #closeTimestamp(GroupId)}, for one task. The watermark may omit the history that only
   * other tasks need, by stating a retention timestamp of up to {@code baselineTs}.
   *
   * @param baselineTs the task's start time, or its published checkpoint
   */
  default Watermark closeTimestamp(GroupId group, long baselineTs) {
    return closeTimestamp(group);
  }

  /**
   * As {@link #closeTimestamp(GroupId, long)}, but the watermark may pass open locks, which the
   * caller then stores with it. A store that overrides this must meet three conditions:
   *
   * <ul>
   *   <li>If a lock's transaction commits, {@link #readChanges} returns its {@link Decision} with a
   *       record in {@code taskRanges}.
   *   <li>No lock is more than {@link OpenLock#MAX_AGE} below the watermark.
   *   <li>The {@code handoffTs} of a predecessor that holds the record of such a lock is above
   *       every watermark that has passed the lock.
   * </ul>
   */
  default WatermarkWithLocks closeTimestampPastLocks(
      GroupId group, long baselineTs, KeyRanges taskRanges) {
    return new WatermarkWithLocks(closeTimestamp(group, baselineTs));
  }

  /**
   * Returns a prefix of {@code offsets} of about {@code maxBytes}, which is empty only if {@code
   * offsets} is. Any replica that has applied those offsets can answer, leader or not.
   *
   * @throws HistoryUnavailableException if the first offset has been truncated
   */
  ChangeBatch readChanges(GroupId group, OffsetRange offsets, int maxBytes);

  /**
   * Raises the stream's replicated cursor to {@code offset}, up to which the stream is in backup
   * storage. Does nothing if the cursor is already higher or the stream is not open.
   */
  void commitCursor(GroupId group, IncarnationId incarnation, long offset);

  /** Returns the approximate size of the changelog from {@code offset} to its end. */
  long estimateBacklogBytes(GroupId group, long offset);

  /** Returns the backlog of one group at which this node would fail a task, if it knows one. */
  default OptionalLong estimateBacklogLimitBytes() {
    return OptionalLong.empty();
  }

  /**
   * Gives the store a non-blocking source of the age of each task's oldest pending upload, by task
   * name. The store may move its groups off a node that cannot upload.
   */
  default void monitorUploads(Supplier<Map<String, Duration>> uploadAges) {}

  /**
   * Returns, without I/O, whether this node is much slower than the others. Its agent then leaves
   * the combined uploads to another node.
   */
  default boolean isOverloaded() {
    return false;
  }
}
