package io.tidemark.api.feed;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import java.util.Comparator;
import java.util.List;

/**
 * Deletes every key of {@code range} whose version is older than {@code commitTs}. So it applies
 * before the writes of its own transaction. Readers hold range deletes in memory; they suit rare
 * events, such as the drop of a table.
 */
public record RangeDelete(KeyRange range, long commitTs) implements Comparable<RangeDelete> {
  private static final Comparator<RangeDelete> COMMIT_ORDER =
      Comparator.comparingLong(RangeDelete::commitTs)
          .thenComparing(delete -> delete.range.startKey())
          .thenComparing(delete -> delete.range.endKey());

  /** Returns the parts of this delete that are within {@code ranges}. */
  public List<RangeDelete> clipToRanges(KeyRanges ranges) {
    return ranges.clip(range).stream().map(part -> new RangeDelete(part, commitTs)).toList();
  }

  /** Orders by commit timestamp, and then by range. */
  @Override
  public int compareTo(RangeDelete other) {
    return COMMIT_ORDER.compare(this, other);
  }
}
