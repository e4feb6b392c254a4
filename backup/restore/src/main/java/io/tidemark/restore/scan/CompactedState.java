package io.tidemark.restore.scan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The state at a time up to which the log is compacted. The files of a snapshot and of compacted
 * logs are large and sorted, so they are merged directly from storage, in any key range. Immutable.
 */
public final class CompactedState {
  /** The heap that an open file needs for its block index and one decoded block. */
  private static final int OPEN_FILE_BYTES = 512 << 10;

  private final Backup backup;
  private final long timestamp;
  private final long snapshotTs;
  private final List<FileReference> snapshotFiles;
  private final List<FileReference> logFiles;

  /** Reads the manifests. It does not check that the snapshot's files cover the task's ranges. */
  public CompactedState(Backup backup, long timestamp) {
    checkArgument(
        timestamp <= backup.getCompactedTs(),
        "timestamp=%s is after compactedTs=%s",
        timestamp,
        backup.getCompactedTs());
    this.backup = backup;
    this.timestamp = timestamp;
    SnapshotEntry snapshot = backup.findSnapshot(timestamp);
    snapshotTs = snapshot.getSnapshotTs();
    snapshotFiles = backup.readSnapshotManifest(snapshot).streamFiles().toList();
    logFiles =
        new CompactedLogScan(backup, new RecordFilter(KeyRanges.ALL, snapshotTs, timestamp))
            .listFiles();
  }

  /** Partitions the key space at file boundaries, into ranges of about {@code logicalBytes}. */
  public List<KeyRange> splitKeySpace(long logicalBytes) {
    List<KeySample> samples =
        streamSummaries()
            .filter(records -> records.getRecordCount() > 0)
            .map(records -> new KeySample(Key.of(records.getFirstKey()), records.getLogicalBytes()))
            .toList();
    return new KeyDistribution(samples).splitRange(KeyRange.ALL, logicalBytes);
  }

  /** Returns the size of the keys and values of all versions in the files. */
  public long sumLogicalBytes() {
    return streamSummaries().mapToLong(RecordSummary::getLogicalBytes).sum();
  }

  private Stream<RecordSummary> streamSummaries() {
    return Stream.concat(snapshotFiles.stream(), logFiles.stream()).map(FileReference::getRecords);
  }

  /**
   * Applies {@code reader} to the newest version of each key in {@code ranges}, deletes included.
   * If more files overlap than {@code resources} can keep open, the smallest go through local disk.
   */
  public <T> T readRecords(
      KeyRanges ranges, SortResources resources, Function<RecordCursor, T> reader) {
    var snapshotFilter = new RecordFilter(ranges, Long.MIN_VALUE, snapshotTs);
    // A log file can hold a put from before the snapshot without the delete that followed it.
    var logFilter = new RecordFilter(ranges, snapshotTs, timestamp);
    List<FileSequence> sequences =
        Stream.concat(
                FileSequence.groupFiles(snapshotFiles, snapshotFilter).stream(),
                FileSequence.groupFiles(logFiles, logFilter).stream())
            .sorted(Comparator.comparingLong(FileSequence::getSizeBytes).reversed())
            .toList();
    long bufferBytes = resources.memoryBytes() / 2;
    int maxOpenCount = Math.clamp(bufferBytes / OPEN_FILE_BYTES, 1, Integer.MAX_VALUE);
    if (sequences.size() <= maxOpenCount) {
      return reader.apply(
          new RecordCursor(openSequences(sequences, bufferBytes), VersionPolicy.NEWEST));
    }
    List<List<FileSequence>> batches = Lists.partition(sequences, maxOpenCount);
    try (var sorter = new ExternalSorter(resources, VersionPolicy.NEWEST)) {
      batches.stream().skip(1).forEach(batch -> sorter.addRun(openSequences(batch, bufferBytes)));
      sorter.consolidateRuns();
      List<Iterator<byte[]>> inputs =
          new ArrayList<>(openSequences(batches.getFirst(), bufferBytes));
      inputs.add(sorter.readBlocks(KeyRange.ALL));
      return reader.apply(new RecordCursor(inputs, VersionPolicy.NEWEST));
    }
  }

  /** Divides {@code bufferBytes} among {@code sequences} in proportion to their sizes. */
  private List<Iterator<byte[]>> openSequences(List<FileSequence> sequences, long bufferBytes) {
    double bufferedFraction =
        (double) bufferBytes
            / (double) sequences.stream().mapToLong(FileSequence::getSizeBytes).sum();
    return sequences.stream()
        .map(
            sequence ->
                sequence.readBlocks(
                    backup::openFile,
                    Math.round(bufferedFraction * (double) sequence.getSizeBytes())))
        .toList();
  }
}
