package io.tidemark.archive.checkpoint;

import com.google.common.collect.ImmutableSortedMap;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.store.ClockStep;
import java.util.List;
import java.util.Map;

/**
 * States that every write committed at or before {@code checkpointTs} is in backup storage, and
 * names the objects that prove it.
 *
 * @param snapshot the name of the base snapshot's manifest, relative to the incarnation's prefix
 * @param streams the stored offsets of every stream that the incarnation has used, by group
 * @param lineages the longest lineage of each group that reports one
 * @param foundSegments by run, recent segments that an owner has found. The next owner need not ask
 *     storage for them again.
 * @param clockSteps the wall times whose commits have later timestamps
 */
public record Publication(
    long checkpointTs,
    String snapshot,
    Map<GroupId, OffsetRange> streams,
    Map<GroupId, Lineage> lineages,
    Map<String, SequenceRange> foundSegments,
    List<ClockStep> clockSteps) {
  /** The segments of one run with a sequence in {@code [first, last)}. */
  public record SequenceRange(long first, long last) {
    public boolean contains(long sequence) {
      return first <= sequence && sequence < last;
    }
  }

  public Publication {
    streams = ImmutableSortedMap.copyOf(streams);
    lineages = ImmutableSortedMap.copyOf(lineages);
    foundSegments = ImmutableSortedMap.copyOf(foundSegments);
    clockSteps = List.copyOf(clockSteps);
  }

  public Publication(
      long checkpointTs,
      String snapshot,
      Map<GroupId, OffsetRange> streams,
      Map<GroupId, Lineage> lineages,
      Map<String, SequenceRange> foundSegments) {
    this(checkpointTs, snapshot, streams, lineages, foundSegments, List.of());
  }

  public Publication(
      long checkpointTs,
      String snapshot,
      Map<GroupId, OffsetRange> streams,
      Map<GroupId, Lineage> lineages) {
    this(checkpointTs, snapshot, streams, lineages, Map.of());
  }

  public Publication(long checkpointTs, String snapshot, Map<GroupId, OffsetRange> streams) {
    this(checkpointTs, snapshot, streams, Map.of());
  }

  Publication withStreams(Map<GroupId, OffsetRange> newStreams) {
    return new Publication(checkpointTs, snapshot, newStreams, lineages, foundSegments, clockSteps);
  }

  public Publication addClockSteps(List<ClockStep> steps) {
    return new Publication(
        checkpointTs,
        snapshot,
        streams,
        lineages,
        foundSegments,
        ClockStep.mergeSteps(clockSteps, steps));
  }
}
