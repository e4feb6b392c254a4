package io.tidemark.coverage;

import com.google.common.collect.Iterables;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.Watermark;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges the regions of one group at their closed timestamp, in time proportional to what changed
 * since the previous watermark.
 *
 * <p>Invariant: only keys in {@code regions} and outside {@code exceptions} are attached to the
 * shared timestamp, and each such key is attached, queued or recorded as displaced.
 */
final class GroupCoverage {
  private final CoverageMap map;
  private final SharedTimestamp shared;
  private RegionSet regions = RegionSet.EMPTY;
  private KeyRanges exceptions = KeyRanges.of();

  GroupCoverage(CoverageMap map, long firstClosedTs) {
    this.map = map;
    this.shared = map.createSharedTimestamp(firstClosedTs);
  }

  /** Raises the watermark's regions, except {@code newExceptions}, to its closed timestamp. */
  void mergeRegions(Watermark watermark, KeyRanges newExceptions) {
    if (shared.hasQueuedRanges) {
      map.attachQueuedRanges();
    }
    RegionSet.Difference difference = watermark.regions().diffFrom(regions);
    KeyRanges eligible = newExceptions.complement();
    List<KeyRange> unattached = new ArrayList<>();
    difference.added().forEach(region -> unattached.addAll(eligible.clip(region)));
    for (KeyRange range : Iterables.concat(exceptions, shared.displacedRanges)) {
      watermark.regions().clip(range).forEach(part -> unattached.addAll(eligible.clip(part)));
    }

    if (watermark.closedTs() < shared.timestamp) {
      // A reordered watermark adds nothing to the attached keys, which are already higher.
      unattached.forEach(range -> map.merge(range, watermark.closedTs()));
      return;
    }
    // Detaching precedes the advance, so that a departed or locked region keeps its proven
    // timestamp.
    for (KeyRange range : Iterables.concat(difference.removed(), newExceptions)) {
      map.detachRange(range, shared);
    }
    map.advanceSharedTimestamp(shared, watermark.closedTs());
    shared.displacedRanges.clear();
    map.queueAttachments(new KeyRanges(unattached), shared);
    regions = watermark.regions();
    exceptions = newExceptions;
  }
}
