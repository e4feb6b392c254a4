package io.tidemark.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRanges;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The reference model of a coverage map: one timestamp for each cell. */
final class NaiveCoverage {
  private final KeySpace keySpace;
  private final Map<Integer, OptionalLong> timestamps = new TreeMap<>();

  NaiveCoverage(KeySpace keySpace, KeyRanges ranges) {
    this.keySpace = keySpace;
    ranges.forEach(
        range ->
            keySpace
                .streamCells(range)
                .forEach(cell -> timestamps.put(cell, OptionalLong.empty())));
  }

  void mergeCell(int cell, long timestamp) {
    timestamps.computeIfPresent(
        cell, (_, old) -> OptionalLong.of(Math.max(old.orElse(timestamp), timestamp)));
  }

  OptionalLong findMinimumTs() {
    return timestamps.containsValue(OptionalLong.empty())
        ? OptionalLong.empty()
        : timestamps.values().stream().mapToLong(OptionalLong::getAsLong).min();
  }

  void assertSpansMatch(Stream<Span> spans) {
    Map<Integer, OptionalLong> actual = new TreeMap<>();
    spans.forEach(
        span ->
            keySpace
                .streamCells(span.range())
                .forEach(cell -> assertThat(actual.put(cell, span.timestamp())).isNull()));
    assertThat(actual).isEqualTo(timestamps);
  }
}
