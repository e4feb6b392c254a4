package io.tidemark.restore.scan;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.SampleSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * Snapshot files that a restore merges straight from storage while it loads, instead of passing
 * them through the sort. Each key is assigned to one file that covers it, so a key range needs one
 * open file at a time. Thread-safe once the scan has returned it. See journal/snapshot-restore.md.
 */
public final class DeferredFiles {
  /** Ranges are read one after another, so the latency of requests would dominate smaller ones. */
  private static final long MIN_MEAN_RANGE_BYTES = 1 << 20;

  private final RangeMap<Key, FileReference> filesByRange = TreeRangeMap.create();
  private final SampleSet samples = new SampleSet();

  DeferredFiles() {}

  /** Returns false for an entry that does not list its covered ranges. */
  static boolean isWorthDeferring(FileReference file) {
    return file.getCoveredRangesCount() > 0
        && file.getRecords().getLogicalBytes() / file.getCoveredRangesCount()
            >= MIN_MEAN_RANGE_BYTES;
  }

  /** Assigns {@code ranges} to {@code file}, whose footer covers them. */
  void addFile(FileReference file, KeyRanges ranges, List<KeySample> fileSamples) {
    FileReference identity =
        FileReference.newBuilder()
            .setName(file.getName())
            .setSizeBytes(file.getSizeBytes())
            .setFileId(file.getFileId())
            .build();
    ranges.forEach(range -> filesByRange.put(toRange(range), identity));
    fileSamples.forEach(samples::addSample);
  }

  /** Returns the distribution of the deferred records. */
  public List<KeySample> listSamples() {
    return samples.listSamples();
  }

  /**
   * Returns the files for {@code ranges} in key order, each with the ranges to read from it as its
   * covered ranges. A file can occur more than once.
   */
  public List<FileReference> findOverlapping(KeyRanges ranges) {
    List<FileReference.Builder> files = new ArrayList<>();
    for (KeyRange range : ranges) {
      filesByRange
          .subRangeMap(toRange(range))
          .asMapOfRanges()
          .forEach(
              (part, file) -> {
                if (files.isEmpty() || !files.getLast().getName().equals(file.getName())) {
                  files.add(file.toBuilder());
                }
                var covered = new KeyRange(part.lowerEndpoint(), part.upperEndpoint());
                files.getLast().addCoveredRanges(covered.toMessage());
              });
    }
    return files.stream().map(FileReference.Builder::build).toList();
  }

  /**
   * Starts to read the records of a result of {@link #findOverlapping}, and holds about {@code
   * bufferBytes} of stored blocks.
   */
  public static Iterator<byte[]> readBlocks(
      List<FileReference> files,
      Function<FileReference, BlockFileReader> openFile,
      long bufferBytes) {
    return FileSequence.readBlocks(
        files.iterator(), DeferredFiles::createFilter, openFile, bufferBytes);
  }

  private static RecordFilter createFilter(FileReference file) {
    return new RecordFilter(
        KeyRanges.fromMessages(file.getCoveredRangesList()), Long.MIN_VALUE, Long.MAX_VALUE);
  }

  private static Range<Key> toRange(KeyRange range) {
    return Range.closedOpen(range.startKey(), range.endKey());
  }
}
