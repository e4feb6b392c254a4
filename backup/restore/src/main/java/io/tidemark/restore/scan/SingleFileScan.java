package io.tidemark.restore.scan;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.restore.proof.UnprovenTimeException;
import java.util.List;
import java.util.function.BiFunction;

/** Reads the files of one snapshot or compacted log independently of each other. Thread-safe. */
public final class SingleFileScan {
  private final RecordFilter filter;
  private final BiFunction<KeyRange, String, DamagedBackupException> createFailure;

  private SingleFileScan(
      RecordFilter filter, BiFunction<KeyRange, String, DamagedBackupException> createFailure) {
    this.filter = filter;
    this.createFailure = createFailure;
  }

  public static SingleFileScan ofSnapshot(KeyRanges ranges, StoredManifest manifest) {
    return new SingleFileScan(
        new RecordFilter(ranges, Long.MIN_VALUE, manifest.getRestorableTs()),
        (range, damage) -> new DamagedSnapshotException(manifest.getSnapshotTs(), range, damage));
  }

  public static SingleFileScan ofLog(KeyRanges ranges, long afterTs, long untilTs) {
    return new SingleFileScan(
        new RecordFilter(ranges, afterTs, untilTs),
        (range, damage) -> new UnprovenTimeException(untilTs, afterTs, range, damage));
  }

  /** Returns whether {@code file} may hold a record of the ranges and times. */
  public boolean needsFile(FileReference file) {
    return filter.maySelectAny(file.getRecords());
  }

  /** Reads a needed file, and throws {@link DamagedBackupException} if it is damaged. */
  public ScanTotals scanFile(FileScanner scanner, FileReference file) {
    var pipeline = new ScanPipeline(scanner);
    pipeline.scanListedFiles(
        List.of(file),
        filter,
        (_, result) -> {
          if (result.hasDamage()) {
            throw createFailure.apply(
                RecordFilter.getKeyRange(file.getRecords()), result.getDamage());
          }
        });
    return pipeline.getTotals();
  }
}
