package io.tidemark.restore.scan;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.SnapshotFooter;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Reads one snapshot, and checks that the footers of its files cover {@code ranges}. */
record SnapshotScan(Backup backup, SnapshotEntry snapshot, KeyRanges ranges) {
  /** Bounds the manifest entries in the heap, and keeps the workers of a large cluster busy. */
  private static final int FILES_PER_BATCH = 50_000;

  /**
   * Reads only the footers of the files that it defers.
   *
   * @param shouldDefer decides from the logical size of the files whether to defer any
   */
  @CanIgnoreReturnValue
  DeferredFiles scanFiles(ScanPipeline pipeline, ScanObserver observer, LongPredicate shouldDefer) {
    StoredManifest manifest = backup.readSnapshotManifest(snapshot);
    boolean mayDefer = shouldDefer.test(manifest.sumLogicalBytes(ranges));
    long fileCount = manifest.countFiles(ranges);
    int sampleCount = (int) Math.ceilDiv(KeyDistribution.MAX_SAMPLE_COUNT, Math.max(1, fileCount));
    var deferredFiles = new DeferredFiles();
    KeyRanges uncovered = ranges;
    long initialCount = pipeline.getTotals().objectCount();
    for (var batches =
            Iterators.partition(manifest.streamFiles(ranges).iterator(), FILES_PER_BATCH);
        batches.hasNext(); ) {
      List<KeyRange> coveredRanges = new ArrayList<>();
      pipeline.scanListedFiles(
          mayDefer ? addCoveredRanges(pipeline, batches.next()) : batches.next(),
          new RecordFilter(ranges, Long.MIN_VALUE, manifest.getRestorableTs()),
          file -> mayDefer && DeferredFiles.isWorthDeferring(file) ? sampleCount : 0,
          (file, result) -> {
            if (result.hasDamage()) {
              throw new DamagedSnapshotException(
                  snapshot.getSnapshotTs(),
                  FileRanges.getRanges(file).getSpan(),
                  result.getDamage());
            }
            KeyRanges covered = getCoveredRanges(result);
            coveredRanges.addAll(covered.ranges());
            if (mayDefer && DeferredFiles.isWorthDeferring(file)) {
              deferredFiles.addFile(
                  file,
                  ranges.intersect(covered),
                  Lists.transform(result.getSamplesList(), KeySample::fromMessage));
            }
            observer.onSnapshotProgress(
                pipeline.getTotals().objectCount() - initialCount, fileCount);
          });
      uncovered = uncovered.subtract(new KeyRanges(coveredRanges));
    }
    if (!uncovered.isEmpty()) {
      checkCoveredByOtherFiles(pipeline, manifest, uncovered);
    }
    return deferredFiles;
  }

  /** Completes the entries of release 0.4.0 from the footers of their files. */
  private List<FileReference> addCoveredRanges(ScanPipeline pipeline, List<FileReference> files) {
    if (files.stream().allMatch(file -> file.getCoveredRangesCount() > 0)) {
      return files;
    }
    List<FileReference> completed = new ArrayList<>();
    pipeline
        .copyWithoutTotals()
        .scanListedFiles(
            files,
            RecordFilter.NO_RECORDS,
            (file, result) ->
                completed.add(
                    file.toBuilder()
                        .clearCoveredRanges()
                        .addAllCoveredRanges(getCoveredRanges(result).toMessages())
                        .build()));
    return completed;
  }

  /** An entry of release 0.4.0 does not show the empty ranges beyond its first and last keys. */
  private void checkCoveredByOtherFiles(
      ScanPipeline pipeline, StoredManifest manifest, KeyRanges remaining) {
    List<KeyRange> coveredRanges = new ArrayList<>();
    pipeline.scanListedFiles(
        manifest
            .streamFiles()
            .filter(file -> file.getCoveredRangesCount() == 0)
            .filter(file -> !ranges.overlaps(FileRanges.getRanges(file)))
            .toList(),
        RecordFilter.NO_RECORDS,
        (_, result) -> coveredRanges.addAll(getCoveredRanges(result).ranges()));
    KeyRanges uncovered = remaining.subtract(new KeyRanges(coveredRanges));
    if (!uncovered.isEmpty()) {
      throw new DamagedSnapshotException(
          snapshot.getSnapshotTs(),
          uncovered.ranges().getFirst(),
          "no intact file of " + snapshot.getManifestName() + " covers it");
    }
  }

  private KeyRanges getCoveredRanges(ScannedFile file) {
    SnapshotFooter footer = file.getFooter().getSnapshot();
    return footer.getSnapshotTs() == snapshot.getSnapshotTs()
        ? KeyRanges.fromMessages(footer.getCoveredRangesList())
        : KeyRanges.of();
  }
}
