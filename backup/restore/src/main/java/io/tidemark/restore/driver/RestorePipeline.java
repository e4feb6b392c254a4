package io.tidemark.restore.driver;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.image.SnapshotImages;
import io.tidemark.restore.proto.FinishSortResponse;
import io.tidemark.restore.proto.LoadSliceRequest;
import io.tidemark.restore.proto.LoadSliceResponse;
import io.tidemark.restore.proto.RouteChecksum;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.DamagedSnapshotException;
import io.tidemark.restore.scan.DeferredFiles;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Moves the records of one attempt through the workers. Not thread-safe. */
final class RestorePipeline implements AutoCloseable {
  /** Enough slices that the last ones leave few cores idle. */
  private static final int SLICES_PER_CALL_SLOT = 8;

  private static final long MIN_SLICE_BYTES = 16 << 20;
  private static final long MAX_SLICE_BYTES = 512 << 20;

  /** A slice ends a file, so it is smaller only if that would leave a call slot without one. */
  private static final long FILE_SLICE_BYTES = 64 << 20;

  /**
   * A proven recovery point: the records that the workers have sorted, and the deferred files.
   *
   * @param availableDiskBytes by node name, the space that is left for the load
   */
  record SortedInput(
      ScanTotals totals,
      KeyDistribution distribution,
      long snapshotTs,
      DeferredFiles deferredFiles,
      SnapshotImages images,
      Map<String, Long> availableDiskBytes) {}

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
    DeferredFiles deferredFiles =
        scan.scanState(point.timestamp(), bytes -> shouldDefer(bytes, point.ranges()));
    if (!scan.listRangeDeletes().isEmpty()) {
      throw new InvalidInputException(
          "the target cannot apply the backup's range delete committed at %s; restore with --target, or use export"
              .formatted(Timestamps.format(scan.listRangeDeletes().getFirst().commitTs())));
    }
    List<KeySample> samples = new ArrayList<>(deferredFiles.listSamples());
    SnapshotImages images = samples.isEmpty() ? SnapshotImages.NONE : readImages(point);
    listener.onProgress(Stage.SORTING, 0);
    Map<String, FinishSortResponse> responses = workers.finishSort();
    for (FinishSortResponse response : responses.values()) {
      samples.addAll(Lists.transform(response.getSamplesList(), KeySample::fromMessage));
    }
    return new SortedInput(
        scan.getTotals(),
        new KeyDistribution(Lists.transform(samples, images::alignSample)),
        snapshotTs,
        deferredFiles,
        images,
        Map.copyOf(Maps.transformValues(responses, FinishSortResponse::getAvailableDiskBytes)));
  }

  private SnapshotImages readImages(RecoveryPoint point) {
    return workers
        .findImageFormat()
        .map(
            format ->
                SnapshotImages.readImages(
                    point.backup(), point.timestamp(), format, point.ranges()))
        .orElse(SnapshotImages.NONE);
  }

  /** Defers nothing for a target with small regions, each of which would take its own request. */
  private boolean shouldDefer(long snapshotBytes, KeyRanges ranges) {
    return snapshotBytes > 0
        && !Slice.hasSmallRoutes(cluster.target().locateRanges(ranges), snapshotBytes);
  }

  /**
   * Loads the sorted records of {@code routes}.
   *
   * @param restoreId empty for a dry run
   * @param consumer receives the checksum of each loaded range, a slice at a time; calls do not
   *     overlap
   * @return in a dry run, the disk space that one copy of the records would take
   */
  @CanIgnoreReturnValue
  long loadRecords(
      List<Route> routes,
      SortedInput input,
      Optional<String> restoreId,
      Consumer<Map<KeyRange, StateChecksum>> consumer) {
    long totalBytes = input.distribution().getTotalBytes();
    long slotBytes = totalBytes / workers.countCallSlots();
    long sliceBytes =
        Math.clamp(
            Math.max(slotBytes / SLICES_PER_CALL_SLOT, Math.min(slotBytes, FILE_SLICE_BYTES)),
            MIN_SLICE_BYTES,
            MAX_SLICE_BYTES);
    var loadedBytes = new AtomicLong();
    var storedBytes = new AtomicLong();
    var imageCount = new AtomicLong();
    listener.onProgress(Stage.LOADING, 0);
    workers.loadSlices(
        Slice.planSlices(routes, input.distribution(), sliceBytes),
        cluster.target()::findLeader,
        (slice, sender) -> loadSlice(sender, slice, input, restoreId),
        (slice, response) -> {
          storedBytes.addAndGet(response.getStoredBytes());
          imageCount.addAndGet(response.getImageCount());
          Map<KeyRange, StateChecksum> checksums = new HashMap<>();
          for (int index = 0; index < slice.routes().size(); index++) {
            RouteChecksum checksum = response.getChecksums(index);
            checksums.put(
                slice.routes().get(index).range(),
                new StateChecksum(checksum.getKeyCount(), checksum.getHashSum()));
          }
          synchronized (this) {
            consumer.accept(checksums);
            listener.onProgress(
                Stage.LOADING,
                (double) loadedBytes.addAndGet(slice.sizeBytes()) / Math.max(1, totalBytes));
          }
        });
    if (imageCount.get() > 0) {
      listener.onImagesLoaded(imageCount.get());
    }
    return storedBytes.get();
  }

  private LoadSliceResponse loadSlice(
      Function<LoadSliceRequest.Builder, LoadSliceResponse> sender,
      Slice slice,
      SortedInput input,
      Optional<String> restoreId) {
    KeyRanges ranges = slice.getRanges();
    var request =
        LoadSliceRequest.newBuilder()
            .addAllDeferredFiles(input.deferredFiles().findOverlapping(ranges));
    slice.routes().forEach(route -> request.addRoutes(route.toMessage()));
    if (restoreId.isPresent()) {
      request.setRestoreId(restoreId.get());
      slice
          .routes()
          .forEach(route -> request.addAllImages(input.images().listEnclosed(route.range())));
    }
    try {
      return sender.apply(request);
    } catch (DamagedBackupException e) {
      throw new DamagedSnapshotException(
          input.snapshotTs(), ranges.getSpan(), requireNonNull(e.getMessage()));
    }
  }

  @Override
  public void close() {
    workers.close();
  }
}
