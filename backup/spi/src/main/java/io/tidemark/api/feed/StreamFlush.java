package io.tidemark.api.feed;

import io.tidemark.api.GroupId;

/**
 * States that a group's stream is in backup storage, without a hole, from {@code firstOffset},
 * where it was opened, up to the offset of {@code watermark}.
 */
public record StreamFlush(long firstOffset, Watermark watermark) {
  public GroupId getGroup() {
    return watermark.group();
  }

  public OffsetRange getOffsets() {
    return new OffsetRange(firstOffset, watermark.offset());
  }
}
