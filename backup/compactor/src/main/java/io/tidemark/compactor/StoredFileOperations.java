package io.tidemark.compactor;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.BlockSummary;
import io.tidemark.archive.proto.CompactedFooter;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import java.util.List;
import java.util.UUID;

/** Reads and writes the files in a backup's storage. */
final class StoredFileOperations implements FileOperations {
  /** A request ends with the first block that takes it to this size. */
  private static final int REQUEST_BYTES = 4 << 20;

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

  @Override
  public LogContent writeLogFiles(Backup backup, long untilTs, String directory) {
    try (var runs =
        new SortedRunUploader(backup, resources, fileWriter, new CompactedFileKind(directory))) {
      BackupReader.ScannedLog log =
          new BackupReader(backup, resources).scanUncompactedLog(untilTs, runs::addSequence);
      return new LogContent(runs.finishUpload(), log.rangeDeletes(), log.replayState());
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
    BlockFileReader reader = backup.openFile(file);
    List<BlockSummary> blocks = reader.getFooter().getBlocksList();
    for (int fromIndex = 0, toIndex = 0; toIndex < blocks.size(); fromIndex = toIndex) {
      for (long storedBytes = 0;
          toIndex < blocks.size() && storedBytes < REQUEST_BYTES;
          toIndex++) {
        storedBytes += blocks.get(toIndex).getStoredBytes();
      }
      reader.readBlocks(fromIndex, toIndex).forEachRemaining(_ -> {});
    }
  }
}
