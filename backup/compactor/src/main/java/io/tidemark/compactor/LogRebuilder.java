package io.tidemark.compactor;

import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Inventory;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.WindowTransitions;
import java.util.List;
import java.util.UUID;

/**
 * Writes a damaged compacted log again from its segments, which garbage collection keeps when it
 * finds the damage. The new objects go into the log's own directory: a collector may delete any
 * other directory of that period at any later time.
 */
public final class LogRebuilder {
  private final FileOperations operations;

  LogRebuilder(FileOperations operations) {
    this.operations = operations;
  }

  /** Reads the logs whose segments have not been deleted, and returns the damaged ones in order. */
  public List<CompactedLogEntry> listDamagedLogs(Backup backup) {
    return backup.window().getCompactedLogsList().stream()
        .filter(
            log ->
                backup.window().getRetirementsList().stream()
                    .anyMatch(retirement -> retirement.getSegmentsUntilTs() == log.getUntilTs()))
        .filter(log -> isDamaged(backup, log))
        .toList();
  }

  /** Returns the resulting backup, or throws and keeps the window unless the segments prove it. */
  public Backup rebuildLog(Backup backup, CompactedLogEntry damaged) {
    Window window = backup.window();
    Backup earlier =
        backup.pinWindow(
            window.toBuilder()
                .setEarliestTs(Math.min(window.getEarliestTs(), damaged.getAfterTs()))
                .clearCompactedLogs()
                .addAllCompactedLogs(
                    window.getCompactedLogsList().stream()
                        .filter(log -> log.getUntilTs() <= damaged.getAfterTs())
                        .toList())
                .build());
    if (earlier.getCompactedTs() != damaged.getAfterTs()) {
      throw new DamagedObjectException(
          damaged.getManifestName(),
          "belongs to a damaged log that cannot be rebuilt, because the window lacks the previous log; put its objects back");
    }
    String directory = StoredDirectory.getDirectoryName(damaged.getManifestName());
    CompactedLogEntry rebuilt =
        LogCompactor.writeLog(
            backup,
            damaged.toBuilder().setManifestName(directory + "manifest-" + UUID.randomUUID()),
            directory + "replay-state-" + UUID.randomUUID(),
            operations.writeLogFiles(earlier, damaged.getUntilTs(), directory));
    Inventory.checkLog(backup, rebuilt);
    return BackupWrites.updateWindow(
        backup, current -> WindowTransitions.replaceCompactedLog(current, damaged, rebuilt));
  }

  private boolean isDamaged(Backup backup, CompactedLogEntry log) {
    try {
      new ReplacementCheck(backup, operations).checkLogs(log.getAfterTs(), log.getUntilTs());
      return false;
    } catch (DamagedObjectException _) {
      return true;
    }
  }
}
