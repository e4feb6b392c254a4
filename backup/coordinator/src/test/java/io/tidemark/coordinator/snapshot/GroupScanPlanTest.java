package io.tidemark.coordinator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupScanPlanTest {
  @Test
  void requestsAllUncoveredRangesOfASmallGroup() {
    var regions =
        RegionSet.of(
            KeyRange.ofUtf8("a", "c"), KeyRange.ofUtf8("c", "e"), KeyRange.ofUtf8("e", "g"));

    assertThat(
            GroupScanPlan.planScan(regions, KeyRanges.ALL, KeyRanges.of(KeyRange.ofUtf8("d", ""))))
        .isEqualTo(
            new GroupScanPlan(3, 2, List.of(KeyRange.ofUtf8("d", "e"), KeyRange.ofUtf8("e", "g"))));
  }

  @Test
  void dividesALargeGroupIntoBoundedRequests() {
    String padding = "x".repeat(4000);
    List<KeyRange> regions =
        IntStream.range(100, 740)
            .mapToObj(index -> KeyRange.ofUtf8(index + padding, index + padding + "y"))
            .toList();
    RegionSet regionSet = RegionSet.copyOf(regions);
    List<KeyRange> requestedRanges = new ArrayList<>();

    for (var uncovered = new KeyRanges(regions); !uncovered.isEmpty(); ) {
      GroupScanPlan plan = GroupScanPlan.planScan(regionSet, KeyRanges.ALL, uncovered);
      assertThat(plan.pendingRegionCount()).isEqualTo(regions.size() - requestedRanges.size());
      assertThat(plan.nextRanges().size()).isBetween(1, regions.size() / 15);
      requestedRanges.addAll(plan.nextRanges());
      uncovered = uncovered.subtract(new KeyRanges(plan.nextRanges()));
    }

    assertThat(requestedRanges).isEqualTo(regions);
  }
}
