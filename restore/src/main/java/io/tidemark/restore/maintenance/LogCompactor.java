package io.tidemark.restore.maintenance;

import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.CompactedFooter;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.Window;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import java.time.Duration;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites segments as compacted logs: a few large, key-partitioned files that keep every version.
 */
final class LogCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(LogCompactor.class);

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
  private final Duration logSpan;

  /**
   * {@code logSpan} is the most time that one compacted log covers, which bounds temporary disk
   * space.
   */
  LogCompactor(SortResources resources, SortedFileWriter fileWriter, Duration logSpan) {

    this.resources = resources;
    this.fileWriter = fileWriter;
    this.logSpan = logSpan;
  }

  /**
   * Compacts at least up to {@code untilTs}, which is in the window. Returns the resulting backup.
   */
  Backup compactLog(Backup backup, long untilTs) {

    Backup current = backup;
    while (current.getCompactedTs() < untilTs) {
      current = compactNextSpan(current, untilTs);
    }
    return current;
  }

  /**
   * Adds one log that ends at or before {@code limitTs}, unless a concurrent run adds one first.
   */
  Backup compactNextSpan(Backup backup, long limitTs) {
    // A concurrent run may delete this run's inputs or outputs.
    return backup.readWithCurrentWindow(
        current ->
            current.getCompactedTs() > backup.getCompactedTs()
                ? current
                : addLog(current, limitTs));
  }

  private Backup addLog(Backup backup, long limitTs) {
    long afterTs = backup.getCompactedTs();
    long untilTs = Math.min(limitTs, Timestamps.plus(afterTs, logSpan));
    String directory = backup.layout().generateCompactedLogDirectory(afterTs, untilTs);
    var entry =
        CompactedLogEntry.newBuilder()
            .setAfterTs(afterTs)
            .setUntilTs(untilTs)
            .setManifestName(directory + "manifest")
            .build();
    UnaryOperator<Window> transition = window -> WindowTransitions.addCompactedLog(window, entry);
    writeLog(backup, entry, directory);
    // The segments will be deleted, so their replacement is read back before it is named.
    ScanTotals totals =
        new BackupReader(backup.withWindow(transition.apply(backup.window())), resources)
            .verifyCompactedLog(entry);
    LOG.info(
        "Compacted task {} up to {}: {} records in {} files",
        backup.layout().task(),
        Timestamps.format(untilTs),
        totals.recordCount(),
        totals.objectCount());

    return BackupWrites.updateWindow(backup, transition);
  }

  private void writeLog(Backup backup, CompactedLogEntry entry, String directory) {
    BackupReader.UncompactedLog log =
        new BackupReader(backup, resources).sortUncompactedLog(entry.getUntilTs());
    var manifest =
        CompactedManifest.newBuilder()
            .setAfterTs(entry.getAfterTs())
            .setUntilTs(entry.getUntilTs())
            .setReplayState(log.replayState());
    try (ExternalSorter records = log.records()) {
      if (!records.listSamples().isEmpty()) {
        manifest.addAllFiles(
            fileWriter.writeFiles(backup, records, new CompactedFileKind(directory)));
      }
    }
    BackupWrites.uploadFile(
        backup,
        entry.getManifestName(),
        BackupWrites.createWriter(backup)
            .sealFile(FileFooter.newBuilder().setCompactedManifest(manifest)));
  }
}
