package io.tidemark.compactor;

import static io.tidemark.compactor.SpanPolicy.measureSpan;

import com.google.common.collect.Comparators;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.ClockStep;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import java.time.Duration;
import java.util.List;

/**
 * Counts a retention back through a backup's log, without reading a clock. An unusually long span
 * does not count: it holds an outage or a jump of the clocks, and nothing tells them apart. Neither
 * does a clock step that release 0.6.0 has recorded in the window.
 */
record RetentionLimit(Duration retention, Duration compactionInterval) {
  /**
   * Returns the time that precedes the compacted time by the retention and two compaction
   * intervals. A log of a usual span can hide a jump of every clock of that size. If all logs are
   * shorter than {@code compactionInterval}, as in the copy of a task with other settings, the
   * longest one is the interval.
   */
  long countFromCompactedTs(Backup backup) {
    long longestSpan =
        backup.window().getCompactedLogsList().stream()
            .mapToLong(SpanPolicy::measureSpan)
            .max()
            .orElse(0);
    long interval = Math.min(longestSpan, Timestamps.fromMillis(compactionInterval.toMillis()));
    return countFrom(backup, backup.getCompactedTs(), 2 * interval);
  }

  /**
   * For a time that an operator has chosen. It adds no intervals, and also counts the uncompacted
   * log, if that spans at most two compaction intervals.
   */
  long countFromCheckpoint(Backup backup) {
    boolean isTailLong =
        isUnusuallyLong(backup.getCheckpointTs() - backup.getCompactedTs(), /* previousSpan= */ 0);
    return countFrom(
        backup,
        isTailLong ? backup.getCompactedTs() : backup.getCheckpointTs(),
        /* extraSpan= */ 0);
  }

  private long countFrom(Backup backup, long endTs, long extraSpan) {
    List<CompactedLogEntry> logs = backup.window().getCompactedLogsList();
    // A retention of many centuries would overflow a timestamp.
    long limitTs =
        Timestamps.minus(
                endTs, Comparators.min(retention, Duration.ofMillis(Timestamps.toMillis(endTs))))
            - extraSpan;
    // The rest of a larger step is in an unusually long log.
    long maxStepMillis = compactionInterval.multipliedBy(2).toMillis();
    for (ClockStep step : backup.window().getClockStepsList()) {
      if (step.getObservedTs() > backup.getEarliestTs()) {
        limitTs -= Timestamps.fromMillis(Math.clamp(step.getStepMillis(), 0, maxStepMillis));
      }
    }
    long maxFlushSpan =
        Timestamps.fromMillis(
            compactionInterval.plusMillis(backup.window().getFlushIntervalMillis()).toMillis());
    boolean hasSkippedFlushSpan = false;
    for (int index = logs.size() - 1;
        index > 0 && logs.get(index).getUntilTs() > limitTs;
        index--) {
      long span = measureSpan(logs.get(index));
      // One span of a flush stays uncounted, because any of them can hide a jump.
      boolean isFlushSpan = span <= maxFlushSpan;
      if (isUnusuallyLong(span, measureSpan(logs.get(index - 1)))
          && !(isFlushSpan && hasSkippedFlushSpan)) {
        limitTs -= span;
        hasSkippedFlushSpan |= isFlushSpan;
      }
    }
    return limitTs;
  }

  private boolean isUnusuallyLong(long span, long previousSpan) {
    return span > new SpanPolicy(compactionInterval).computeMaxRegularSpan(previousSpan);
  }
}
