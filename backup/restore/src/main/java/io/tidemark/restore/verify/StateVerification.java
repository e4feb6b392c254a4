package io.tidemark.restore.verify;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.catalog.Inventory;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.CompactedState;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/**
 * Verifies the newest snapshot up to a time and the log after it, and computes the checksum at that
 * time from the same read. Each thread merges one key slice at a time, straight from storage. Use
 * an instance once.
 */
final class StateVerification {
  /** Each slice reads the footers of the files that it overlaps. */
  private static final long MIN_SLICE_BYTES = 64 << 20;

  /** Bounds the temporary disk space of a thread, if more files overlap than it can keep open. */
  private static final long MAX_SLICE_BYTES = 1 << 30;

  private final Backup backup;
  private final long timestamp;
  private final KeyRanges ranges;
  private final SortResources resources;
  private final List<RangeDelete> uncompactedDeletes = new ArrayList<>();
  private ScanTotals totals = ScanTotals.EMPTY;

  StateVerification(Backup backup, long timestamp, KeyRanges ranges, SortResources resources) {
    this.backup = backup;
    this.timestamp = timestamp;
    this.ranges = ranges;
    this.resources = resources;
  }

  /**
   * Returns the checksum.
   *
   * @param sliceListener runs on the calling thread after each slice
   * @throws DamagedBackupException for some damage, not necessarily the earliest
   */
  StateChecksum verifyState(Runnable sliceListener) {
    checkCoverage(backup, timestamp);
    var state = new CompactedState(backup, timestamp);
    try (var uncompacted = new ExternalSorter(resources, VersionPolicy.ALL);
        var pool = new ThreadPool("verify-state", resources.threadCount())) {
      for (HistoryPeriod period : state.listUncompactedPeriods()) {
        scanSegments(period, uncompacted);
      }
      uncompacted.finishInput();
      uncompacted.consolidateRuns();
      List<Future<StateChecksum>> slices =
          splitRanges(state, uncompacted).stream()
              .map(slice -> pool.submitTask(() -> verifySlice(state, uncompacted, slice)))
              .toList();
      StateChecksum checksum = StateChecksum.EMPTY;
      for (Future<StateChecksum> slice : slices) {
        checksum = checksum.plus(Futures.awaitResult(slice));
        sliceListener.run();
      }
      addTotals(new ScanTotals(state.countFiles(ranges), 0, 0));
      return checksum;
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

  private void scanSegments(HistoryPeriod period, ExternalSorter sorter) {
    try (var scanner = new LocalFileScanner(period.backup(), resources, sorter::addSequence)) {
      var scan = new BackupScan(period.backup(), ranges, scanner, ScanObserver.NONE);
      scan.scanLog(period.fromTs(), period.toTs(), BackupScan.Strictness.ALL_OBJECTS);
      addTotals(scan.getTotals());
      uncompactedDeletes.addAll(scan.listRangeDeletes());
    }
  }

  private List<KeyRanges> splitRanges(CompactedState state, ExternalSorter uncompacted) {
    var distribution =
        new KeyDistribution(
            Streams.concat(state.listSamples().stream(), uncompacted.listSamples().stream())
                .toList());
    long threadBytes = distribution.estimateBytes(ranges.getSpan()) / resources.threadCount();
    return distribution
        .splitRange(KeyRange.ALL, Math.clamp(threadBytes, MIN_SLICE_BYTES, MAX_SLICE_BYTES))
        .stream()
        .map(ranges::intersect)
        .filter(slice -> !slice.isEmpty())
        .toList();
  }

  private StateChecksum verifySlice(
      CompactedState state, ExternalSorter uncompacted, KeyRanges slice) {
    return state.readRecords(
        slice,
        Iterators.concat(Iterators.transform(slice.iterator(), uncompacted::readBlocks)),
        uncompactedDeletes,
        new SortResources(resources.temporaryDirectory(), resources.getBytesPerThread(), 1),
        block -> addTotals(ScanTotals.ofBlock(block)),
        RecordCursor::computeChecksum);
  }

  /** Returns what has been read so far. */
  synchronized ScanTotals getTotals() {
    return totals;
  }

  private synchronized void addTotals(ScanTotals addend) {
    totals = totals.plus(addend);
  }
}
