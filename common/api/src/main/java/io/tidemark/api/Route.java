package io.tidemark.api;

import io.tidemark.api.proto.RangeRoute;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** States that {@code group} holds {@code range}, which need not be a whole region. */
public record Route(KeyRange range, GroupId group) {
  public static Route fromMessage(RangeRoute message) {
    return new Route(KeyRange.fromMessage(message.getRange()), new GroupId(message.getGroup()));
  }

  public RangeRoute toMessage() {
    return RangeRoute.newBuilder().setRange(range.toMessage()).setGroup(group.value()).build();
  }

  /** Returns the ranges of {@code routes} that each group holds. */
  public static Map<GroupId, List<KeyRange>> groupRanges(List<Route> routes) {
    return routes.stream()
        .collect(
            Collectors.groupingBy(
                Route::group, Collectors.mapping(Route::range, Collectors.toList())));
  }
}
