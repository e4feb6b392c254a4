package io.tidemark.coordinator.snapshot;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import java.util.ArrayList;
import java.util.List;

/**
 * What a base snapshot lacks of one group's regions.
 *
 * @param regionCount the regions that overlap the task
 * @param pendingRegionCount the regions that have an uncovered range
 * @param nextRanges the first uncovered ranges, for one request. Adjacent regions stay separate, so
 *     that the agent can scan them in parallel.
 */
record GroupScanPlan(int regionCount, int pendingRegionCount, List<KeyRange> nextRanges) {
  /**
   * The owner holds the bounds of a request several times: in the request, the response, the footer
   * and the catalog. The heap budget counts none of these, so a large group takes several requests.
   */
  private static final int REQUESTS_PER_LARGE_GROUP = 16;

  private static final long MIN_REQUEST_BYTES = 64 << 10;

  static GroupScanPlan planScan(RegionSet regions, KeyRanges taskRanges, KeyRanges uncovered) {
    long remainingBytes =
        Math.max(MIN_REQUEST_BYTES, regions.countHeapBytes() / REQUESTS_PER_LARGE_GROUP);
    int regionCount = 0;
    int pendingRegionCount = 0;
    List<KeyRange> nextRanges = new ArrayList<>();
    for (KeyRange region : regions) {
      if (taskRanges.overlaps(region)) {
        regionCount++;
      }
      if (uncovered.overlaps(region)) {
        pendingRegionCount++;
        if (remainingBytes > 0) {
          nextRanges.addAll(uncovered.clip(region));
          remainingBytes -= region.startKey().size() + region.endKey().size();
        }
      }
    }
    return new GroupScanPlan(regionCount, pendingRegionCount, nextRanges);
  }
}
