package io.tidemark.archive.checkpoint;

import com.google.common.collect.ImmutableSortedMap;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import java.util.Map;

/**
 * States that every write committed at or before {@code checkpointTs} is in backup storage, and
 * names the objects that prove it.
 *
 * @param snapshot the name of the base snapshot's manifest, relative to the incarnation's prefix
 * @param streams the stored offsets of every stream that the incarnation has used, by group
 * @param lineages the longest lineage of each group that reports one
 */
public record Publication(
    long checkpointTs,
    String snapshot,
    Map<GroupId, OffsetRange> streams,
    Map<GroupId, Lineage> lineages) {
  public Publication {
    streams = ImmutableSortedMap.copyOf(streams);
    lineages = ImmutableSortedMap.copyOf(lineages);
  }

  public Publication(long checkpointTs, String snapshot, Map<GroupId, OffsetRange> streams) {
    this(checkpointTs, snapshot, streams, Map.of());
  }

  Publication withStreams(Map<GroupId, OffsetRange> newStreams) {
    return new Publication(checkpointTs, snapshot, newStreams, lineages);
  }
}
