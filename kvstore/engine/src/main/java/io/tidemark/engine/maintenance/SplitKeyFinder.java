package io.tidemark.engine.maintenance;

import com.google.common.collect.EvictingQueue;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Finds regions that have outgrown a size limit. It samples writes, so idle regions cost nothing.
 */
public final class SplitKeyFinder {
  private static final int SAMPLE_INTERVAL_BYTES = 32 << 10;
  private static final int MAX_SAMPLE_COUNT = 1024;

  private final Storage storage;
  private final RegionTable regions;

  /** Guarded by itself, because concurrent readers of the group drain it. */
  private final Queue<Key> sampledKeys = EvictingQueue.create(MAX_SAMPLE_COUNT);

  private long unsampledBytes;

  public SplitKeyFinder(Storage storage, RegionTable regions) {
    this.storage = storage;
    this.regions = regions;
  }

  public void recordWrite(Key key, int byteCount) {
    unsampledBytes += byteCount;
    if (unsampledBytes >= SAMPLE_INTERVAL_BYTES) {
      unsampledBytes = 0;
      synchronized (sampledKeys) {
        sampledKeys.add(key);
      }
    }
  }

  /** Prepares to search the regions that have been sampled since the last call. */
  public PreparedRead<List<Key>> prepareSearch(long maxRegionBytes) {
    List<Key> keys;
    synchronized (sampledKeys) {
      keys = List.copyOf(sampledKeys);
      sampledKeys.clear();
    }
    List<KeyRange> candidates =
        keys.stream()
            .flatMap(key -> Stream.ofNullable(regions.findRegion(key)))
            .map(Region::range)
            .distinct()
            .filter(range -> storage.estimateBytes(Table.LATEST, range) > maxRegionBytes)
            .toList();
    return snapshot ->
        candidates.stream()
            .flatMap(range -> findSplitKeys(snapshot, range, maxRegionBytes / 2).stream())
            .toList();
  }

  /** Returns the keys that cut {@code range} into parts of at least {@code partBytes}. */
  private static List<Key> findSplitKeys(StorageReader snapshot, KeyRange range, long partBytes) {
    List<Key> splitKeys = new ArrayList<>();
    long byteCount = 0;
    try (RowIterator rows = snapshot.openIterator(Table.LATEST, List.of(range))) {
      while (rows.advanceRow()) {
        if (byteCount >= partBytes) {
          splitKeys.add(rows.getKey());
          byteCount = 0;
        }
        byteCount += rows.getKey().size() + rows.getValue().length;
      }
    }
    if (byteCount < partBytes && !splitKeys.isEmpty()) {
      splitKeys.removeLast();
    }
    return splitKeys;
  }
}
