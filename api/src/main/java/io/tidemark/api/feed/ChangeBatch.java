package io.tidemark.api.feed;

import io.tidemark.api.Change;
import java.util.List;

/** Consecutive changelog records. Each record takes one offset. */
public record ChangeBatch(long firstOffset, List<Change> changes) {
  public long getNextOffset() {
    return firstOffset + changes.size();
  }
}
