package io.tidemark.api.feed;

import io.tidemark.api.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changelog records. Each record takes one offset.
 *
 * @param decisions those of {@code changes}; null if the store never returns an {@link OpenLock}
 */
public record ChangeBatch(
    long firstOffset, List<Change> changes, @Nullable List<Decision> decisions) {
  public ChangeBatch(long firstOffset, List<Change> changes) {
    this(firstOffset, changes, /* decisions= */ null);
  }

  public long getNextOffset() {
    return firstOffset + changes.size();
  }
}
