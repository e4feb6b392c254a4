package io.tidemark.restore.verify;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.ProvenState;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.concurrent.ThreadPool;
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
    try (var state =
            new ProvenState(
                backup, timestamp, ranges, BackupScan.Strictness.ALL_OBJECTS, resources);
        var pool = new ThreadPool("verify-state", resources.threadCount())) {
      addTotals(state.getInitialTotals());
      long threadBytes = state.estimateDistribution().getTotalBytes() / resources.threadCount();
      List<Future<StateChecksum>> slices =
          state.splitRanges(Math.clamp(threadBytes, MIN_SLICE_BYTES, MAX_SLICE_BYTES)).stream()
              .map(slice -> pool.submitTask(() -> verifySlice(state, slice)))
              .toList();
      StateChecksum checksum = StateChecksum.EMPTY;
      for (Future<StateChecksum> slice : slices) {
        checksum = checksum.plus(Futures.awaitResult(slice));
        sliceListener.run();
      }
      return checksum;
    }
  }

  private StateChecksum verifySlice(ProvenState state, KeyRanges slice) {
    return state.readRecords(
        slice,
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
