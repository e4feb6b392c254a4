package io.tidemark.cli.backup;

import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Usage;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.runtime.text.JsonTimestamp;

/**
 * The state of a backup after a maintenance command.
 *
 * @param deletionPending whether replaced objects remain because their grace period has not ended
 */
record MaintenanceResult(
    String incarnation,
    @JsonTimestamp long earliestTs,
    @JsonTimestamp long compactedTs,
    @JsonTimestamp long checkpointTs,
    int snapshotCount,
    int compactedLogCount,
    long deletedObjectCount,
    long deletedBytes,
    boolean deletionPending) {
  /** Deletes the garbage of {@code backup} and describes what remains. */
  static MaintenanceResult collectGarbage(BackupMaintainer maintainer, Backup backup) {
    Usage deleted = maintainer.collectGarbage(backup);
    Backup current = Backup.open(backup.store(), backup.layout(), backup.encryption());
    Window window = current.window();
    return new MaintenanceResult(
        backup.layout().incarnation().value(),
        current.getEarliestTs(),
        current.getCompactedTs(),
        current.getCheckpointTs(),
        window.getSnapshotsCount(),
        window.getCompactedLogsCount(),
        deleted.objectCount(),
        deleted.storedBytes(),
        window.getRetirementsCount() > 0);
  }

  String formatText() {
    return "Incarnation %s is restorable from %s to %s.%nCompacted up to %s.%nDeleted %,d objects, %,d bytes.%s"
        .formatted(
            incarnation,
            Timestamps.format(earliestTs),
            Timestamps.format(checkpointTs),
            Timestamps.format(compactedTs),
            deletedObjectCount,
            deletedBytes,
            deletionPending
                ? " After the grace period, the compactor or another run of this command deletes the other replaced objects."
                : "");
  }
}
