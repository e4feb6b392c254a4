package io.tidemark.agent.flush;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.registry.task.TaskRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens one incarnation's streams and closes timestamps, in all groups in parallel. Thread-safe.
 */
final class WatermarkCollector {
  private static final Logger logger = LoggerFactory.getLogger(WatermarkCollector.class);

  /**
   * A fresh watermark of one stream.
   *
   * @param storedOffsets what the stream had in storage when it was last opened
   */
  record ClosedStream(OffsetRange storedOffsets, WatermarkWithLocks closed) {}

  private final ChangeFeed feed;
  private final Supplier<TaskRecord> currentTask;
  private final ExecutorService executor;
  private final boolean storesLocks;
  private final Map<GroupId, OffsetRange> openStreams = new ConcurrentHashMap<>();
  private final Map<GroupId, String> errors = new ConcurrentHashMap<>();

  WatermarkCollector(
      ChangeFeed feed,
      Supplier<TaskRecord> currentTask,
      ExecutorService executor,
      boolean storesLocks) {
    this.storesLocks = storesLocks;
    this.feed = feed;
    this.currentTask = currentTask;
    this.executor = executor;
  }

  /**
   * Returns a result for each of {@code groups} that answers, and records the errors of the others.
   */
  Map<GroupId, ClosedStream> closeStreams(Set<GroupId> groups)
      throws InterruptedException, ExecutionException {
    // Most nodes lead one group, which needs no other thread.
    List<Future<Optional<ClosedStream>>> calls =
        groups.stream()
            .map(
                group ->
                    groups.size() == 1
                        ? CompletableFuture.completedFuture(closeStream(group))
                        : executor.submit(() -> closeStream(group)))
            .toList();
    Map<GroupId, ClosedStream> streams = new HashMap<>();
    for (Future<Optional<ClosedStream>> call : calls) {
      call.get().ifPresent(stream -> streams.put(stream.closed().watermark().group(), stream));
    }
    return streams;
  }

  /** Makes the next call read each committed cursor again, which another leader may have raised. */
  void invalidateCursors() {
    openStreams.clear();
  }

  /** Returns why the latest call for {@code group} failed, or empty if it succeeded. */
  Optional<String> findError(GroupId group) {
    return Optional.ofNullable(errors.get(group));
  }

  private Optional<ClosedStream> closeStream(GroupId group) {
    TaskRecord task = currentTask.get();
    try {
      OffsetRange storedOffsets = openStreams.get(group);
      if (storedOffsets == null) {
        // The hold, unlike the start time, is also accepted by a group created after the task.
        storedOffsets =
            feed.openStream(group, task.getIncarnation(), task.registryVersion(), task.holdTs());
        openStreams.put(group, storedOffsets);
      }
      KeyRanges ranges = task.spec().ranges();
      WatermarkWithLocks closed =
          storesLocks
              ? feed.closeTimestampPastLocks(group, task.holdTs(), ranges)
              : new WatermarkWithLocks(feed.closeTimestamp(group, task.holdTs()));
      errors.remove(group);
      return Optional.of(
          new ClosedStream(
              storedOffsets,
              new WatermarkWithLocks(closed.watermark().foldRecentLocks(ranges), closed.locks())));
    } catch (TidemarkException e) {
      if (errors.put(group, String.valueOf(e.getMessage())) == null) {
        logger.info("Cannot flush group {} of task {}: {}", group, task.getName(), e.getMessage());
      }
      return Optional.empty();
    }
  }
}
