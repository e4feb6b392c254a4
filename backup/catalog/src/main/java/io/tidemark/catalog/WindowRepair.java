package io.tidemark.catalog;

import com.google.common.collect.Lists;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.ManifestSearch.Candidate;
import io.tidemark.catalog.StoredDirectory.Kind;
import io.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A window rebuilt from the manifests in storage. Readers prove what they read, so a rebuilt window
 * can fail a restore but cannot make it wrong.
 *
 * @param backup has the rebuilt window, which is not stored
 * @param problems the missing files and the gaps of that window
 */
public record WindowRepair(Backup backup, List<String> problems) {
  /**
   * Rebuilds the window of a published incarnation, without reading the stored one.
   *
   * @throws DamagedBackupException if no snapshot has an intact manifest
   */
  public static WindowRepair rebuildWindow(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    Backup initial = BackupLoader.openWithInitialWindow(store, layout, encryption);
    List<StoredDirectory> directories = StoredDirectory.listAllDirectories(initial);
    List<Candidate<SnapshotEntry>> snapshots = ManifestSearch.findSnapshots(initial, directories);
    if (snapshots.isEmpty()) {
      throw new DamagedBackupException(
          "no snapshot in %s has an intact manifest".formatted(layout.getSnapshotRootDirectory()));
    }
    List<Candidate<CompactedLogEntry>> logs =
        ManifestSearch.selectLogs(ManifestSearch.findLogs(initial, directories), _ -> false);
    Window window =
        Window.newBuilder()
            .setEarliestTs(snapshots.getFirst().entry().getSnapshotTs())
            .addAllSnapshots(Lists.transform(snapshots, Candidate::entry))
            .addAllCompactedLogs(Lists.transform(logs, Candidate::entry))
            .addAllPins(Descendants.listNeededPins(store, layout, encryption))
            .build();
    return new WindowRepair(
        // The checkpoint is read again, because a window never extends past it.
        BackupLoader.openWithInitialWindow(store, layout, encryption).withWindow(window),
        Stream.concat(
                Stream.concat(snapshots.stream(), logs.stream())
                    .flatMap(candidate -> candidate.problem().stream()),
                listGaps(window).stream())
            .toList());
  }

  /** Opens an incarnation. If its window is missing or damaged, pins one that is rebuilt. */
  public static Backup openOrRebuild(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    try {
      return Backup.open(store, layout, encryption);
    } catch (DamagedObjectException _) {
      Backup rebuilt = rebuildWindow(store, layout, encryption).backup();
      return rebuilt.pinWindow(rebuilt.window());
    }
  }

  /** Describes each period after the first snapshot that the logs of {@code window} skip. */
  public static List<String> listGaps(Window window) {
    return listGaps(window, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Describes those gaps that hold a time with {@code afterTs < time <= untilTs}. */
  public static List<String> listGaps(Window window, long afterTs, long untilTs) {
    List<String> gaps = new ArrayList<>();
    long coveredTs = window.getSnapshots(0).getSnapshotTs();
    for (CompactedLogEntry log : window.getCompactedLogsList()) {
      if (Math.min(log.getAfterTs(), untilTs) > Math.max(coveredTs, afterTs)) {
        gaps.add(
            "no compacted log covers %s to %s"
                .formatted(Timestamps.format(coveredTs), Timestamps.format(log.getAfterTs())));
      }
      coveredTs = Math.max(coveredTs, log.getUntilTs());
    }
    return gaps;
  }

  /**
   * Returns whether storage shows that a window with a later compacted time than that of {@code
   * backup} has existed. A log or snapshot is started only at a stored compacted time, and a
   * segment is deleted only after the log that replaces it is named.
   */
  public static boolean hasEvidenceOfLaterWindow(Backup backup) {
    List<StoredDirectory> directories = StoredDirectory.listDirectories(backup);
    long compactedTs = backup.getCompactedTs();
    return directories.stream().anyMatch(directory -> directory.afterTs() > compactedTs)
        || directories.stream()
            .filter(log -> log.kind() == Kind.COMPACTED_LOG && log.afterTs() == compactedTs)
            .anyMatch(log -> hasLostItsSegments(backup, log));
  }

  /**
   * Checks that a published incarnation has not lost its window. With one compacted log of release
   * 0.5.0, only that log's manifest tells a lost window from a first compaction that has not
   * finished.
   *
   * @return false if that takes a keyset, and {@code encryption} has none
   * @throws DamagedObjectException if the window is lost
   */
  public static boolean checkWindow(ObjectStore store, BackupLayout layout, Encryption encryption) {
    Backup backup = Backup.open(store, layout, encryption);
    return encryption.isEnabled()
        || !backup.checkpoint().task().encrypted()
        || store.containsObject(layout.getWindowName())
        || StoredDirectory.listDirectories(backup).stream()
            .noneMatch(directory -> directory.kind() == Kind.COMPACTED_LOG);
  }

  /**
   * Returns the object that precedes the deletion of the segments of an encrypted backup's first
   * log. It shows a reader without a keyset that a window has named that log.
   */
  public static String getDeletionMarkerName(String logDirectory) {
    return logDirectory + "segments-deleted";
  }

  private static boolean hasLostItsSegments(Backup backup, StoredDirectory log) {
    ObjectStore store = backup.store();
    try {
      String lastSegment =
          backup.readReplayState(ManifestSearch.createLogEntry(log)).getLastSegment();
      return !lastSegment.isEmpty() && store.getRange(lastSegment, 0, 1).isEmpty();
    } catch (DamagedObjectException | KeysetException _) {
      // The log is unfinished, or the caller only summarizes an encrypted backup.
      return store.containsObject(getDeletionMarkerName(log.name()))
          || store.listObjects(backup.layout().getLogDirectory()).findAny().isEmpty();
    }
  }
}
