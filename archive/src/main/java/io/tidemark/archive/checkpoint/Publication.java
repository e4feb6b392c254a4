package io.tidemark.archive.checkpoint;

import com.google.common.collect.ImmutableSortedMap;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.OffsetRange;
import java.util.HashMap;
import java.util.Map;

/**
 * States that every write committed at or before {@code checkpointTs} is in backup storage, and
 * names the objects that prove it.
 *
 * @param snapshot the name of the base snapshot's manifest, relative to the incarnation's prefix
 * @param streams the stored offsets of every stream that the incarnation has used, by group
 */
public record Publication(long checkpointTs, String snapshot, Map<GroupId, OffsetRange> streams) {
  public Publication {
    streams = ImmutableSortedMap.copyOf(streams);
  }

  /** Returns this publication with its streams extended to enclose those of {@code previous}. */
  Publication inheritStreams(Publication previous) {
    Map<GroupId, OffsetRange> extended = new HashMap<>(previous.streams);
    streams.forEach((group, offsets) -> extended.merge(group, offsets, OffsetRange::span));
    return new Publication(checkpointTs, snapshot, extended);
  }
}
