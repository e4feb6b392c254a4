package io.tidemark.api.store;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Everything that a coordinator knows about the store that is backed up. Only {@link
 * #fetchTimestamp} is required. Methods are thread-safe, and throw {@link UnavailableException} if
 * the store does not answer.
 */
public interface SourceStore extends AutoCloseable {
  /** Returns a timestamp that is at least every watermark that an agent has reported. */
  long fetchTimestamp();

  /**
   * Returns an upper bound of every timestamp that has been issued. The owner refuses a report with
   * a higher watermark.
   */
  default long fetchTimestampBound() {
    return fetchTimestamp();
  }

  /** Returns the start of a task whose request names none. */
  default long chooseStartTimestamp() {
    return fetchTimestamp();
  }

  /** Returns the ranges that a task backs up when its request names {@code ranges}. */
  default KeyRanges extendTaskRanges(KeyRanges ranges) {
    return ranges;
  }

  /** Returns how long before {@link #fetchTimestamp} a new task may start. Does no I/O. */
  default Duration getHistoryWindow() {
    return Duration.ofMinutes(2);
  }

  /** Returns the backlog of one stream above which the store fails a task. Does no I/O. */
  default long getMaxBacklogBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns a uniform random sample of all regions, from which a task's heap use is projected. */
  default KeyRangeSample sampleRegions() {
    return KeyRangeSample.EMPTY;
  }

  /**
   * Returns the last event in which the store may have lost committed changes, or empty if there
   * was none. The owner does not combine reports from before and after such an event.
   */
  default Optional<RejoinVersion> readLastRejoin() {
    return Optional.empty();
  }

  /**
   * Returns the wall times whose commits have later timestamps, because a clock was wrong. A
   * restore to such a time would lack them.
   */
  default List<ClockStep> readClockSteps() {
    return List.of();
  }

  /** Returns how long each shard keeps a log entry, by its name, if that is known. Does no I/O. */
  default Map<String, Duration> getLogWindows() {
    return Map.of();
  }

  /** Returns the faults of the store that stall no task, for their status. Does no I/O. */
  default List<String> listWarnings() {
    return List.of();
  }

  @Override
  default void close() {}
}
