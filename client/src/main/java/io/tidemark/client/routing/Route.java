package io.tidemark.client.routing;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.RangeRoute;

/** States that {@code group} holds {@code range}, which need not be a whole region. */
public record Route(KeyRange range, GroupId group) {
  static Route fromMessage(RangeRoute message) {
    return new Route(KeyRange.fromMessage(message.getRange()), new GroupId(message.getGroup()));
  }
}
