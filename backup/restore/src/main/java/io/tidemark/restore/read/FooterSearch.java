package io.tidemark.restore.read;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.DamagedSnapshotException;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * One search for the latest time that manifests and footers prove. It tries the given window, and
 * then the snapshots and logs that exist without being named there. It never selects a time before
 * the earliest time of the given window. Not thread-safe.
 */
final class FooterSearch {
  private final Backup backup;
  private final long limitTs;
  private final KeyRanges requestedRanges;
  private final BlockDamage damage;
  private final List<DamagedBackupException> failures = new ArrayList<>();
  private Optional<RecoveryPoint> latest = Optional.empty();

  FooterSearch(Backup backup, long limitTs, KeyRanges requestedRanges, BlockDamage damage) {
    this.backup = backup;
    this.limitTs = limitTs;
    this.requestedRanges = requestedRanges;
    this.damage = damage;
  }

  /** Among views that prove the same time, it prefers the given window. */
  Optional<RecoveryPoint> findLatestPoint() {
    searchWindow(backup);
    if (!hasReachedLimit() && hasUnnamedDirectories()) {
      rebuildWindow().ifPresent(this::searchWindow);
    }
    return latest;
  }

  /** Lists the damage that the search has met, in order. */
  List<DamagedBackupException> listFailures() {
    return List.copyOf(failures);
  }

  private boolean hasReachedLimit() {
    return latest.filter(point -> point.timestamp() == limitTs).isPresent();
  }

  private boolean hasUnnamedDirectories() {
    Set<String> names = Set.copyOf(StoredDirectory.listNamedDirectories(backup.window()));
    return StoredDirectory.listDirectories(backup).stream()
        .anyMatch(directory -> !names.contains(directory.name()));
  }

  private Optional<Backup> rebuildWindow() {
    try {
      Window window =
          WindowRepair.rebuildWindow(backup.store(), backup.layout(), backup.encryption())
              .backup()
              .window();
      long earliestTs = Math.max(window.getEarliestTs(), backup.getEarliestTs());
      return Optional.of(backup.pinWindow(window.toBuilder().setEarliestTs(earliestTs).build()));
    } catch (DamagedBackupException e) {
      failures.add(e);
      return Optional.empty();
    }
  }

  /**
   * Any older snapshot needs all the log that a newer one does, so the first intact one is best.
   */
  private void searchWindow(Backup initial) {
    Window.Builder window = initial.window().toBuilder();
    for (Backup view = initial;
        window.getSnapshotsCount() > 0 && window.getSnapshots(0).getSnapshotTs() <= limitTs;
        view = initial.pinWindow(window.removeSnapshots(window.getSnapshotsCount() - 1).build())) {
      SnapshotEntry snapshot = view.findSnapshot(limitTs);
      try {
        if (!damage.excludesSnapshot(snapshot)) {
          searchFromSnapshot(view, snapshot);
          return;
        }
      } catch (DamagedBackupException e) {
        failures.add(e);
      }
    }
  }

  /** Throws {@link DamagedBackupException} if {@code snapshot} is damaged. */
  private void searchFromSnapshot(Backup view, SnapshotEntry snapshot) {
    KeyRanges ranges = view.selectRanges(requestedRanges);
    try (var scanner =
        new LocalFileScanner(
            view.store(),
            view.layout().incarnation(),
            view.encryption(),
            SortResources.forProcess(),
            _ -> {})) {
      Function<Backup, BackupScan> createScan =
          source -> new BackupScan(source, ranges, scanner.selectFooters(), ScanObserver.NONE);
      var point = new RecoveryPoint(view, proveLog(view, createScan, snapshot), ranges);
      if (point.timestamp() < limitTs) {
        // The original segments can replace a damaged compacted log and all later ones.
        Backup shortened = omitLogsAfter(view, point.timestamp());
        if (!shortened.window().equals(view.window())) {
          long provenTs = proveLog(shortened, createScan, snapshot);
          point =
              provenTs > point.timestamp() ? new RecoveryPoint(shortened, provenTs, ranges) : point;
        }
      }
      if (point.timestamp() >= view.getEarliestTs()
          && point.timestamp() > latest.map(RecoveryPoint::timestamp).orElse(Long.MIN_VALUE)) {
        if (view.isInherited(snapshot)) {
          latest = Optional.of(searchParent(point));
        } else {
          createScan.apply(view).scanSnapshot(snapshot);
          latest = Optional.of(point);
        }
      }
    }
  }

  /** Returns {@code point} with a view of the parent that proves exactly the restored time. */
  private RecoveryPoint searchParent(RecoveryPoint point) {
    Backup child = point.backup();
    ParentLink link = child.getParentLink();
    try {
      var layout = new BackupLayout(child.layout().task(), link.incarnation());
      // This checks the link against the base manifest and the parent's window.
      Backup parent =
          child
              .pinParent(WindowRepair.openOrRebuild(child.store(), layout, child.encryption()))
              .openParent();
      var search =
          new FooterSearch(parent, link.restoredTs(), point.ranges(), damage.getParentDamage());
      Backup view =
          search
              .findLatestPoint()
              .filter(found -> found.timestamp() == link.restoredTs())
              .orElseThrow(
                  () ->
                      search.failures.stream()
                          .findFirst()
                          .orElseGet(() -> new DamagedBackupException("a block is damaged")))
              .backup();
      return view.isWindowPinned()
          ? new RecoveryPoint(child.pinParent(view), point.timestamp(), point.ranges())
          : point;
    } catch (DamagedBackupException e) {
      throw DamagedSnapshotException.forParent(
          child.checkpoint().task().startTs(), point.ranges().getSpan(), link.incarnation(), e);
    }
  }

  private long proveLog(
      Backup view, Function<Backup, BackupScan> createScan, SnapshotEntry snapshot) {
    long afterTs = snapshot.getSnapshotTs();
    long untilTs = Math.min(limitTs, damage.findLimitTs(view, afterTs));
    try {
      createScan.apply(view).scanLog(afterTs, untilTs, BackupScan.Strictness.NEEDED_OBJECTS);
      return untilTs;
    } catch (UnprovenTimeException e) {
      failures.add(e);
      return e.getProvenTs();
    }
  }

  /** Keeps the logs up to {@code provenTs}, as far as the last one with an intact replay state. */
  private static Backup omitLogsAfter(Backup view, long provenTs) {
    List<CompactedLogEntry> logs =
        view.window().getCompactedLogsList().reversed().stream()
            .dropWhile(log -> log.getUntilTs() > provenTs || !hasReplayState(view, log))
            .toList()
            .reversed();
    return view.pinWindow(
        view.window().toBuilder().clearCompactedLogs().addAllCompactedLogs(logs).build());
  }

  private static boolean hasReplayState(Backup view, CompactedLogEntry log) {
    try {
      var _ = view.readReplayState(log);
      return true;
    } catch (DamagedObjectException _) {
      return false;
    }
  }
}
