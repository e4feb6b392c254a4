package io.tidemark.placement.timestamp;

import io.tidemark.runtime.rpc.ClockProbe.Reading;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Compares a wall time with the clocks of nodes. The readings advance with the monotonic clock, so
 * a step of the local clock shows without a new reading. It has no threads, clock or I/O.
 *
 * @param readings by node name
 */
public record ClockComparison(Map<String, Reading> readings) {
  private static final Duration MAX_OFFSET = Duration.ofSeconds(2);

  /** A single node proves nothing, because its own clock may be the wrong one. */
  private static final int MIN_DISAGREEING_NODE_COUNT = 2;

  /** Describes the offset, if a majority of the nodes disagree with {@code localTime}. */
  public Optional<String> findDisagreement(Instant localTime, long nowNanos) {
    List<String> offsets =
        readings.entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .flatMap(
                node ->
                    findOffset(node.getValue(), localTime, nowNanos)
                        .map(offset -> offset + " " + node.getKey())
                        .stream())
            .toList();
    return offsets.size() >= MIN_DISAGREEING_NODE_COUNT && 2 * offsets.size() > readings.size()
        ? Optional.of("its clock is " + String.join(", ", offsets))
        : Optional.empty();
  }

  /** Counts only the part of an offset that the round trip cannot explain. */
  private static Optional<String> findOffset(Reading reading, Instant localTime, long nowNanos) {
    Instant earliest = reading.time().plusNanos(nowNanos - reading.responseNanos());
    Instant latest = reading.time().plusNanos(nowNanos - reading.requestNanos());
    if (localTime.isBefore(earliest.minus(MAX_OFFSET))) {
      return Optional.of(Duration.between(localTime, earliest).toSeconds() + " s behind");
    }
    return localTime.isAfter(latest.plus(MAX_OFFSET))
        ? Optional.of(Duration.between(latest, localTime).toSeconds() + " s ahead of")
        : Optional.empty();
  }
}
