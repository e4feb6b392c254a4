package io.tidemark.coverage;

import io.tidemark.api.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** The timestamp of one group's idle regions. Raising it advances all attached spans at once. */
final class SharedTimestamp extends TimestampCell {
  /**
   * Ranges that the group reported but that are not attached, because a newer report covers them.
   */
  final List<KeyRange> displacedRanges = new ArrayList<>();

  /** Whether the map has queued ranges that will be attached to this timestamp. */
  boolean hasQueuedRanges;

  SharedTimestamp(long id, long timestamp) {
    super(id, timestamp);
  }
}
