package io.tidemark.restore.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.SnapshotFooter;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Reads one snapshot, and checks that the footers of its files cover {@code ranges}. */
record SnapshotScan(Backup backup, SnapshotEntry snapshot, KeyRanges ranges) {
  /** Of the files that it defers, it reads only the footers. */
  @CanIgnoreReturnValue
  BackupScan.Deferral scanFiles(
      ScanPipeline pipeline, ScanObserver observer, Predicate<DeferredFiles> shouldDefer) {
    Map<Boolean, List<FileReference>> filesByOverlap =
        backup
            .readSnapshotManifest(snapshot)
            .streamFiles()
            .collect(Collectors.partitioningBy(file -> ranges.overlaps(getKeyRange(file))));
    List<FileReference> files = requireNonNull(filesByOverlap.get(true));
    var candidates = DeferredFiles.selectFiles(files, ranges);
    DeferredFiles deferredFiles = shouldDefer.test(candidates) ? candidates : DeferredFiles.NONE;
    long initialCount = pipeline.getTotals().objectCount();
    List<KeyRange> coveredRanges = new ArrayList<>();
    List<KeySample> samples = new ArrayList<>();
    pipeline.scanListedFiles(
        files,
        new RecordFilter(ranges, Long.MIN_VALUE, snapshot.getSnapshotTs()),
        file ->
            deferredFiles.contains(file)
                ? Math.ceilDiv(KeyDistribution.MAX_SAMPLE_COUNT, files.size())
                : 0,
        (reference, file) -> {
          if (file.hasDamage()) {
            throw new DamagedSnapshotException(
                snapshot.getSnapshotTs(), getKeyRange(reference), file.getDamage());
          }
          coveredRanges.addAll(listCoveredRanges(file));
          samples.addAll(Lists.transform(file.getSamplesList(), KeySample::fromMessage));
          observer.onSnapshotProgress(
              pipeline.getTotals().objectCount() - initialCount, files.size());
        });
    if (!ranges.subtract(new KeyRanges(coveredRanges)).isEmpty()) {
      // A file can cover empty ranges beyond its first and last keys.
      pipeline.scanListedFiles(
          requireNonNull(filesByOverlap.get(false)),
          RecordFilter.NO_RECORDS,
          (_, file) -> coveredRanges.addAll(listCoveredRanges(file)));
    }
    KeyRanges uncovered = ranges.subtract(new KeyRanges(coveredRanges));
    if (!uncovered.isEmpty()) {
      throw new DamagedSnapshotException(
          snapshot.getSnapshotTs(),
          uncovered.ranges().getFirst(),
          "no intact file of " + snapshot.getManifestName() + " covers it");
    }
    return new BackupScan.Deferral(deferredFiles, samples);
  }

  private List<KeyRange> listCoveredRanges(ScannedFile file) {
    SnapshotFooter footer = file.getFooter().getSnapshot();
    return footer.getSnapshotTs() == snapshot.getSnapshotTs()
        ? Lists.transform(footer.getCoveredRangesList(), KeyRange::fromMessage)
        : List.of();
  }

  private static KeyRange getKeyRange(FileReference file) {
    return file.getRecords().getRecordCount() > 0
        ? RecordFilter.getKeyRange(file.getRecords())
        : KeyRange.ALL;
  }
}
