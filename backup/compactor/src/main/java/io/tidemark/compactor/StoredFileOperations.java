package io.tidemark.compactor;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.CompactedFooter;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.LogMerge;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the files in a backup's storage. */
final class StoredFileOperations implements FileOperations {
  private static final Logger logger = LoggerFactory.getLogger(StoredFileOperations.class);

  /** A request ends with the first block that takes it to this size. */
  static final int REQUEST_BYTES = 4 << 20;

  private record CompactedFileKind(String directory) implements SortedFileWriter.FileKind {
    @Override
    public boolean advanceCursor(RecordCursor cursor) {
      return cursor.advanceRecord();
    }

    @Override
    public SealedFile sealFile(BlockFileWriter writer, KeyRange range) {
      return writer.sealFile(
          FileFooter.newBuilder().setCompacted(CompactedFooter.getDefaultInstance()));
    }

    @Override
    public String generateName() {
      return directory + UUID.randomUUID() + ".compacted";
    }
  }

  private final SortResources resources;
  private final SortedFileWriter fileWriter;
  private final SnapshotBuilder snapshotBuilder;

  /** Each operation buffers its output files in up to {@code fileBufferBytes} of heap. */
  StoredFileOperations(SortResources resources, long fileBufferBytes) {
    this.resources = resources;
    fileWriter = new SortedFileWriter(fileBufferBytes, resources.threadCount());
    snapshotBuilder = new SnapshotBuilder(resources, fileWriter);
  }

  /** Merges the recent logs if there are any, which is cheaper than to sort the segments again. */
  @Override
  public LogContent writeLogFiles(Backup backup, long untilTs, String directory) {
    Backup recent = RecentLogs.appendLogs(backup, untilTs);
    if (recent.getCompactedTs() > backup.getCompactedTs()) {
      try {
        if (recent.getCompactedTs() < untilTs) {
          RecentLogBuilder.storeLog(recent, untilTs, this);
        }
        Backup complete = RecentLogs.appendLogs(recent, untilTs);
        if (complete.getCompactedTs() == untilTs) {
          return mergeLogs(complete, backup.getCompactedTs(), directory);
        }
      } catch (DamagedBackupException | KeysetException e) {
        logger.warn("Compacting the segments instead of the recent logs: {}", e.getMessage());
      }
    }
    return sortSegments(backup, backup.getCompactedTs(), untilTs, directory);
  }

  @Override
  public LogContent sortSegments(Backup backup, long afterTs, long untilTs, String directory) {
    try (var runs =
        new SortedRunUploader(backup, resources, fileWriter, new CompactedFileKind(directory))) {
      BackupReader.ScannedLog log =
          new BackupReader(backup, resources)
              .scanUncompactedLog(afterTs, untilTs, runs::addSequence);
      return new LogContent(runs.finishUpload(), log.rangeDeletes(), log.replayState());
    }
  }

  private LogContent mergeLogs(Backup backup, long afterTs, String directory) {
    var merge = new LogMerge(backup, afterTs);
    ReplayState state = backup.readReplayState(backup.window().getCompactedLogsList().getLast());
    long totalBytes = merge.sumLogicalBytes();
    if (totalBytes == 0) {
      return new LogContent(List.of(), merge.listRangeDeletes(), state);
    }
    // At most one slice for each thread, because the last file of a slice is not full.
    int sliceCount =
        Math.clamp(totalBytes / fileWriter.getBytesPerThread(), 1, fileWriter.getThreadCount());
    var sliceResources =
        new SortResources(resources.temporaryDirectory(), fileWriter.getBytesPerThread(), 1);
    var kind = new CompactedFileKind(directory);
    try (var pool = new ThreadPool("merge-logs", sliceCount)) {
      List<FileReference> files =
          pool
              .mapAll(
                  merge.splitKeySpace(sliceCount),
                  slice ->
                      merge.readVersions(
                          slice,
                          sliceResources,
                          cursor -> fileWriter.writeFiles(backup, cursor, slice, kind)))
              .stream()
              .flatMap(List::stream)
              .toList();
      return new LogContent(files, merge.listRangeDeletes(), state);
    }
  }

  /** Stores in {@code copy} the part of a log of {@code source} that follows its compacted time. */
  LogContent copyLogSuffix(Backup source, CompactedLogEntry log, Backup copy, String directory) {
    try (var runs =
        new SortedRunUploader(copy, resources, fileWriter, new CompactedFileKind(directory))) {
      List<RangeDelete> rangeDeletes =
          new BackupReader(source, resources)
              .scanLog(copy.getCompactedTs(), log.getUntilTs(), KeyRanges.ALL, runs::addSequence);
      return new LogContent(runs.finishUpload(), rangeDeletes, source.readReplayState(log));
    }
  }

  @Override
  public SnapshotEntry writeSnapshot(Backup backup, long snapshotTs) {
    return snapshotBuilder.writeSnapshot(backup, snapshotTs);
  }

  @Override
  public void checkFile(Backup backup, FileReference file) {
    backup.openFile(file).checkBlocks(REQUEST_BYTES);
  }
}
