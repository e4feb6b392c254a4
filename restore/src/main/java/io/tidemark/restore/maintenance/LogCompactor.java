package io.tidemark.restore.maintenance;

import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.Usage;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites segments as compacted logs: a few large, key-partitioned files that keep every version.
 */
final class LogCompactor {
  private static final Logger logger = LoggerFactory.getLogger(LogCompactor.class);

  private final FileOperations operations;
  private final Duration logSpan;

  /** {@code logSpan} is the time that one compacted log normally covers. */
  LogCompactor(FileOperations operations, Duration logSpan) {
    this.operations = operations;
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
    long untilTs = chooseUntilTs(backup, limitTs);
    String directory = backup.layout().generateCompactedLogDirectory(afterTs, untilTs);
    var entry =
        CompactedLogEntry.newBuilder()
            .setAfterTs(afterTs)
            .setUntilTs(untilTs)
            .setManifestName(directory + "manifest");
    List<FileReference> files = writeLog(backup, entry, directory);
    logger.info(
        "Compacted task {} up to {}: {} records in {} files",
        backup.layout().task(),
        Timestamps.format(untilTs),
        files.stream().mapToLong(file -> file.getRecords().getRecordCount()).sum(),
        files.size());
    return BackupWrites.addCompactedLog(
        backup, entry.setSizeBytes(Usage.sumStoredBytes(files)).build());
  }

  /** Stores the log, records the ID of its manifest in {@code entry}, and returns its files. */
  private List<FileReference> writeLog(
      Backup backup, CompactedLogEntry.Builder entry, String directory) {
    FileOperations.LogContent content =
        operations.writeLogFiles(backup, entry.getUntilTs(), directory);
    var manifest =
        CompactedManifest.newBuilder()
            .setAfterTs(entry.getAfterTs())
            .setUntilTs(entry.getUntilTs())
            .setReplayState(content.replayState().toByteString())
            .addAllFiles(content.files());
    FileReference stored =
        BackupWrites.uploadFile(
            backup,
            entry.getManifestName(),
            BackupWrites.createWriter(backup)
                .sealFile(FileFooter.newBuilder().setCompactedManifest(manifest)));
    entry.setManifestFileId(stored.getFileId());
    return manifest.getFilesList();
  }

  /**
   * The next log covers one span, or all that the proof of the previous one had to read. So the
   * segments of an outage, which each hold records of many spans, are read twice and not once for
   * each span.
   */
  private long chooseUntilTs(Backup backup, long limitTs) {
    List<CompactedLogEntry> logs = backup.window().getCompactedLogsList();
    long spanEndTs = Timestamps.plus(backup.getCompactedTs(), logSpan);
    return spanEndTs >= limitTs || logs.isEmpty()
        ? Math.min(spanEndTs, limitTs)
        : Math.clamp(backup.readReplayState(logs.getLast()).getScannedTs(), spanEndTs, limitTs);
  }
}
