package io.tidemark.coverage;

import com.google.common.collect.Iterables;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges the regions of one group at their closed timestamp, in time proportional to what changed
 * since the previous watermark.
 *
 * <p>Invariant: only keys in {@code regions} are attached to the shared timestamp, and each such
 * key is attached, queued or recorded as displaced.
 */
final class GroupCoverage {
  private final CoverageMap map;
  private final SharedTimestamp shared;
  private RegionSet regions = RegionSet.EMPTY;

  GroupCoverage(CoverageMap map, long firstClosedTs) {
    this.map = map;
    this.shared = map.createSharedTimestamp(firstClosedTs);
  }

  /** Raises {@code newRegions} to {@code closedTs}. */
  void mergeRegions(RegionSet newRegions, long closedTs) {
    if (shared.hasQueuedRanges) {
      map.attachQueuedRanges();
    }
    Iterable<KeyRange> added = newRegions;
    List<KeyRange> removed = List.of();
    // A difference would unpack all regions of a first report at once.
    if (!regions.isEmpty()) {
      RegionSet.Difference difference = newRegions.diffFrom(regions);
      added = difference.added();
      removed = difference.removed();
    }
    List<KeyRange> displaced = new ArrayList<>();
    shared.displacedRanges.forEach(range -> displaced.addAll(newRegions.clip(range)));

    if (closedTs < shared.timestamp) {
      // A reordered watermark adds nothing to the attached keys, which are already higher.
      Iterables.concat(added, displaced).forEach(range -> map.merge(range, closedTs));
      return;
    }
    // Detaching precedes the advance, so that a departed or locked region keeps its proven
    // timestamp.
    removed.forEach(range -> map.detachRange(range, shared));
    map.advanceSharedTimestamp(shared, closedTs);
    shared.displacedRanges.clear();
    map.queueAttachments(added, shared);
    map.queueAttachments(new KeyRanges(displaced), shared);
    regions = newRegions;
  }
}
