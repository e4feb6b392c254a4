package io.tidemark.compactor;

import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import java.util.List;

/**
 * The part of maintenance that reads and writes records. It decides nothing and does not change the
 * window, so a simulation of a large backup replaces only this. Implementations are thread-safe.
 */
public interface FileOperations {
  /**
   * The stored files and range deletes of a compacted log, and the state with which a proof resumes
   * after it.
   */
  record LogContent(
      List<FileReference> files, List<RangeDelete> rangeDeletes, ReplayState replayState) {}

  /** Stores the versions from the compacted time up to {@code untilTs} in {@code directory}. */
  LogContent writeLogFiles(Backup backup, long untilTs, String directory);

  /**
   * Stores the versions in {@code (afterTs, untilTs]} from the segments. {@code afterTs} is at or
   * after the compacted time.
   */
  LogContent sortSegments(Backup backup, long afterTs, long untilTs, String directory);

  /** Stores the files and the manifest of a snapshot at a time up to which the log is compacted. */
  SnapshotEntry writeSnapshot(Backup backup, long snapshotTs);

  /** Reads every byte of {@code file}, and throws {@link DamagedObjectException} on damage. */
  void checkFile(Backup backup, FileReference file);
}
