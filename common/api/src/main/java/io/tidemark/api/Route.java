package io.tidemark.api;

import io.tidemark.api.proto.RangeRoute;

/** States that {@code group} holds {@code range}, which need not be a whole region. */
public record Route(KeyRange range, GroupId group) {
  public static Route fromMessage(RangeRoute message) {
    return new Route(KeyRange.fromMessage(message.getRange()), new GroupId(message.getGroup()));
  }

  public RangeRoute toMessage() {
    return RangeRoute.newBuilder().setRange(range.toMessage()).setGroup(group.value()).build();
  }
}
