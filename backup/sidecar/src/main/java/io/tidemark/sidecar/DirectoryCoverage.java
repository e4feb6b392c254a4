package io.tidemark.sidecar;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardDirectory;
import java.util.ArrayList;
import java.util.List;

/** What the directory's group reports and scans: the keys that no shard answers for. No I/O. */
final class DirectoryCoverage {
  private DirectoryCoverage() {}

  /**
   * Covers every key outside the shards that exist. The range of a new shard therefore stays below
   * its addition until that shard reports. The range of a removed shard counts again only once its
   * log is stored up to the removal.
   */
  static Watermark createWatermark(ShardDirectory directory, long baselineTs) {
    List<KeyRange> ownedRanges = new ArrayList<>();
    List<Predecessor> predecessors = new ArrayList<>();
    for (Shard shard : directory.shards()) {
      if (!shard.isRemovedAt(directory.closedTs())) {
        ownedRanges.add(shard.range());
      } else if (!shard.isRemovedAt(baselineTs)) {
        long removedTs = shard.removedTs().orElseThrow();
        predecessors.add(
            new Predecessor(
                shard.range(), shard.group(), /* offset= */ removedTs, /* handoffTs= */ removedTs));
      }
    }
    return new Watermark(
        ShardDirectory.GROUP,
        /* offset= */ 0,
        directory.closedTs(),
        /* retentionTs= */ baselineTs,
        RegionSet.copyOf(KeyRanges.ALL.subtract(new KeyRanges(ownedRanges)).ranges()),
        List.of(),
        predecessors,
        List.of());
  }

  /** Returns the parts of {@code ranges} in which no shard exists at {@code snapshotTs}. */
  static KeyRanges selectUnownedRanges(
      ShardDirectory directory, KeyRanges ranges, long snapshotTs) {
    if (directory.closedTs() < snapshotTs) {
      return KeyRanges.of();
    }
    return ranges.subtract(
        new KeyRanges(
            directory.shards().stream()
                .filter(shard -> shard.addedTs() <= snapshotTs && !shard.isRemovedAt(snapshotTs))
                .map(Shard::range)
                .toList()));
  }
}
