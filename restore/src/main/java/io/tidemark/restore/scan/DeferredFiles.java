package io.tidemark.restore.scan;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.proto.FileReference;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Snapshot files that a restore merges straight from storage while it loads, instead of passing
 * them through the sort. Their keys are disjoint, so a key range needs one open file at a time.
 * Immutable. See journal/snapshot-restore.md.
 */
public final class DeferredFiles {
  public static final DeferredFiles NONE = new DeferredFiles(new TreeMap<>());

  /** Files are opened one after another, so the latency of requests would dominate smaller ones. */
  private static final long MIN_FILE_BYTES = 1 << 20;

  private final NavigableMap<Key, FileReference> filesByEndKey;

  private DeferredFiles(NavigableMap<Key, FileReference> filesByEndKey) {
    this.filesByEndKey = filesByEndKey;
  }

  /**
   * Selects among the files that lie wholly within {@code ranges}. That is nearly all of a rolling
   * snapshot, and little of a base snapshot, whose files overlap.
   */
  public static DeferredFiles selectFiles(List<FileReference> snapshotFiles, KeyRanges ranges) {
    NavigableMap<Key, FileReference> selected = new TreeMap<>();
    for (FileReference file :
        snapshotFiles.stream()
            .filter(candidate -> candidate.getRecords().getLogicalBytes() >= MIN_FILE_BYTES)
            .filter(candidate -> ranges.encloses(getKeyRange(candidate)))
            .sorted(Comparator.comparing(DeferredFiles::getKeyRange))
            .toList()) {
      KeyRange range = getKeyRange(file);
      if (selected.higherKey(range.startKey()) == null) {
        selected.put(range.endKey(), file);
      }
    }
    return new DeferredFiles(selected);
  }

  /**
   * Starts to read the records in {@code ranges} from the result of {@link #findOverlapping}, and
   * holds about {@code bufferBytes} of stored blocks.
   */
  public static Iterator<byte[]> readBlocks(
      List<FileReference> files,
      KeyRanges ranges,
      Function<FileReference, BlockFileReader> openFile,
      long bufferBytes) {
    return new FileSequence(files, new RecordFilter(ranges, Long.MIN_VALUE, Long.MAX_VALUE))
        .readBlocks(openFile, bufferBytes);
  }

  /** Returns the files that may have keys in {@code ranges}, which are not empty, in key order. */
  public List<FileReference> findOverlapping(KeyRanges ranges) {
    KeyRange span = ranges.getSpan();
    return filesByEndKey.tailMap(span.startKey(), /* inclusive= */ false).values().stream()
        .takeWhile(file -> span.overlaps(getKeyRange(file)))
        .filter(file -> ranges.overlaps(getKeyRange(file)))
        .toList();
  }

  public long sumLogicalBytes() {
    return filesByEndKey.values().stream()
        .mapToLong(file -> file.getRecords().getLogicalBytes())
        .sum();
  }

  boolean contains(FileReference file) {
    return file.equals(filesByEndKey.get(getKeyRange(file).endKey()));
  }

  private static KeyRange getKeyRange(FileReference file) {
    return RecordFilter.getKeyRange(file.getRecords());
  }
}
