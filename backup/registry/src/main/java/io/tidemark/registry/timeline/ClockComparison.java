package io.tidemark.registry.timeline;

import io.tidemark.api.TaskName;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Simultaneous readings of the clocks that a process knows. It has no clock or I/O.
 *
 * <p>A time counts only if a second clock confirms it. This process and the metadata server may
 * share a machine, so they confirm each other only if no storage has a clock. A storage may share
 * that machine too, and all tasks use the same times, so every storage must agree.
 *
 * @param storageTimes one for each storage of a live task that has a clock
 */
record ClockComparison(Instant metadataTime, TimeBounds localTime, List<StorageTime> storageTimes) {
  record StorageTime(TaskName task, TimeBounds time) {}

  /** Returns the metadata server's time or else this process's, or empty if neither counts. */
  Optional<Instant> findConfirmedTime() {
    if (isMetadataTimeConfirmed()) {
      return Optional.of(metadataTime);
    }
    return !storageTimes.isEmpty() && findDisagreeingStorage(localTime).isEmpty()
        ? Optional.of(localTime.latest())
        : Optional.empty();
  }

  boolean isMetadataTimeConfirmed() {
    return storageTimes.isEmpty()
        ? localTime.agreesWith(TimeBounds.of(metadataTime))
        : findDisagreeingStorage(TimeBounds.of(metadataTime)).isEmpty();
  }

  private Optional<StorageTime> findDisagreeingStorage(TimeBounds time) {
    return storageTimes.stream().filter(storage -> !time.agreesWith(storage.time())).findFirst();
  }

  /** Names each clock that disagrees with the metadata server's. */
  String describeDisagreement() {
    String text = "the clock of the leading metadata server is ";
    Optional<StorageTime> storage = findDisagreeingStorage(TimeBounds.of(metadataTime));
    if (storage.isEmpty()) {
      return text + describeOffset(localTime, "this process");
    }
    text += describeOffset(storage.get().time(), "the storage of task " + storage.get().task());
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
