package io.tidemark.compactor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.VersionHistory;
import io.tidemark.restore.scan.CompactedState;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a snapshot from the newest one and the compacted logs after it.
 *
 * <p>Each thread merges one slice of the key space at a time and stores it as one of the {@link
 * SnapshotParts}. Slices are taken in random order, and skipped if they are stored already. That
 * alone resumes an interrupted build, and divides a build among all processes that work on the same
 * time. Two of them occasionally build the same slice, which is harmless.
 */
final class SnapshotBuilder {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotBuilder.class);

  /** More slices mean less duplicated work, but more parts to list and more small files. */
  private static final int MAX_SLICE_COUNT = 4000;

  /** Ends a build that a concurrent one has overtaken. */
  private static final class ObsoleteSnapshotException extends RuntimeException {}

  private record SnapshotFileKind(BackupLayout layout, long snapshotTs, KeyRanges ranges)
      implements SortedFileWriter.FileKind {
    @Override
    public boolean advanceCursor(RecordCursor cursor) {
      return cursor.advanceLiveRecord();
    }

    @Override
    public SealedFile sealFile(BlockFileWriter writer, KeyRange range) {
      return writer.sealSnapshotFile(snapshotTs, ranges.intersect(range));
    }

    @Override
    public String generateName() {
      return layout.generateSnapshotFileName(snapshotTs);
    }
  }

  private final SortResources resources;
  private final SortResources sliceResources;
  private final SortedFileWriter fileWriter;

  /** Each thread of {@code fileWriter} uses as much heap for its input as for its output. */
  SnapshotBuilder(SortResources resources, SortedFileWriter fileWriter) {
    this.resources = resources;
    sliceResources =
        new SortResources(resources.temporaryDirectory(), fileWriter.getBytesPerThread(), 1);
    this.fileWriter = fileWriter;
  }

  /**
   * Adds a snapshot at {@code snapshotTs}, up to which the log must be compacted, unless the window
   * has one that is at least as new. Returns the resulting backup.
   */
  static Backup addSnapshot(Backup backup, long snapshotTs, FileOperations operations) {
    try {
      // A concurrent run may delete this run's inputs or outputs.
      return backup.readWithCurrentWindow(
          current ->
              isObsolete(current, snapshotTs)
                  ? current
                  : BackupWrites.addSnapshot(
                      current, operations.writeSnapshot(current, snapshotTs)));
    } catch (ObsoleteSnapshotException _) {
      return BackupWrites.reopenBackup(backup);
    }
  }

  SnapshotEntry writeSnapshot(Backup backup, long snapshotTs) {
    checkArgument(
        snapshotTs <= backup.getCompactedTs(),
        "snapshotTs=%s is after compactedTs=%s",
        snapshotTs,
        backup.getCompactedTs());
    // A snapshot keeps only the last version record, which would hide a wrong state. The compacted
    // logs of a copy can be past its checkpoint.
    new VersionHistory(backup, resources)
        .checkState(Math.min(snapshotTs, backup.getCheckpointTs()));
    var state = new CompactedState(backup, snapshotTs);
    var parts = new SnapshotParts(backup, snapshotTs);
    long sliceBytes =
        Math.max(fileWriter.getBytesPerThread(), state.sumLogicalBytes() / MAX_SLICE_COUNT);
    List<KeyRange> slices = new ArrayList<>(state.splitKeySpace(sliceBytes));
    Collections.shuffle(slices);
    List<RangeDelete> uncompactedDeletes = new ArrayList<>();
    List<Boolean> wasBuilt;
    try (var uncompacted = new ExternalSorter(resources, VersionPolicy.MERGE_CHAIN);
        var pool = new ThreadPool("build-snapshot", fileWriter.getThreadCount())) {
      for (HistoryPeriod period : state.listUncompactedPeriods()) {
        uncompactedDeletes.addAll(
            new BackupReader(period.backup(), resources)
                .scanLog(
                    period.fromTs(),
                    period.toTs(),
                    backup.readTaskRanges(),
                    uncompacted::addSequence));
      }
      uncompacted.finishInput();
      uncompacted.consolidateRuns();
      wasBuilt =
          pool.mapAll(
              slices,
              slice ->
                  buildSlice(
                      backup, snapshotTs, state, uncompacted, uncompactedDeletes, parts, slice));
    }
    // The new snapshot claims all of the task's ranges, which must not hide a hole in its input.
    Backup root = state.getRootPeriod().backup();
    SnapshotEntry base = root.findSnapshot(state.getRootPeriod().fromTs());
    SnapshotParts.checkCoverage(
        root, base.getManifestName(), root.readSnapshotManifest(base), backup.readTaskRanges());
    SnapshotEntry entry = parts.storeSnapshot();
    logger.info(
        "Built {} of the {} slices of the snapshot of task {} at {}",
        Collections.frequency(wasBuilt, true),
        slices.size(),
        backup.layout().task(),
        Timestamps.format(snapshotTs));
    return entry;
  }

  /** Returns false if no part of {@code slice} was missing. */
  private boolean buildSlice(
      Backup backup,
      long snapshotTs,
      CompactedState state,
      ExternalSorter uncompacted,
      List<RangeDelete> uncompactedDeletes,
      SnapshotParts parts,
      KeyRange slice) {
    KeyRanges ranges = parts.findMissingRanges(KeyRanges.of(slice));
    if (ranges.isEmpty()) {
      return false;
    }
    // The parts of a finished snapshot are deleted, so all of them would appear to be missing.
    if (isObsolete(BackupWrites.reopenBackup(backup), snapshotTs)) {
      throw new ObsoleteSnapshotException();
    }
    var kind = new SnapshotFileKind(backup.layout(), snapshotTs, ranges);
    parts.storePart(
        ranges,
        state.readRecords(
            ranges,
            Iterators.concat(Iterators.transform(ranges.iterator(), uncompacted::readBlocks)),
            uncompactedDeletes,
            sliceResources,
            /* blockListener= */ _ -> {},
            cursor -> fileWriter.writeFiles(backup, cursor, slice, kind)));
    return true;
  }

  private static boolean isObsolete(Backup backup, long snapshotTs) {
    return snapshotTs <= WindowTransitions.getNewestSnapshotTs(backup.window());
  }
}
