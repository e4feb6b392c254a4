package io.tidemark.archive.manifest;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.RecordSummaries;
import io.tidemark.archive.proto.FileReference;
import java.util.Comparator;

/** The keys for which a reader needs a snapshot file or a manifest page. */
public final class FileRanges {
  /** The order of the files in a manifest. */
  public static final Comparator<FileReference> FILE_ORDER =
      Comparator.comparing(FileRanges::getStartKey).thenComparing(FileReference::getName);

  private FileRanges() {}

  /**
   * Returns the covered ranges of {@code file}. Release 0.4.0 did not list them, so for its entries
   * this is the range of the file's keys, which can be both wider and narrower.
   */
  public static KeyRanges getRanges(FileReference file) {
    if (file.getCoveredRangesCount() > 0) {
      return KeyRanges.fromMessages(file.getCoveredRangesList());
    }
    return file.getRecords().getRecordCount() > 0
        ? KeyRanges.of(RecordSummaries.getKeyRange(file.getRecords()))
        : KeyRanges.of(KeyRange.ALL);
  }

  private static Key getStartKey(FileReference file) {
    return Key.of(
        file.getCoveredRangesCount() > 0
            ? file.getCoveredRanges(0).getStartKey()
            : file.getRecords().getFirstKey());
  }

  /**
   * Returns whether {@code file} may cover a key of {@code ranges}, also without a record there.
   */
  public static boolean mayCoverAny(FileReference file, KeyRanges ranges) {
    return file.getCoveredRangesCount() == 0 || ranges.overlaps(getRanges(file));
  }
}
