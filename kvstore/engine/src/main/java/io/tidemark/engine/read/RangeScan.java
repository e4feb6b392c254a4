package io.tidemark.engine.read;

import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.mvcc.Version;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A scan of ranges that have been found free of blocking locks.
 *
 * @param ranges sorted and disjoint
 * @param resumeKey where the next scan starts, if {@code ranges} are not all that was asked for
 */
record RangeScan(List<KeyRange> ranges, @Nullable Key resumeKey) {
  /** Bounds the time for which planning a scan delays the apply thread. */
  private static final int MAX_RANGE_COUNT = 2048;

  /** The cost of looking up an older version, as the size of a row that takes as long to read. */
  private static final int HISTORY_LOOKUP_BYTES = 512;

  /** Plans to scan the first parts of {@code requested} that lie in eligible regions. */
  static RangeScan planScan(
      RegionTable regions, KeyRanges requested, Predicate<Region> isEligible) {
    List<KeyRange> ranges = new ArrayList<>();
    for (KeyRange range : requested) {
      for (Region region : regions.findOverlapping(range)) {
        if (isEligible.test(region)) {
          KeyRange part = region.range().intersect(range).orElseThrow();
          if (ranges.size() == MAX_RANGE_COUNT) {
            return new RangeScan(ranges, part.startKey());
          }
          ranges.add(part);
        }
      }
    }
    return new RangeScan(ranges, null);
  }

  /**
   * Passes the versions that are live at {@code readTs} to {@code consumer}, in key order. Rows
   * that are not live, and lookups in the history, also count toward {@code maxBytes}, which so
   * bounds the work. At most {@code maxRows} versions are passed.
   *
   * @return the part of this scan that has been completed
   */
  RangeScan scanVersions(
      StorageReader reader, long readTs, long maxBytes, long maxRows, Consumer<Change> consumer) {
    long byteCount = 0;
    long rowCount = 0;
    try (RowIterator rows = reader.openIterator(Table.LATEST, ranges)) {
      while (rows.advanceRow()) {
        Key key = rows.getKey();
        if ((byteCount > 0 && byteCount >= maxBytes) || rowCount == maxRows) {
          return new RangeScan(new KeyRanges(ranges).clip(new KeyRange(Key.MINIMUM, key)), key);
        }
        Version latest = VersionStore.decodeLatest(rows.getValue());
        Version version = VersionStore.findVisible(reader, key, latest, readTs);
        byteCount +=
            key.size()
                + (latest.commitTs() > readTs && latest.hasHistory() ? HISTORY_LOOKUP_BYTES : 0);
        if (version != null && version.value() != null) {
          byteCount += version.value().size();
          rowCount++;
          consumer.accept(new Change(key, version.commitTs(), version.value()));
        }
      }
    }
    return this;
  }
}
