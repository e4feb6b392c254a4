package io.tidemark.restore.scan;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.SampleSet;
import java.util.List;
import java.util.stream.Stream;

/** Divides a read of the state into slices of bounded size, from the manifests alone. */
public final class StateSlices {
  private StateSlices() {}

  /**
   * Partitions {@code ranges}, in key order, into slices for which the snapshot and the compacted
   * logs up to {@code timestamp} have about {@code logicalBytes}. Damaged logs count as empty.
   */
  public static List<KeyRanges> splitRanges(
      Backup backup, long timestamp, KeyRanges ranges, long logicalBytes) {
    backup.checkTimestamp(timestamp);
    return estimateDistribution(backup, timestamp, ranges)
        .splitRange(ranges.getSpan(), logicalBytes)
        .stream()
        .map(ranges::intersect)
        .toList();
  }

  /**
   * Returns how the snapshot and the compacted logs up to {@code timestamp} fill {@code ranges}.
   */
  public static KeyDistribution estimateDistribution(
      Backup backup, long timestamp, KeyRanges ranges) {
    SnapshotEntry snapshot = backup.findSnapshot(timestamp);
    if (backup.isInherited(snapshot)) {
      // A child gets its own snapshot long before its log is comparable to a slice.
      Backup parent = backup.openParent();
      parent.checkTimestamp(backup.getParentLink().restoredTs());
      return estimateDistribution(parent, backup.getParentLink().restoredTs(), ranges);
    }
    var logs =
        new CompactedLogScan(backup, new RecordFilter(ranges, snapshot.getSnapshotTs(), timestamp));
    var samples = new SampleSet();
    Stream.concat(
            backup.readSnapshotManifest(snapshot).streamFiles(ranges), logs.streamIntactFiles())
        .flatMap(StateSlices::sampleFile)
        .filter(sample -> ranges.contains(sample.key()))
        .forEach(samples::addSample);
    return new KeyDistribution(samples.listSamples());
  }

  /** Returns about the logical size of the compacted writes of a period in {@code ranges}. */
  public static long estimateLogBytes(Backup backup, long afterTs, long untilTs, KeyRanges ranges) {
    return new CompactedLogScan(backup, new RecordFilter(ranges, afterTs, untilTs))
        .streamIntactFiles()
        .mapToLong(file -> file.getRecords().getLogicalBytes())
        .sum();
  }

  private static Stream<KeySample> sampleFile(FileReference file) {
    List<KeyRange> fileRanges = FileRanges.getRanges(file).ranges();
    long rangeBytes = file.getRecords().getLogicalBytes() / fileRanges.size();
    return fileRanges.stream().map(range -> new KeySample(range.startKey(), rangeBytes));
  }
}
