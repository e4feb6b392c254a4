package io.tidemark.restore.scan;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;

/** Merges all versions of a period of compacted logs, straight from storage. Immutable. */
public final class LogMerge {
  private final Backup backup;
  private final RecordFilter filter;
  private final List<FileReference> files;
  private final NavigableSet<RangeDelete> rangeDeletes = new TreeSet<>();

  /** Reads the manifests of the logs from {@code afterTs} up to the compacted time. */
  public LogMerge(Backup backup, long afterTs) {
    this.backup = backup;
    filter = new RecordFilter(KeyRanges.ALL, afterTs, backup.getCompactedTs());
    files = new CompactedLogScan(backup, filter).listFiles(rangeDeletes::add);
  }

  public List<RangeDelete> listRangeDeletes() {
    return List.copyOf(rangeDeletes);
  }

  public long sumLogicalBytes() {
    return files.stream().mapToLong(file -> file.getRecords().getLogicalBytes()).sum();
  }

  /** Partitions the key space into about {@code sliceCount} ranges of equal size. */
  public List<KeyRange> splitKeySpace(int sliceCount) {
    if (sliceCount == 1) {
      return List.of(KeyRange.ALL);
    }
    return new KeyDistribution(FileMerge.sampleBlocks(backup, files))
        .splitRange(KeyRange.ALL, Math.ceilDiv(sumLogicalBytes(), sliceCount));
  }

  /** Applies {@code reader} to a cursor over every version in {@code slice}. */
  public <T> T readVersions(
      KeyRange slice, SortResources resources, Function<RecordCursor, T> reader) {
    var sliceFilter = new RecordFilter(KeyRanges.of(slice), filter.afterTs(), filter.untilTs());
    return new FileMerge(backup, resources, VersionPolicy.ALL, /* blockListener= */ _ -> {})
        .readRecords(
            FileSequence.groupFiles(files, sliceFilter), Collections.emptyIterator(), reader);
  }
}
