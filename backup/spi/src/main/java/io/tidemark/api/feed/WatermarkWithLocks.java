package io.tidemark.api.feed;

import java.util.List;

/**
 * A watermark whose invariant has one more alternative: a write may be one of {@code locks}, which
 * were open at the watermark's position. Its record then arrives later, below the watermark.
 */
public record WatermarkWithLocks(Watermark watermark, List<OpenLock> locks) {
  public WatermarkWithLocks {
    locks = List.copyOf(locks);
  }

  /** Wraps a watermark that has passed no lock. */
  public WatermarkWithLocks(Watermark watermark) {
    this(watermark, List.of());
  }
}
