package io.tidemark.api.feed;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRanges;
import java.util.List;

/** Every key of {@code coveredRanges} that is live at the snapshot time, in key order. */
public record SnapshotPage(KeyRanges coveredRanges, List<Change> changes) {}
