package io.tidemark.compactor;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.window.WindowTransitions;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** The pure functions that decide what a copy takes from its source. They only ever add to it. */
final class CopyTransitions {
  private CopyTransitions() {}

  /** Returns the first window of a copy: what {@code source} uses, without what it deletes. */
  static Window createWindow(Window source) {
    return Window.newBuilder()
        .setEarliestTs(source.getEarliestTs())
        .addAllSnapshots(source.getSnapshotsList())
        .addAllCompactedLogs(source.getCompactedLogsList())
        .setFlushIntervalMillis(source.getFlushIntervalMillis())
        .build();
  }

  /** Appends the logs of {@code source} that continue {@code copy}, and their newer snapshots. */
  static Window extendWindow(Window copy, Window source) {
    Window next = copy;
    for (CompactedLogEntry log : source.getCompactedLogsList()) {
      if (log.getAfterTs() == getCompactedTs(next)) {
        next = WindowTransitions.addCompactedLog(next, log);
      }
    }
    for (SnapshotEntry snapshot : source.getSnapshotsList()) {
      if (snapshot.getSnapshotTs() <= getCompactedTs(next)) {
        next = WindowTransitions.addSnapshot(next, snapshot);
      }
    }
    return WindowTransitions.setFlushInterval(next, source.getFlushIntervalMillis());
  }

  /**
   * Throws {@link DamagedBackupException} if {@code source} has expired what {@code copy} lacks.
   */
  static void checkContinuity(Window copy, Window source) {
    if (source.getCompactedLogsCount() > 0
        && source.getCompactedLogs(0).getAfterTs() > getCompactedTs(copy)) {
      throw new DamagedBackupException(
          "the source no longer has its log from %s to %s, so this copy cannot continue; it stays restorable. Start another copy with a new --destination"
              .formatted(
                  Timestamps.format(getCompactedTs(copy)),
                  Timestamps.format(source.getCompactedLogs(0).getAfterTs())));
    }
  }

  /**
   * Returns the first time from {@code compactedTs} on at which a log of {@code source} starts or
   * ends. A copy can take the later logs once it is compacted up to that time.
   */
  static Optional<Long> findLogBoundary(Window source, long compactedTs) {
    return source.getCompactedLogsList().stream()
        .flatMap(log -> Stream.of(log.getAfterTs(), log.getUntilTs()))
        .filter(boundaryTs -> boundaryTs >= compactedTs)
        .findFirst();
  }

  /** Returns the log of {@code source} around {@code compactedTs}, if its segments are deleted. */
  static Optional<CompactedLogEntry> findLogWithoutSegments(Window source, long compactedTs) {
    return source.getCompactedLogsList().stream()
        .filter(log -> log.getAfterTs() < compactedTs && compactedTs < log.getUntilTs())
        .filter(
            log ->
                source.getRetirementsList().stream()
                    .noneMatch(retirement -> retirement.getSegmentsUntilTs() == log.getUntilTs()))
        .findFirst();
  }

  static long getCompactedTs(Window window) {
    return window.getCompactedLogsCount() == 0
        ? window.getSnapshots(0).getSnapshotTs()
        : window.getCompactedLogsList().getLast().getUntilTs();
  }

  /**
   * Returns the checkpoint that replaces {@code copy}.
   *
   * @param retention empty to keep that of the copy
   * @throws DamagedBackupException if {@code source} is not a later version of the same checkpoint
   * @throws InvalidInputException if {@code copy} has been closed and {@code source} is later
   */
  static Checkpoint advanceCheckpoint(
      Checkpoint copy, Checkpoint source, Optional<Duration> retention) {
    TaskDescriptor task = copy.task();
    if (source.getBaselineTs() < copy.getBaselineTs()) {
      throw new DamagedBackupException(
          "the source's checkpoint %s is lower than the copy's %s; the copy is unchanged"
              .formatted(
                  Timestamps.format(source.getBaselineTs()),
                  Timestamps.format(copy.getBaselineTs())));
    }
    if (!isSameTask(task, source.task())) {
      throw new DamagedBackupException(
          "the source's checkpoint describes %s, but the copy is of %s; the copy is unchanged"
              .formatted(source.task(), task));
    }
    boolean isSameTime = source.findCheckpointTs().equals(copy.findCheckpointTs());
    boolean isClosed = copy.getState() == CheckpointState.REMOVED;
    if (isClosed && !isSameTime) {
      throw new InvalidInputException(
          "the copy of incarnation %s has been closed, so it cannot advance to %s; choose another --destination"
              .formatted(copy.getIncarnation(), Timestamps.format(source.getBaselineTs())));
    }
    // At the same time only the state changes, so the copy keeps the publication that it verified.
    Checkpoint published = isSameTime ? copy : source;
    Checkpoint newest = !isClosed && source.revision() > copy.revision() ? source : published;
    return new Checkpoint(
        task.withRetention(retention.or(task::retention)),
        newest.revision(),
        newest.owner(),
        newest.lifecycle(),
        published.publication(),
        published.streams());
  }

  /** A rebuilt checkpoint has lost settings of its task. The copy keeps its own. */
  private static boolean isSameTask(TaskDescriptor copy, TaskDescriptor source) {
    if (copy.isRebuilt() || source.isRebuilt()) {
      return source.incarnation().equals(copy.incarnation())
          && source.encrypted() == copy.encrypted();
    }
    return source.withRetention(copy.retention()).equals(copy);
  }
}
