package io.tidemark.api.feed;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.RegionWatermarkMessage;

/** A region whose locks hold its watermark at {@code resolvedTs}, below the group's closed time. */
public record RegionWatermark(KeyRange range, long resolvedTs) {
  public static RegionWatermark fromMessage(RegionWatermarkMessage message) {
    return new RegionWatermark(KeyRange.fromMessage(message.getRange()), message.getResolvedTs());
  }

  public RegionWatermarkMessage toMessage() {
    return RegionWatermarkMessage.newBuilder()
        .setRange(range.toMessage())
        .setResolvedTs(resolvedTs)
        .build();
  }
}
