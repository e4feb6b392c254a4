package io.tidemark.coverage;

import com.google.common.collect.ImmutableSet;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.Predecessor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Merges spans into a coverage map, holding back each one until its predecessors are flushed.
 * Repeated reports of one gated range share an entry, so a stall costs memory only for churn.
 */
final class GatedSpans {
  /** A range, all its predecessors, and the first of them that is not flushed. */
  record Gate(KeyRange range, ImmutableSet<Predecessor> predecessors, Predecessor awaited) {}

  private final CoverageMap map;
  private final Predicate<Predecessor> isFlushed;
  private final Map<GroupId, Map<Gate, Long>> timestampsByAwaitedGroup = new LinkedHashMap<>();

  GatedSpans(CoverageMap map, Predicate<Predecessor> isFlushed) {
    this.map = map;
    this.isFlushed = isFlushed;
  }

  void mergeOrGate(ConditionalSpan span) {
    for (Predecessor predecessor : span.predecessors()) {
      if (!isFlushed.test(predecessor)) {
        timestampsByAwaitedGroup
            .computeIfAbsent(predecessor.group(), _ -> new LinkedHashMap<>())
            .merge(
                new Gate(span.range(), span.predecessors(), predecessor),
                span.timestamp(),
                Math::max);
        return;
      }
    }
    map.merge(span.range(), span.timestamp());
  }

  /** Evaluates again the spans that wait for {@code group}. */
  void retryGroup(GroupId group) {
    Map<Gate, Long> timestamps = timestampsByAwaitedGroup.remove(group);
    if (timestamps != null) {
      timestamps.forEach(
          (gate, timestamp) ->
              mergeOrGate(new ConditionalSpan(gate.range(), timestamp, gate.predecessors())));
    }
  }

  void retryAllGroups() {
    List<GroupId> groups =
        streamGates()
            .map(Gate::awaited)
            .filter(isFlushed)
            .map(Predecessor::group)
            .distinct()
            .toList();
    groups.forEach(this::retryGroup);
  }

  Stream<Gate> streamGates() {
    return timestampsByAwaitedGroup.values().stream().flatMap(gates -> gates.keySet().stream());
  }
}
