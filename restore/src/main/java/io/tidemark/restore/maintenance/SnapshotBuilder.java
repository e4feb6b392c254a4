package io.tidemark.restore.maintenance;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KeyRangeMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.FileMetadata;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a snapshot from the newest one and the compacted logs after it. It sorts one slice of the
 * key space at a time, and adopts the files of an interrupted attempt for the same time.
 */
final class SnapshotBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotBuilder.class);

  private record SnapshotFileKind(BackupLayout layout, long snapshotTs, KeyRanges ranges)
      implements SortedFileWriter.FileKind {
    @Override
    public boolean advanceCursor(RecordCursor cursor) {
      return cursor.advanceLiveRecord();
    }

    @Override
    public SealedFile sealFile(BlockFileWriter writer, KeyRange range) {
      return writer.sealSnapshotFile(snapshotTs, new KeyRanges(ranges.clip(range)));
    }

    @Override
    public String generateName() {
      return layout.generateSnapshotFileName(snapshotTs);
    }
  }

  private final SortResources resources;
  private final SortedFileWriter fileWriter;
  private final long sliceBytes;

  /** {@code sliceBytes} is the logical size of the input that is sorted at once. */
  SnapshotBuilder(SortResources resources, SortedFileWriter fileWriter, long sliceBytes) {
    this.resources = resources;
    this.fileWriter = fileWriter;
    this.sliceBytes = sliceBytes;
  }

  /**
   * Adds a snapshot at {@code snapshotTs}, up to which the log must be compacted, unless the window
   * has one that is at least as new. Returns the resulting backup.
   */
  Backup addSnapshot(Backup backup, long snapshotTs) {
    checkArgument(
        snapshotTs <= backup.getCompactedTs(),
        "snapshotTs=%s is after compactedTs=%s",
        snapshotTs,
        backup.getCompactedTs());
    try {
      // A concurrent run may delete this run's inputs or outputs, or truncate snapshotTs.
      return backup.readWithCurrentWindow(
          current ->
              isObsolete(current, snapshotTs) ? current : buildSnapshot(current, snapshotTs));
    } catch (InvalidInputException e) {
      Backup current = BackupWrites.reopenBackup(backup);
      if (!isObsolete(current, snapshotTs)) {
        throw e;
      }
      return current;
    }
  }

  private Backup buildSnapshot(Backup backup, long snapshotTs) {
    // Concurrent attempts share the directory, so each has its own manifest.
    var entry =
        SnapshotEntry.newBuilder()
            .setSnapshotTs(snapshotTs)
            .setManifestName(backup.layout().getManifestName(snapshotTs) + "-" + UUID.randomUUID())
            .build();
    writeSnapshot(backup, entry);
    ScanTotals totals = new BackupReader(backup, resources).verifySnapshot(entry);
    LOG.info(
        "Built a snapshot of task {} at {}: {} records in {} files",
        backup.layout().task(),
        Timestamps.format(snapshotTs),
        totals.recordCount(),
        totals.objectCount());

    return BackupWrites.updateWindow(
        backup, window -> WindowTransitions.addSnapshot(window, entry));
  }

  private static boolean isObsolete(Backup backup, long snapshotTs) {
    return snapshotTs <= WindowTransitions.getNewestSnapshotTs(backup.window());
  }

  private void writeSnapshot(Backup backup, SnapshotEntry entry) {
    long snapshotTs = entry.getSnapshotTs();
    KeyRanges taskRanges = backup.readTaskRanges();
    List<FileReference> files = new ArrayList<>();
    KeyRanges remaining = taskRanges.subtract(adoptStoredFiles(backup, snapshotTs, files));
    // Retention may have passed snapshotTs, but it keeps the newest snapshot and all later logs.
    Window inputs = backup.window().toBuilder().setEarliestTs(snapshotTs).build();
    var reader = new BackupReader(backup.withWindow(inputs), resources);
    for (KeyRange slice : splitInput(backup, snapshotTs)) {
      var ranges = new KeyRanges(remaining.clip(slice));
      if (!ranges.isEmpty()) {
        try (ExternalSorter state = reader.sortState(snapshotTs, ranges)) {
          files.addAll(
              fileWriter.writeFiles(
                  backup, state, new SnapshotFileKind(backup.layout(), snapshotTs, ranges)));
        }
      }
    }
    BackupWrites.uploadFile(
        backup,
        entry.getManifestName(),
        BackupWrites.createWriter(backup).sealManifest(snapshotTs, taskRanges, files));
  }

  /**
   * Appends the files that earlier attempts stored to {@code files}, and returns what they cover.
   */
  private static KeyRanges adoptStoredFiles(
      Backup backup, long snapshotTs, List<FileReference> files) {
    List<KeyRangeMessage> coveredRanges = new ArrayList<>();
    backup
        .store()
        .listObjects(backup.layout().getSnapshotDataDirectory(snapshotTs))
        .forEach(
            object -> {
              FileMetadata file =
                  BlockFileReader.open(
                          backup.store(), object.name(), object.sizeBytes(), backup.encryption())
                      .getMetadata();
              files.add(file.toReference(object.name()));
              coveredRanges.addAll(file.footer().getSnapshot().getCoveredRangesList());
            });
    return KeyRanges.fromMessages(coveredRanges);
  }

  /** Partitions the key space by the sizes of the input files. */
  private List<KeyRange> splitInput(Backup backup, long snapshotTs) {
    SnapshotEntry base = backup.findSnapshot(snapshotTs);
    Stream<FileReference> logFiles =
        backup.window().getCompactedLogsList().stream()
            .filter(log -> log.getUntilTs() > base.getSnapshotTs() && log.getAfterTs() < snapshotTs)
            .flatMap(log -> backup.readCompactedManifest(log).getFilesList().stream());
    List<KeySample> samples =
        Stream.concat(backup.readSnapshotManifest(base).getFilesList().stream(), logFiles)
            .map(FileReference::getRecords)
            .filter(records -> records.getRecordCount() > 0)
            .map(records -> new KeySample(Key.of(records.getFirstKey()), records.getLogicalBytes()))
            .sorted(Comparator.comparing(KeySample::key))
            .toList();
    return new KeyDistribution(samples).splitRange(KeyRange.ALL, sliceBytes);
  }
}
