package io.tidemark.restore.rollback;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageUrl;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Relates a recovery point to the history that the live tasks of a cluster have backed up. */
record LiveHistory(List<TaskRecord> liveTasks) {
  static LiveHistory read(MetadataClient metadata) {
    return new LiveHistory(TaskRegistry.of(metadata).readState().listLiveTasks());
  }

  /** Returns the part of {@code ranges} that no live task backs up at {@code timestamp}. */
  KeyRanges findUnprotectedRanges(KeyRanges ranges, long timestamp) {
    return liveTasks.stream()
        .filter(task -> task.spec().startTs() <= timestamp)
        .map(task -> task.spec().ranges())
        .reduce(ranges, KeyRanges::subtract);
  }

  /** Returns whether a task that is not paused uploads to {@code backup}, which is no copy. */
  boolean isWrittenByRunningTask(Backup backup) {
    return liveTasks.stream()
            .anyMatch(
                task ->
                    task.getIncarnation().equals(backup.layout().incarnation())
                        && task.intent() != TaskIntent.PAUSE)
        && !backup.store().containsObject(backup.layout().getCopyMarkerName());
  }

  /** Returns whether a live task has {@code point} in the history of its ancestors. */
  boolean isInherited(RecoveryPoint point) {
    return liveTasks.stream().anyMatch(task -> continuesHistory(task, point));
  }

  /**
   * Counts the commits from {@code point} to the live task's checkpoint that a rollback undoes only
   * in part. Returns empty unless {@code storageUrl} is that task's and has all of these commits.
   */
  OptionalLong countCrossingCommits(
      RecoveryPoint point, StorageUrl storageUrl, SortResources resources) {
    List<HistoryPeriod> periods =
        liveTasks.stream()
            .filter(task -> StorageUrl.parse(task.spec().storageUrl()).equals(storageUrl))
            .filter(task -> point.ranges().subtract(task.spec().ranges()).isEmpty())
            .flatMap(task -> openLiveBackup(task, point).stream())
            .findFirst()
            .map(
                backup ->
                    HistoryPeriod.listPeriods(
                        backup, OptionalLong.of(point.timestamp()), backup.getCheckpointTs()))
            .orElse(List.of());
    if (periods.isEmpty()
        || periods.stream().anyMatch(period -> period.fromTs() < period.backup().getEarliestTs())) {
      return OptionalLong.empty();
    }
    var commits = new CrossingCommits(point.ranges());
    for (HistoryPeriod period : periods) {
      new BackupReader(period.backup(), resources)
          .exportChanges(period.fromTs(), period.toTs(), KeyRanges.ALL, commits::addChange);
    }
    return OptionalLong.of(commits.getCount());
  }

  /** Returns empty unless {@code task} has published a history that includes {@code point}. */
  private static Optional<Backup> openLiveBackup(TaskRecord task, RecoveryPoint point) {
    Backup source = point.backup();
    var layout = new BackupLayout(task.getName(), task.getIncarnation());
    if (layout.equals(source.layout())) {
      return Optional.of(source);
    }
    return continuesHistory(task, point)
            && new BackupCatalog(source.store()).readCheckpoint(layout).publication().isPresent()
        ? Optional.of(Backup.open(source.store(), layout, source.encryption()))
        : Optional.empty();
  }

  /** Returns whether {@code point} is in the history that {@code task} has from its ancestors. */
  private static boolean continuesHistory(TaskRecord task, RecoveryPoint point) {
    ObjectStore store = point.backup().store();
    BackupLayout source = point.backup().layout();
    var layout = new BackupLayout(source.task(), task.getIncarnation());
    while (store.containsObject(layout.getCheckpointName())) {
      Optional<ParentLink> parent = new BackupCatalog(store).readCheckpoint(layout).task().parent();
      if (parent.isEmpty() || point.timestamp() > parent.get().restoredTs()) {
        return false;
      }
      layout = new BackupLayout(source.task(), parent.get().incarnation());
      if (layout.equals(source)) {
        return true;
      }
    }
    return false;
  }
}
