package io.tidemark.feedcontract;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.Watermark;
import java.util.ArrayList;
import java.util.List;

/**
 * What {@code watermark} states about one region: where its writes up to {@code resolvedTs} are.
 */
record RegionGuarantee(
    Watermark watermark, KeyRange range, long resolvedTs, List<Predecessor> predecessors) {
  static List<RegionGuarantee> listRegionGuarantees(Watermark watermark) {
    List<RegionGuarantee> guarantees = new ArrayList<>();
    for (KeyRange region : watermark.regions()) {
      long resolvedTs =
          watermark.lockedRegions().stream()
              .filter(locked -> locked.range().equals(region))
              .mapToLong(RegionWatermark::resolvedTs)
              .reduce(watermark.closedTs(), Math::min);
      guarantees.add(new RegionGuarantee(watermark, region, resolvedTs, watermark.predecessors()));
    }
    for (FinalWatermark released : watermark.releasedRegions()) {
      guarantees.add(
          new RegionGuarantee(
              watermark, released.range(), released.resolvedTs(), released.predecessors()));
    }
    return guarantees;
  }

  /** Returns whether a backup that relied on this guarantee could lack {@code logged}. */
  boolean isViolatedBy(LoggedChange logged) {
    Change change = logged.change();
    return range.contains(change.key())
        && watermark.retentionTs() < change.commitTs()
        && change.commitTs() <= resolvedTs
        && !isBelow(logged, watermark.group(), watermark.offset())
        && predecessors.stream()
            .noneMatch(
                predecessor ->
                    predecessor.range().contains(change.key())
                        && change.commitTs() <= predecessor.handoffTs()
                        && isBelow(logged, predecessor.group(), predecessor.offset()));
  }

  @Override
  public String toString() {
    return "region %s at resolvedTs=%d in group %s at offset=%d with predecessors %s"
        .formatted(range, resolvedTs, watermark.group(), watermark.offset(), predecessors);
  }

  private static boolean isBelow(LoggedChange logged, GroupId group, long offset) {
    return logged.group().equals(group) && logged.offset() < offset;
  }
}
