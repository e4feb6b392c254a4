package io.tidemark.coordinator.statemachine;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.proto.StreamOffsetsMessage;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The offsets of each stream that the owner has found, or that the checkpoint object records. */
final class FoundOffsets {
  /** The offsets from the start of each stream to its first hole. */
  private final Map<GroupId, OffsetRange> prefixes = new HashMap<>();

  /** The last offset of each interval that does not adjoin its prefix yet, by first offset. */
  private final Map<GroupId, NavigableMap<Long, Long>> detachedIntervals = new HashMap<>();

  /**
   * Records the first offset of a stream, and that it has no hole within {@code offsets}. Ignores
   * offsets that a gap separates from the known prefix: a group drops the stream of an ended task,
   * and a node that does not know of the end yet can open it again at a later offset.
   */
  void addPrefix(GroupId group, OffsetRange offsets) {
    prefixes.merge(
        group,
        offsets,
        (known, added) ->
            added.first() <= known.last() && known.first() <= added.last()
                ? known.span(added)
                : known);
    extendPrefix(group);
  }

  void addInterval(StreamOffsetsMessage interval) {
    var group = new GroupId(interval.getGroup());
    OffsetRange prefix = prefixes.get(group);
    if (prefix != null && interval.getFirstOffset() <= prefix.last()) {
      prefixes.put(
          group,
          new OffsetRange(prefix.first(), Math.max(prefix.last(), interval.getLastOffset())));
      extendPrefix(group);
      return;
    }
    detachedIntervals
        .computeIfAbsent(group, _ -> new TreeMap<>())
        .merge(interval.getFirstOffset(), interval.getLastOffset(), Math::max);
    extendPrefix(group);
  }

  boolean containsInterval(StreamOffsetsMessage interval) {
    return containsOffsets(
        new GroupId(interval.getGroup()), interval.getFirstOffset(), interval.getLastOffset());
  }

  /** Returns whether {@code stream} has no hole up to the offset of its watermark. */
  boolean containsStream(StreamFlush stream) {
    return containsOffsets(stream.getGroup(), stream.firstOffset(), stream.watermark().offset());
  }

  /** Returns a live view of the prefixes. */
  Map<GroupId, OffsetRange> getPrefixes() {
    return Collections.unmodifiableMap(prefixes);
  }

  private boolean containsOffsets(GroupId group, long firstOffset, long lastOffset) {
    OffsetRange prefix = prefixes.get(group);
    return prefix != null && prefix.first() <= firstOffset && prefix.last() >= lastOffset;
  }

  private void extendPrefix(GroupId group) {
    OffsetRange prefix = prefixes.get(group);
    NavigableMap<Long, Long> intervals = detachedIntervals.get(group);
    if (prefix == null || intervals == null) {
      return;
    }
    long lastOffset = prefix.last();
    while (!intervals.isEmpty() && intervals.firstKey() <= lastOffset) {
      lastOffset = Math.max(lastOffset, intervals.pollFirstEntry().getValue());
    }
    prefixes.put(group, new OffsetRange(prefix.first(), lastOffset));
    if (intervals.isEmpty()) {
      detachedIntervals.remove(group);
    }
  }
}
