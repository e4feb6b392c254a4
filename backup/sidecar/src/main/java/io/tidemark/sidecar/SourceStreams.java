package io.tidemark.sidecar;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.registry.task.HistoryGap;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.timeline.Timeline;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The cursors of all tasks, and the history that they need. Thread-safe. */
final class SourceStreams {
  /** Lets a task that is being registered find its start time. */
  private static final Duration MIN_HISTORY = Duration.ofMinutes(5);

  private final ChangeSource source;
  private final Timeline timeline;
  private final StoredStreamReader storedStreams;
  private final TaskRegistry registry;
  private final Document<StreamCursors> cursors;

  /** The highest offset that this process has read, and may still be uploading; 0 if none. */
  private final AtomicLong maxReadOffset = new AtomicLong();

  SourceStreams(
      MetadataClient metadata,
      ChangeSource source,
      Timeline timeline,
      StoredStreamReader storedStreams) {
    this.storedStreams = storedStreams;
    this.source = source;
    this.timeline = timeline;
    registry = TaskRegistry.of(metadata);
    cursors = metadata.openDocument("stream-cursors", StreamCursors.class, StreamCursors.EMPTY);
  }

  /**
   * Opens the stream unless it is open, and returns its stored offsets. Fails the task if the
   * source cannot continue from them, or if the timeline contradicts the storage.
   */
  @CanIgnoreReturnValue
  OffsetRange openStream(GroupId group, IncarnationId incarnation) {
    TaskRecord task =
        registry
            .readState()
            .findTask(incarnation)
            .filter(TaskRecord::isLive)
            .orElseThrow(
                () -> new UnavailableException("incarnation " + incarnation + " has ended"));
    try {
      OffsetRange offsets = synchronizeCursor(group, task);
      try {
        checkSourceHistory(group, offsets.last());
      } catch (HistoryUnavailableException e) {
        // The checkpoint may have advanced meanwhile, and so have permitted a compaction.
        if (synchronizeCursor(group, task).last() > offsets.last()) {
          throw new UnavailableException("the cursor of group " + group + " has advanced", e);
        }
        throw e;
      }
      return offsets;
    } catch (HistoryUnavailableException e) {
      failTask(task, e);
      throw e;
    }
  }

  /**
   * Raises the cursor to the offset in the checkpoint, which the owner's feedback trails.
   *
   * @throws HistoryUnavailableException if storage has a timestamp that the timeline has lost. The
   *     versions since then would be uploaded again with other timestamps.
   */
  private OffsetRange synchronizeCursor(GroupId group, TaskRecord task) {
    StoredStreamReader.StoredStream stored = storedStreams.readStream(task.spec(), group);
    timeline.invalidatePages();
    OffsetRange offsets = readOrCreateStream(group, task);
    long storedOffset = Math.max(offsets.last(), stored.recordedOffset().orElse(0));
    try {
      Stream.concat(stored.uploadedOffsets().stream(), Stream.of(storedOffset))
          .filter(offset -> offset > offsets.last())
          .forEach(timeline::checkMapped);
      if (stored.checkpointTs().orElse(0) > storedOffset) {
        timeline.checkClosed(storedOffset, stored.checkpointTs().getAsLong());
      }
    } catch (HistoryUnavailableException e) {
      // A paused process can find its pages deleted, because another has advanced the cursor.
      if (readOrCreateStream(group, task).last() > offsets.last()) {
        throw new UnavailableException("the cursor of group " + group + " has advanced", e);
      }
      throw e;
    }
    raiseCursor(group, task.getIncarnation(), storedOffset);
    return new OffsetRange(offsets.first(), storedOffset);
  }

  private void checkSourceHistory(GroupId group, long offset) {
    source
        .openReader(PartitionAssignment.toPartition(group), timeline.readInterval(offset).start())
        .close();
  }

  private OffsetRange readOrCreateStream(GroupId group, TaskRecord task) {
    return cursors
        .readValue()
        .findStream(task.getIncarnation(), group)
        .orElseGet(() -> createStream(group, task));
  }

  /** Starts at an entry, so that the offset of no later watermark is below the first offset. */
  private OffsetRange createStream(GroupId group, TaskRecord task) {
    long offset = timeline.readInterval(task.spec().startTs()).startTs();
    return cursors
        .updateValue(current -> current.openStream(task.getIncarnation(), group, offset))
        .findStream(task.getIncarnation(), group)
        .orElseThrow();
  }

  void raiseCursor(GroupId group, IncarnationId incarnation, long offset) {
    cursors.updateValue(current -> current.raiseCursor(incarnation, group, offset));
  }

  /** Fails the tasks whose cursor in {@code group} has not passed {@code offset}. */
  void failTasksThatNeed(GroupId group, long offset, HistoryUnavailableException cause) {
    StreamCursors current = cursors.readValue();
    for (TaskRecord task : registry.readState().listLiveTasks()) {
      if (current
          .findStream(task.getIncarnation(), group)
          .filter(stored -> stored.last() <= offset)
          .isPresent()) {
        failTaskThatNeeds(task, group, offset, cause);
      }
    }
  }

  private void failTaskThatNeeds(
      TaskRecord task, GroupId group, long offset, HistoryUnavailableException cause) {
    try {
      if (synchronizeCursor(group, task).last() <= offset) {
        failTask(task, cause);
      }
    } catch (HistoryUnavailableException e) {
      failTask(task, e);
    } catch (TidemarkException e) {
      // The task's next run opens its stream and decides then. Other tasks must not wait for that.
      cause.addSuppressed(e);
    }
  }

  /**
   * Fails the tasks whose base snapshot is at {@code startTs} and unfinished. A paused process can
   * resume a scan that another has completed, and whose version the source may then discard.
   */
  void failTasksStartedAt(GroupId group, long startTs, HistoryUnavailableException cause) {
    registry.readState().listLiveTasks().stream()
        .filter(task -> task.spec().startTs() == startTs)
        .filter(task -> storedStreams.readStream(task.spec(), group).checkpointTs().isEmpty())
        .forEach(task -> failTask(task, cause));
  }

  /** Fails the tasks that cannot notice their loss of history by reading {@code groups}. */
  void checkTasks(Set<GroupId> groups) {
    checkReadOffset();
    long originTs = timeline.getCachedPage().originTs();
    for (TaskRecord task : registry.getCachedState().listLiveTasks()) {
      if (task.intent() == TaskIntent.PAUSE || task.spec().startTs() < originTs) {
        groups.forEach(group -> checkTask(group, task));
      }
    }
  }

  void recordReadOffset(long offset) {
    maxReadOffset.accumulateAndGet(offset, Math::max);
  }

  /**
   * Fails the tasks if the timeline has lost an offset that this process has read. Its upload may
   * land after another sidecar has checked the storage, because a standby keeps retrying.
   */
  private void checkReadOffset() {
    long offset = maxReadOffset.get();
    if (offset == 0) {
      return;
    }
    timeline.invalidatePages();
    try {
      if (timeline.isMapped(offset)) {
        return;
      }
      registry.readState().listLiveTasks().stream()
          .filter(task -> task.spec().startTs() < offset)
          .forEach(task -> failTask(task, Timeline.createLossException(offset)));
    } catch (HistoryUnavailableException _) {
      // Every cursor has passed the offset's page, or the source was replaced.
    }
    maxReadOffset.compareAndSet(offset, 0);
  }

  /** Reads storage only if the source cannot continue from the cursor. */
  private void checkTask(GroupId group, TaskRecord task) {
    try {
      checkSourceHistory(group, readOrCreateStream(group, task).last());
    } catch (HistoryUnavailableException _) {
      openStream(group, task.getIncarnation());
    }
  }

  /** Drops the cursors of ended tasks, and the history that precedes every remaining cursor. */
  void releaseHistory() {
    long limitTs = Timestamps.minus(timeline.readClosedTs(), MIN_HISTORY);
    // The registry is read after the cursors, so it knows the task of each.
    StreamCursors current =
        cursors.updateValue(
            stored -> {
              Set<IncarnationId> live = registry.readState().listLiveIncarnations();
              return stored.removeStreams(incarnation -> !live.contains(incarnation));
            });
    for (TaskRecord task : registry.readState().listLiveTasks()) {
      for (int partition = 0; partition < source.listPartitions().size(); partition++) {
        long neededTs =
            current
                .findStream(task.getIncarnation(), PartitionAssignment.toGroup(partition))
                .map(OffsetRange::last)
                .orElse(task.spec().startTs());
        limitTs = Math.min(limitTs, neededTs);
      }
      if (task.holdsOldVersions()) {
        limitTs = Math.min(limitTs, task.spec().startTs());
      }
    }
    if (limitTs >= timeline.getCachedPage().originTs()) {
      source.releaseHistory(timeline.readInterval(limitTs).start());
    }
    timeline.deletePagesBefore(limitTs);
  }

  private void failTask(TaskRecord task, HistoryUnavailableException cause) {
    failTask(registry, task, cause);
  }

  static void failTask(TaskRegistry registry, TaskRecord task, HistoryUnavailableException cause) {
    registry.failTask(
        task.getIncarnation(),
        cause.permitsRestart()
            ? HistoryGap.formatFailure(String.valueOf(cause.getMessage()))
            : "the source has lost history that the task needs: %s; start a new task"
                .formatted(cause.getMessage()));
  }
}
