package io.tidemark.restore.read;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.WindowRepair;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.DamagedSnapshotException;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the latest time that a damaged backup proves, from manifests and footers alone. The result
 * is an upper bound: only the read of the data finds a damaged block, and the search then continues
 * without what that read found damaged. Not thread-safe.
 */
final class ProvableTimeSearch {
  private static final Logger logger = LoggerFactory.getLogger(ProvableTimeSearch.class);

  private final Backup backup;
  private final KeyRanges requestedRanges;
  private final Set<Long> damagedSnapshotTimes = new HashSet<>();
  private final List<DamagedBackupException> failures = new ArrayList<>();

  /** The bound for reads through the compacted logs. */
  private long compactedLimitTs;

  /** The bound for reads of the segments alone. */
  private long segmentLimitTs;

  /** A missing or damaged window is rebuilt in memory. */
  ProvableTimeSearch(
      ObjectStore store,
      BackupLayout layout,
      Encryption encryption,
      long limitTs,
      KeyRanges requestedRanges) {
    this.backup = openBackup(store, layout, encryption);
    this.requestedRanges = requestedRanges;
    compactedLimitTs = Math.min(limitTs, backup.getCheckpointTs());
    segmentLimitTs = compactedLimitTs;
  }

  private static Backup openBackup(ObjectStore store, BackupLayout layout, Encryption encryption) {
    try {
      return Backup.open(store, layout, encryption);
    } catch (DamagedObjectException _) {
      Backup rebuilt = WindowRepair.rebuildWindow(store, layout, encryption).backup();
      return rebuilt.pinWindow(rebuilt.window());
    }
  }

  /** Applies {@code read} to the latest point, and to the next one while it finds new damage. */
  <T> T readLatestPoint(Function<RecoveryPoint, T> read) {
    while (true) {
      RecoveryPoint point = findLatestPoint();
      try {
        return read.apply(point);
      } catch (UnprovenTimeException | DamagedSnapshotException e) {
        if (!excludeDamage(point, e)) {
          throw e;
        }
        failures.add(e);
        logger.warn("Reading again without the damaged object: {}", e.getMessage());
      }
    }
  }

  /** Returns false if {@code failure} does not rule out {@code point}. */
  private boolean excludeDamage(RecoveryPoint point, DamagedBackupException failure) {
    if (!(failure instanceof UnprovenTimeException unproven)) {
      return damagedSnapshotTimes.add(
          point.backup().findSnapshot(point.timestamp()).getSnapshotTs());
    }
    long provenTs = unproven.getProvenTs();
    if (hasCompactedLogs(point.backup())) {
      compactedLimitTs = provenTs;
    }
    if (!hasCompactedLogs(point.backup()) || provenTs > backup.getCompactedTs()) {
      segmentLimitTs = provenTs;
    }
    return provenTs < point.timestamp();
  }

  private RecoveryPoint findLatestPoint() {
    Optional<RecoveryPoint> latest = Optional.empty();
    // Any older snapshot needs all the log that a newer one does, so the first intact one is best.
    Window.Builder window = backup.window().toBuilder();
    for (Backup view = backup; latest.isEmpty() && window.getSnapshotsCount() > 0; ) {
      latest = proveFromFooters(view, view.getEarliestTs());
      view = backup.pinWindow(window.removeSnapshots(window.getSnapshotsCount() - 1).build());
    }
    // The original segments can replace a damaged compacted log, but not a later segment.
    long latestTs = latest.map(RecoveryPoint::timestamp).orElse(Long.MIN_VALUE);
    if (latestTs <= backup.getCompactedTs() && latestTs < segmentLimitTs) {
      Backup initial =
          backup.pinWindow(Backup.createInitialWindow(backup.layout(), backup.checkpoint()));
      Optional<RecoveryPoint> original = proveFromFooters(initial, latestTs + 1);
      latest = original.isPresent() ? original : latest;
    }
    return latest.orElseThrow(failures::getFirst);
  }

  /** Returns the latest time, if any from {@code minTs}, that {@code view} proves. */
  private Optional<RecoveryPoint> proveFromFooters(Backup view, long minTs) {
    long limitTs = hasCompactedLogs(view) ? compactedLimitTs : segmentLimitTs;
    if (limitTs < view.getEarliestTs() && !failures.isEmpty()) {
      return Optional.empty();
    }
    view.checkTimestamp(limitTs);
    SnapshotEntry snapshot = view.findSnapshot(limitTs);
    if (damagedSnapshotTimes.contains(snapshot.getSnapshotTs())) {
      return Optional.empty();
    }
    try (var scanner =
        new LocalFileScanner(
            view.store(),
            view.layout().incarnation(),
            view.encryption(),
            SortResources.forProcess(),
            _ -> {})) {
      KeyRanges ranges = view.selectRanges(requestedRanges);
      var scan = new BackupScan(view, ranges, scanner.selectFooters(), ScanObserver.NONE);
      long provenTs = proveLog(scan, snapshot.getSnapshotTs(), limitTs);
      if (provenTs < minTs) {
        return Optional.empty();
      }
      scan.scanSnapshot(snapshot);
      return Optional.of(new RecoveryPoint(view, provenTs, ranges));
    } catch (DamagedBackupException e) {
      failures.add(e);
      return Optional.empty();
    }
  }

  private long proveLog(BackupScan scan, long afterTs, long untilTs) {
    try {
      scan.scanLog(afterTs, untilTs, BackupScan.Strictness.NEEDED_OBJECTS);
      return untilTs;
    } catch (UnprovenTimeException e) {
      failures.add(e);
      return e.getProvenTs();
    }
  }

  private static boolean hasCompactedLogs(Backup view) {
    return view.window().getCompactedLogsCount() > 0;
  }
}
