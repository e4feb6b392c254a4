package io.tidemark.compactor;

import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Inventory;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.WindowRepair;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Reads every byte of the snapshots and logs that replace other objects, before those are deleted.
 * Each method throws {@link DamagedObjectException} on damage, and skips what this instance has
 * read already. Not thread-safe.
 */
final class ReplacementCheck {
  /** Each read holds a request of about 4 MiB, and a compactor runs three checks at once. */
  private static final int PARALLEL_FILE_READS =
      Math.clamp(Runtime.getRuntime().maxMemory() / (64 << 20), 1, 16);

  private final Backup backup;
  private final FileOperations operations;
  private final NavigableMap<Long, CompactedLogEntry> logsByUntilTs = new TreeMap<>();
  private final Set<String> checkedManifests = new HashSet<>();

  ReplacementCheck(Backup backup, FileOperations operations) {
    this.operations = operations;
    this.backup = backup;
    backup.window().getCompactedLogsList().forEach(log -> logsByUntilTs.put(log.getUntilTs(), log));
  }

  /** Checks what serves the times of {@code retired}, or the next ones if those are given up. */
  void checkReplacements(StoredDirectory retired) {
    SnapshotEntry oldest = backup.window().getSnapshots(0);
    if (retired.afterTs() < oldest.getSnapshotTs()) {
      checkSnapshot(oldest);
    } else if (retired.kind() == StoredDirectory.Kind.SNAPSHOT) {
      checkState(retired.afterTs());
    }
    if (retired.kind() == StoredDirectory.Kind.COMPACTED_LOG) {
      checkNoGap(retired.afterTs(), retired.untilTs());
      checkLogs(retired.afterTs(), retired.untilTs());
    }
  }

  /** Checks the snapshot and the logs that a restore to {@code timestamp} reads. */
  void checkState(long timestamp) {
    SnapshotEntry base = backup.findSnapshot(timestamp);
    checkSnapshot(base);
    checkNoGap(base.getSnapshotTs(), timestamp);
    checkLogs(base.getSnapshotTs(), timestamp);
  }

  /** A repaired window lacks the logs whose manifests were unreadable. */
  void checkNoGap(long afterTs, long untilTs) {
    List<String> gaps = WindowRepair.listGaps(backup.window(), afterTs, untilTs);
    if (!gaps.isEmpty()) {
      throw new DamagedObjectException(
          backup.layout().getWindowName(), "is incomplete: " + gaps.getFirst());
    }
  }

  /** Checks the logs that can hold a version with {@code afterTs < commitTs <= untilTs}. */
  void checkLogs(long afterTs, long untilTs) {
    for (CompactedLogEntry log : logsByUntilTs.tailMap(afterTs, false).values()) {
      if (log.getAfterTs() >= untilTs) {
        return;
      }
      if (checkedManifests.add(log.getManifestName())) {
        checkLog(log);
      }
    }
  }

  private void checkLog(CompactedLogEntry log) {
    CompactedManifest manifest = backup.readCompactedManifest(log);
    try {
      Inventory.checkLog(backup, log);
      readFiles(manifest.getFilesList().stream());
    } catch (DamagedObjectException e) {
      SnapshotEntry oldest = backup.window().getSnapshots(0);
      if (log.getUntilTs() > oldest.getSnapshotTs()) {
        throw e;
      }
      // The window keeps this log only for its replay state. The snapshot replaces its files.
      checkSnapshot(oldest);
    }
    if (manifest.hasReplayStateFile()) {
      var _ = backup.openFile(manifest.getReplayStateFile());
    }
  }

  private void checkSnapshot(SnapshotEntry snapshot) {
    if (checkedManifests.add(snapshot.getManifestName())) {
      Inventory.checkSnapshot(backup, snapshot);
      readFiles(backup.readSnapshotManifest(snapshot).streamFiles());
    }
  }

  private void readFiles(Stream<FileReference> files) {
    files.gather(Gatherers.mapConcurrent(PARALLEL_FILE_READS, this::readFile)).forEach(_ -> {});
  }

  private FileReference readFile(FileReference file) {
    operations.checkFile(backup, file);
    return file;
  }
}
