package io.tidemark.coverage;

import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;

/** One group's entry in a flush report, and the node that sent it. */
public record GroupReport(String node, StreamFlush stream) {
  public Watermark getWatermark() {
    return stream.watermark();
  }
}
