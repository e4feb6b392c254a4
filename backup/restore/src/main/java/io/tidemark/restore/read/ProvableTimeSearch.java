package io.tidemark.restore.read;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.scan.DamagedSnapshotException;
import io.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the latest time that a damaged backup proves. A {@link FooterSearch} gives an upper bound:
 * only the read of the data finds a damaged block, and the search then continues without it.
 *
 * <p>Maintenance may delete objects meanwhile, and those are in no later window. A failure thus
 * counts as damage only if no window has changed, or if it repeats. Not thread-safe.
 */
final class ProvableTimeSearch {
  private static final Logger logger = LoggerFactory.getLogger(ProvableTimeSearch.class);

  private final ObjectStore store;
  private final BackupLayout layout;
  private final Encryption encryption;
  private final long requestedLimitTs;
  private final KeyRanges requestedRanges;
  private final BlockDamage damage = new BlockDamage();
  private final List<DamagedBackupException> readFailures = new ArrayList<>();

  /** The windows of the task as they were before {@link #backup} was opened. */
  private Map<BackupLayout, Optional<String>> windowEtags;

  private Backup backup;
  private long limitTs;

  /** A missing or damaged window is rebuilt in memory. */
  ProvableTimeSearch(
      ObjectStore store,
      BackupLayout layout,
      Encryption encryption,
      long limitTs,
      KeyRanges requestedRanges) {
    this.store = store;
    this.layout = layout;
    this.encryption = encryption;
    this.requestedLimitTs = limitTs;
    this.requestedRanges = requestedRanges;
    this.windowEtags = new BackupCatalog(store).readWindowEtags(layout.task());
    this.backup = WindowRepair.openOrRebuild(store, layout, encryption);
    this.limitTs = Math.min(limitTs, backup.getCheckpointTs());
  }

  /** Applies {@code read} to the latest point, and to the next one while it finds new damage. */
  <T> T readLatestPoint(Function<RecoveryPoint, T> read) {
    Set<String> failureMessages = new HashSet<>();
    while (true) {
      RecoveryPoint point = findLatestPoint();
      try {
        return read.apply(point);
      } catch (UnprovenTimeException | DamagedSnapshotException | DamagedObjectException e) {
        if (reopenIfChanged() && failureMessages.add(String.valueOf(e.getMessage()))) {
          logger.warn("Reading again, because maintenance has run meanwhile: {}", e.getMessage());
          continue;
        }
        // The read of a view that is not pinned follows the stored window.
        Backup view =
            point.backup().isWindowPinned() || point.timestamp() < backup.getEarliestTs()
                ? point.backup()
                : backup;
        if (!damage.recordFailure(view, point.timestamp(), e)) {
          throw e;
        }
        readFailures.add(e);
        logger.warn("Reading again without the damaged object: {}", e.getMessage());
      }
    }
  }

  private RecoveryPoint findLatestPoint() {
    Set<String> outcomes = new HashSet<>();
    while (true) {
      backup.checkTimestamp(limitTs);
      var search = new FooterSearch(backup, limitTs, requestedRanges, damage);
      Optional<RecoveryPoint> latest = search.findLatestPoint();
      Optional<Long> latestTs = latest.map(RecoveryPoint::timestamp);
      if (latestTs.equals(Optional.of(limitTs))) {
        return latest.get();
      }
      List<DamagedBackupException> failures =
          Stream.concat(readFailures.stream(), search.listFailures().stream()).toList();
      String outcome = latestTs + " " + search.listFailures().stream().findFirst();
      if (!outcomes.add(outcome) || !reopenIfChanged()) {
        RecoveryPoint point = latest.orElseThrow(failures::getFirst);
        logger.warn(
            "Selecting {} instead of {}, because of damage: {}",
            Timestamps.format(point.timestamp()),
            Timestamps.format(limitTs),
            failures.getFirst().getMessage());
        return point;
      }
    }
  }

  /** Returns whether a window has changed, which may be that of an ancestor. */
  private boolean reopenIfChanged() {
    Map<BackupLayout, Optional<String>> current =
        new BackupCatalog(store).readWindowEtags(layout.task());
    if (current.equals(windowEtags)) {
      return false;
    }
    windowEtags = current;
    backup = WindowRepair.openOrRebuild(store, layout, encryption);
    if (limitTs < backup.getEarliestTs()) {
      limitTs = Math.min(requestedLimitTs, backup.getCheckpointTs());
    }
    return true;
  }
}
