package io.tidemark.restore.read;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.BackupLocation;
import io.tidemark.restore.catalog.WindowRepair;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A time and ranges to recover, and the view of the backup to recover them from. */
public record RecoveryPoint(Backup backup, long timestamp, KeyRanges ranges) {
  /** Resolves {@code target}. Finding the latest provable time reads the backup's data. */
  public static RecoveryPoint resolveTarget(
      ObjectStore store,
      BackupLocation location,
      RecoveryTarget target,
      KeyRanges requestedRanges) {
    BackupLayout layout = location.layout();
    Encryption encryption = Encryption.load(location.keysetFile());
    if (target instanceof RecoveryTarget.LatestProvable(long limitTs)) {
      return findLatestProvable(listViews(store, layout, encryption), limitTs, requestedRanges);
    }
    Backup backup = Backup.open(store, layout, encryption);
    long timestamp = target.findTimestamp().orElse(backup.getCheckpointTs());
    backup.checkTimestamp(timestamp);
    return new RecoveryPoint(backup, timestamp, backup.selectRanges(requestedRanges));
  }

  /**
   * Lists the ways to read a damaged backup: from each snapshot of the window, newest first, and
   * from the base snapshot and the segments alone. A missing or damaged window is rebuilt in
   * memory.
   */
  private static Collection<Backup> listViews(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    Backup backup;
    try {
      backup = Backup.open(store, layout, encryption);
    } catch (DamagedObjectException _) {
      backup = WindowRepair.rebuildWindow(store, layout, encryption).backup();
    }
    Set<Backup> views = new LinkedHashSet<>();
    for (Window.Builder window = backup.window().toBuilder();
        window.getSnapshotsCount() > 0;
        window.removeSnapshots(window.getSnapshotsCount() - 1)) {
      views.add(backup.withWindow(window.build()));
    }
    views.add(backup.withWindow(Backup.createInitialWindow(layout, backup.checkpoint())));
    return views;
  }

  private static RecoveryPoint findLatestProvable(
      Collection<Backup> views, long limitTs, KeyRanges requestedRanges) {
    List<RecoveryPoint> provenPoints = new ArrayList<>();
    List<DamagedBackupException> failures = new ArrayList<>();
    for (Backup view : views) {
      long timestamp = Math.min(limitTs, view.getCheckpointTs());
      try {
        new BackupReader(view, SortResources.forProcess()).proveState(timestamp, requestedRanges);
        return new RecoveryPoint(view, timestamp, view.selectRanges(requestedRanges));
      } catch (UnprovenTimeException e) {
        failures.add(e);
        if (e.getProvenTs() >= view.getEarliestTs()) {
          provenPoints.add(
              new RecoveryPoint(view, e.getProvenTs(), view.selectRanges(requestedRanges)));
        }
      } catch (DamagedBackupException e) {
        failures.add(e);
      }
    }
    return provenPoints.stream()
        .max(Comparator.comparingLong(RecoveryPoint::timestamp))
        .orElseThrow(failures::getFirst);
  }
}
