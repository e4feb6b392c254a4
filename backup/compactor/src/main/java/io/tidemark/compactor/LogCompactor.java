package io.tidemark.compactor;

import com.google.common.collect.Lists;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.RangeDeletes;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.window.BackupWrites;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites segments as compacted logs: a few large, key-partitioned files that keep every version.
 */
final class LogCompactor {
  private static final Logger logger = LoggerFactory.getLogger(LogCompactor.class);
  private static final int MAX_INLINE_STATE_BYTES = 16 << 10;

  private final FileOperations operations;
  private final SpanPolicy spans;

  /** {@code logSpan} is the time that one compacted log normally covers. */
  LogCompactor(FileOperations operations, Duration logSpan) {
    this.operations = operations;
    this.spans = new SpanPolicy(logSpan);
  }

  /**
   * Compacts at least up to {@code untilTs}, which is in the window. Returns the resulting backup.
   */
  Backup compactLog(Backup backup, long untilTs) {

    Backup current = backup;
    while (current.getCompactedTs() < untilTs) {
      current = compactNextSpan(current, latest -> spans.chooseUntilTs(latest, untilTs));
    }
    return current;
  }

  /** Adds one log that ends at or before the checkpoint, unless a concurrent run adds one first. */
  Backup compactNextSpan(Backup backup) {
    return compactNextSpan(backup, spans::chooseCatchUpTs);
  }

  private Backup compactNextSpan(Backup backup, ToLongFunction<Backup> chooseUntilTs) {
    // A concurrent run may delete this run's inputs or outputs.
    return backup.readWithCurrentWindow(
        current ->
            current.getCompactedTs() > backup.getCompactedTs()
                ? current
                : addLog(current, chooseUntilTs.applyAsLong(current)));
  }

  private Backup addLog(Backup backup, long untilTs) {
    return addLog(
        backup, untilTs, directory -> operations.writeLogFiles(backup, untilTs, directory));
  }

  static CompactedLogEntry.Builder createEntry(long afterTs, long untilTs, String directory) {
    return CompactedLogEntry.newBuilder()
        .setAfterTs(afterTs)
        .setUntilTs(untilTs)
        .setManifestName(directory + "manifest");
  }

  /** Adds the log up to {@code untilTs} whose files {@code writeFiles} stores in a directory. */
  static Backup addLog(
      Backup backup, long untilTs, Function<String, FileOperations.LogContent> writeFiles) {
    long afterTs = backup.getCompactedTs();
    String directory = backup.layout().generateCompactedLogDirectory(afterTs, untilTs);
    FileOperations.LogContent content = writeFiles.apply(directory);
    CompactedLogEntry log =
        writeLog(
            backup, createEntry(afterTs, untilTs, directory), directory + "replay-state", content);
    List<FileReference> files = content.files();
    logger.info(
        "Compacted task {} up to {}: {} records in {} files",
        backup.layout().task(),
        Timestamps.format(untilTs),
        files.stream().mapToLong(file -> file.getRecords().getRecordCount()).sum(),
        files.size());
    return BackupWrites.addCompactedLog(backup, log);
  }

  /** Stores the manifest, and returns {@code entry} with its ID and the size of the files. */
  static CompactedLogEntry writeLog(
      Backup backup,
      CompactedLogEntry.Builder entry,
      String replayStateName,
      FileOperations.LogContent content) {
    var manifest =
        CompactedManifest.newBuilder()
            .setAfterTs(entry.getAfterTs())
            .setUntilTs(entry.getUntilTs())
            .addAllFiles(content.files())
            .addAllRangeDeletes(
                Lists.transform(content.rangeDeletes(), RangeDeletes::encodeDelete));
    addReplayState(backup, manifest, content.replayState(), replayStateName);
    var footer = FileFooter.newBuilder().setCompactedManifest(manifest);
    BlockFileWriter writer = BackupWrites.createWriter(backup);
    FileReference stored =
        BackupWrites.uploadFile(
            backup,
            entry.getManifestName(),
            manifest.hasReplayStateFile()
                ? writer.sealFile(footer, BlockFileWriter.EXTENDED_VERSION)
                : writer.sealFile(footer));
    return entry
        .setManifestFileId(stored.getFileId())
        .setSizeBytes(Usage.sumStoredBytes(content.files()))
        .build();
  }

  /** A large state gets its own object, which only a read past the last log needs. */
  private static void addReplayState(
      Backup backup, CompactedManifest.Builder manifest, ReplayState state, String objectName) {
    if (state.getSerializedSize() <= MAX_INLINE_STATE_BYTES) {
      manifest.setReplayState(state.toByteString());
    } else {
      manifest.setReplayStateFile(
          BackupWrites.uploadFile(
              backup,
              objectName,
              BackupWrites.createWriter(backup)
                  .sealFile(FileFooter.newBuilder().setReplayState(state.toByteString()))));
    }
  }
}
