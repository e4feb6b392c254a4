package io.tidemark.client.admin;

import com.google.common.collect.Lists;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.proto.DescribeGroupRequest;
import io.tidemark.client.routing.LeaderCaller;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;

/** Lists regions by asking the groups, because placement's routes omit region boundaries. */
record RegionLister(RouteCache routes, LeaderCaller caller, Deadline deadline) {
  private static final int ROUTE_PAGE_SIZE = 4096;
  private static final int MAX_CONCURRENT_CALLS = 32;

  List<RegionLocation> listRegions(KeyRanges ranges) {
    List<RegionLocation> regions = new ArrayList<>();
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    KeyRanges remainingRanges = ranges;
    while (!remainingRanges.isEmpty()) {
      List<RegionLocation> found = describeRanges(remainingRanges);
      if (found.isEmpty()) {
        backoff.awaitRetry("no group holds range " + remainingRanges.ranges().getFirst());
      }
      regions.addAll(found);
      remainingRanges =
          remainingRanges.subtract(new KeyRanges(Lists.transform(found, RegionLocation::range)));
    }
    regions.sort(Comparator.comparing(RegionLocation::range));
    return regions;
  }

  /** Asks the groups at the start of {@code ranges} for all their regions in {@code ranges}. */
  private List<RegionLocation> describeRanges(KeyRanges ranges) {
    KeyRange firstRange = ranges.ranges().getFirst();
    KeyRange span = ranges.getSpan();
    return routes.fetchRoutes(firstRange, ROUTE_PAGE_SIZE, deadline).stream()
        .map(Route::group)
        .distinct()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, group -> describeGroup(group, span)))
        .flatMap(List::stream)
        .filter(region -> ranges.overlaps(region.range()))
        .toList();
  }

  private List<RegionLocation> describeGroup(GroupId group, KeyRange range) {
    var request =
        DescribeGroupRequest.newBuilder().setGroup(group.value()).setRegionRange(range.toMessage());
    var reply = caller.describeGroup(request.build(), deadline);
    return reply.response().getRegionsList().stream()
        .map(region -> new RegionLocation(KeyRange.fromMessage(region), group, reply.leader()))
        .toList();
  }
}
