package io.tidemark.api.feed;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRanges;
import java.util.List;
import java.util.OptionalLong;

/**
 * Every key of {@code coveredRanges} that is live at the page's time, in key order.
 *
 * @param laterTs the page's time, if it is not that of the snapshot. Each change then has it as its
 *     commit timestamp, and no earlier time of the task is restorable.
 */
public record SnapshotPage(KeyRanges coveredRanges, List<Change> changes, OptionalLong laterTs) {
  public SnapshotPage(KeyRanges coveredRanges, List<Change> changes) {
    this(coveredRanges, changes, OptionalLong.empty());
  }
}
