package io.tidemark.restore.driver;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.StateChecksum;
import io.tidemark.restore.catalog.BackupLocation;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.KeyDistribution;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Moves the records of one attempt through the workers. Not thread-safe. */
final class RestorePipeline implements AutoCloseable {
  /** Enough slices that the last ones leave few cores idle. */
  private static final int SLICES_PER_CALL_SLOT = 4;

  private static final long MIN_SLICE_BYTES = 16 << 20;
  private static final long MAX_SLICE_BYTES = 512 << 20;

  /** What the workers hold once they have read, proven and sorted a recovery point. */
  record SortedInput(ScanTotals totals, KeyDistribution distribution) {}

  private final TargetCluster cluster;
  private final RestoreListener listener;
  private final WorkerPool workers;

  RestorePipeline(TargetCluster cluster, BackupLocation location, RestoreListener listener) {
    this.cluster = cluster;
    this.listener = listener;
    this.workers = cluster.openWorkers(location);
  }

  SortedInput sortRecords(RecoveryPoint point) {
    point.backup().checkTimestamp(point.timestamp());
    long snapshotTs = point.backup().findSnapshot(point.timestamp()).getSnapshotTs();
    var observer =
        new ScanObserver() {
          @Override
          public void onSnapshotProgress(long scannedFiles, long totalFiles) {
            listener.onProgress(Stage.READING_SNAPSHOT, (double) scannedFiles / totalFiles);
          }

          @Override
          public void onLogProgress(long provenTs) {
            listener.onProgress(
                Stage.READING_LOG,
                (double) (provenTs - snapshotTs) / (point.timestamp() - snapshotTs));
          }
        };
    listener.onProgress(Stage.READING_SNAPSHOT, 0);
    var scan = new BackupScan(point.backup(), point.ranges(), workers, observer);
    scan.scanState(point.timestamp());
    listener.onProgress(Stage.SORTING, 0);
    return new SortedInput(scan.getTotals(), workers.finishSort());
  }

  /**
   * Loads the sorted records of {@code routes}.
   *
   * @param restoreId empty for a dry run
   * @param consumer receives the ranges and the checksum of each loaded slice; calls do not overlap
   */
  void loadRecords(
      List<Route> routes,
      KeyDistribution distribution,
      Optional<String> restoreId,
      BiConsumer<KeyRanges, StateChecksum> consumer) {
    long totalBytes = distribution.getTotalBytes();
    long sliceBytes =
        Math.clamp(
            totalBytes / SLICES_PER_CALL_SLOT / workers.countCallSlots(),
            MIN_SLICE_BYTES,
            MAX_SLICE_BYTES);
    var loadedBytes = new AtomicLong();
    listener.onProgress(Stage.LOADING, 0);
    workers.loadSlices(
        Slice.planSlices(routes, distribution, sliceBytes),
        cluster.target()::findLeader,
        restoreId,
        (slice, checksum) -> {
          synchronized (this) {
            consumer.accept(slice.getRanges(), checksum);
            listener.onProgress(
                Stage.LOADING,
                (double) loadedBytes.addAndGet(slice.sizeBytes()) / Math.max(1, totalBytes));
          }
        });
  }

  @Override
  public void close() {
    workers.close();
  }
}
