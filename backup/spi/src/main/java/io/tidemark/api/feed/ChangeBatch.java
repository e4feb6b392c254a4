package io.tidemark.api.feed;

import io.tidemark.api.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changelog records of the offsets {@code [firstOffset, nextOffset)}. An offset may hold any
 * number of records.
 *
 * @param decisions those of {@code changes}; null if the store never returns an {@link OpenLock}
 * @param rangeDeletes those of the same offsets, each within the regions of the group
 */
public record ChangeBatch(
    long firstOffset,
    long nextOffset,
    List<Change> changes,
    @Nullable List<Decision> decisions,
    List<RangeDelete> rangeDeletes) {
  public ChangeBatch(
      long firstOffset, long nextOffset, List<Change> changes, @Nullable List<Decision> decisions) {
    this(firstOffset, nextOffset, changes, decisions, List.of());
  }

  /** Creates a batch in which each record takes one offset. */
  public ChangeBatch(long firstOffset, List<Change> changes, @Nullable List<Decision> decisions) {
    this(firstOffset, firstOffset + changes.size(), changes, decisions);
  }

  public ChangeBatch(long firstOffset, List<Change> changes) {
    this(firstOffset, changes, /* decisions= */ null);
  }

  public ChangeBatch withChanges(List<Change> newChanges) {
    return new ChangeBatch(firstOffset, nextOffset, newChanges, decisions, rangeDeletes);
  }

  public long getNextOffset() {
    return nextOffset;
  }
}
