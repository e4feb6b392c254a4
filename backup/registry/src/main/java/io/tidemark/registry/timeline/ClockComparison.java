package io.tidemark.registry.timeline;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Simultaneous readings of the clocks that a process knows. It has no clock or I/O.
 *
 * <p>A time counts only if a second clock confirms it. This process and the metadata server may
 * share a machine, so they confirm each other only if no storage has a clock.
 *
 * @param storageTimes one for each storage of a live task that has a clock
 */
record ClockComparison(Instant metadataTime, TimeBounds localTime, List<TimeBounds> storageTimes) {
  /** Returns the metadata server's time or else this process's, or empty if neither counts. */
  Optional<Instant> findConfirmedTime() {
    if (isMetadataTimeConfirmed()) {
      return Optional.of(metadataTime);
    }
    return storageTimes.stream().anyMatch(localTime::agreesWith)
        ? Optional.of(localTime.latest())
        : Optional.empty();
  }

  boolean isMetadataTimeConfirmed() {
    return (storageTimes.isEmpty() ? List.of(localTime) : storageTimes)
        .stream().anyMatch(TimeBounds.of(metadataTime)::agreesWith);
  }

  /** Names each clock that disagrees with the metadata server's. */
  String describeDisagreement() {
    String text = "the clock of the leading metadata server is ";
    if (storageTimes.isEmpty()) {
      return text + describeOffset(localTime, "this process");
    }
    text += describeOffset(storageTimes.getFirst(), "the storage");
    return localTime.agreesWith(TimeBounds.of(metadataTime))
        ? text
        : text + ", and " + describeOffset(localTime, "this process");
  }

  private String describeOffset(TimeBounds other, String owner) {
    Duration offset = Duration.between(other.earliest(), metadataTime);
    return String.format(
        Locale.ROOT,
        "%.1f s %s that of %s",
        offset.abs().toMillis() / 1000.0,
        offset.isNegative() ? "behind" : "ahead of",
        owner);
  }
}
