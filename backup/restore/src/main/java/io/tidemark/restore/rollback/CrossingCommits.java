package io.tidemark.restore.rollback;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRanges;

/**
 * Counts the commit timestamps that have writes both inside and outside some ranges. The log does
 * not name transactions, so two that share a commit timestamp count as one. Pure.
 */
final class CrossingCommits {
  private final KeyRanges ranges;
  private long commitTs;
  private boolean startsInside;
  private boolean isCounted;
  private long crossingCount;

  CrossingCommits(KeyRanges ranges) {
    this.ranges = ranges;
  }

  /** Adds the next write, in commit order. */
  void addChange(Change change) {
    boolean isInside = ranges.contains(change.key());
    if (change.commitTs() != commitTs) {
      commitTs = change.commitTs();
      startsInside = isInside;
      isCounted = false;
    } else if (isInside != startsInside && !isCounted) {
      isCounted = true;
      crossingCount++;
    }
  }

  long getCount() {
    return crossingCount;
  }
}
