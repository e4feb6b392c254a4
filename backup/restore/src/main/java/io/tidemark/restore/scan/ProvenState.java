package io.tidemark.restore.scan;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.catalog.Inventory;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The state of some ranges at a time, whose snapshot has no hole and whose segments are proven and
 * sorted. The large files are merged only when a slice is read, and can be found damaged then.
 * Thread-safe.
 */
public final class ProvenState implements AutoCloseable {
  /**
   * A slice reads a footer and a partial block of each log, which this keeps under a tenth of it.
   */
  private static final long SLICE_BYTES_PER_LOG = 4 << 20;

  /** The logs for which a slice of 1 GiB is large enough. */
  private static final int BASE_LOG_COUNT = 256;

  private final KeyRanges ranges;
  private final SortResources resources;
  private final CompactedState files;
  private final ExternalSorter uncompacted;
  private final List<RangeDelete> uncompactedDeletes = new ArrayList<>();
  private ScanTotals uncompactedTotals = ScanTotals.EMPTY;

  /** {@code ranges} must be within the task's ranges. */
  public ProvenState(
      Backup backup,
      long timestamp,
      KeyRanges ranges,
      BackupScan.Strictness strictness,
      SortResources resources) {
    this.ranges = ranges;
    this.resources = resources;
    checkCoverage(backup, timestamp);
    files = new CompactedState(backup, timestamp, ranges);
    uncompacted =
        new ExternalSorter(
            resources,
            strictness == BackupScan.Strictness.ALL_OBJECTS
                ? VersionPolicy.ALL
                : VersionPolicy.MERGE_CHAIN);
    try {
      files.listUncompactedPeriods().forEach(period -> scanSegments(period, strictness));
      uncompacted.finishInput();
      uncompacted.consolidateRuns();
    } catch (RuntimeException e) {
      uncompacted.close();
      throw e;
    }
  }

  /** Proves from footers that the snapshot's files, which an ancestor may hold, have no hole. */
  private void checkCoverage(Backup source, long sourceTs) {
    source.checkTimestamp(sourceTs);
    SnapshotEntry snapshot = source.findSnapshot(sourceTs);
    if (source.isInherited(snapshot)) {
      Inventory.checkSnapshot(source, snapshot);
      checkCoverage(source.openParent(), source.getParentLink().restoredTs());
      return;
    }
    try (var scanner = new LocalFileScanner(source, resources, _ -> {})) {
      new BackupScan(source, ranges, scanner.selectFooters(), ScanObserver.NONE)
          .scanSnapshot(snapshot);
    }
  }

  private void scanSegments(HistoryPeriod period, BackupScan.Strictness strictness) {
    try (var scanner = new LocalFileScanner(period.backup(), resources, uncompacted::addSequence)) {
      var scan = new BackupScan(period.backup(), ranges, scanner, ScanObserver.NONE);
      scan.scanLog(period.fromTs(), period.toTs(), strictness);
      uncompactedTotals = uncompactedTotals.plus(scan.getTotals());
      uncompactedDeletes.addAll(scan.listRangeDeletes());
    }
  }

  /** Returns the totals of the segments, and the number of the other files. */
  public ScanTotals getInitialTotals() {
    return uncompactedTotals.plus(new ScanTotals(files.countFiles(ranges), 0, 0));
  }

  /** Returns how the logical bytes of all versions are spread over the keys. */
  public KeyDistribution estimateDistribution() {
    return new KeyDistribution(
        Streams.concat(files.listSamples().stream(), uncompacted.listSamples().stream()).toList());
  }

  /**
   * Partitions the ranges, in key order, into slices of about {@code logicalBytes}, or more if
   * there are many logs.
   */
  public List<KeyRanges> splitRanges(long logicalBytes) {
    long extraBytes = SLICE_BYTES_PER_LOG * Math.max(0, files.getLogCount() - BASE_LOG_COUNT);
    return estimateDistribution().splitRange(KeyRange.ALL, logicalBytes + extraBytes).stream()
        .map(ranges::intersect)
        .filter(slice -> !slice.isEmpty())
        .toList();
  }

  /** As {@link CompactedState#readRecords}, with the segments. */
  public <T> T readRecords(
      KeyRanges slice,
      SortResources sliceResources,
      Consumer<byte[]> blockListener,
      Function<RecordCursor, T> reader) {
    return files.readRecords(
        slice,
        Iterators.concat(Iterators.transform(slice.iterator(), uncompacted::readBlocks)),
        uncompactedDeletes,
        sliceResources,
        blockListener,
        reader);
  }

  @Override
  public void close() {
    uncompacted.close();
  }
}
