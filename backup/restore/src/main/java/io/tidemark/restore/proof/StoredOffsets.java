package io.tidemark.restore.proof;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.archive.proto.StreamInterval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A set of changelog offsets for each group. Threads may read it at once. */
public final class StoredOffsets {
  private final Map<GroupId, RangeSet<Long>> offsetsByGroup = new HashMap<>();

  public void addInterval(StreamInterval interval) {
    offsetsByGroup
        .computeIfAbsent(new GroupId(interval.getGroup()), _ -> TreeRangeSet.create())
        .add(Range.closedOpen(interval.getFirstOffset(), interval.getLastOffset()));
  }

  boolean overlapsInterval(StreamInterval interval) {
    return getOffsets(new GroupId(interval.getGroup()))
        .intersects(Range.closedOpen(interval.getFirstOffset(), interval.getLastOffset()));
  }

  /** Returns the first interval of {@code expected} that is not in this set. */
  public Optional<OffsetRange> findHole(GroupId group, OffsetRange expected) {
    Range<Long> range = Range.closedOpen(expected.first(), expected.last());
    if (range.isEmpty() || getOffsets(group).encloses(range)) {
      return Optional.empty();
    }
    return getOffsets(group).complement().subRangeSet(range).asRanges().stream()
        .findFirst()
        .map(StoredOffsets::toOffsetRange);
  }

  List<StreamInterval> listIntervals() {
    List<StreamInterval> intervals = new ArrayList<>();
    new TreeMap<>(offsetsByGroup)
        .forEach(
            (group, offsets) ->
                offsets
                    .asRanges()
                    .forEach(range -> intervals.add(toInterval(group, toOffsetRange(range)))));
    return intervals;
  }

  static StreamInterval toInterval(GroupId group, OffsetRange offsets) {
    return StreamInterval.newBuilder()
        .setGroup(group.value())
        .setFirstOffset(offsets.first())
        .setLastOffset(offsets.last())
        .build();
  }

  private static OffsetRange toOffsetRange(Range<Long> range) {
    return new OffsetRange(range.lowerEndpoint(), range.upperEndpoint());
  }

  private RangeSet<Long> getOffsets(GroupId group) {
    return offsetsByGroup.getOrDefault(group, ImmutableRangeSet.of());
  }
}
