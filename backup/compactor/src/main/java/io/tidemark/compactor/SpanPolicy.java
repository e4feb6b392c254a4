package io.tidemark.compactor;

import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Usage;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;

/**
 * Decides where the next compacted log ends.
 *
 * @param interval the time that one compacted log normally covers
 */
record SpanPolicy(Duration interval) {
  /** Small enough that {@link SnapshotPolicy}, which rounds up to whole logs, keeps its bounds. */
  private static final long MAX_CATCH_UP_BYTES = 16 << 20;

  /** One page of a listing. Reading so many segments outweighs the fixed cost of a log. */
  private static final int MAX_CATCH_UP_SEGMENTS = 1000;

  /** A reader downloads and decodes so many bytes of segments in a few seconds. */
  private static final long RECENT_LOG_BYTES = 256 << 20;

  /**
   * The next log covers one interval, or all that the proof of the previous one had to read. So the
   * segments of an outage, which each hold records of many intervals, are read twice and not once
   * for each interval.
   */
  long chooseUntilTs(Backup backup, long limitTs) {
    List<CompactedLogEntry> logs = backup.window().getCompactedLogsList();
    // The first log reaches the last page of the base snapshot, because no earlier time is
    // readable.
    long spanEndTs =
        Math.max(Timestamps.plus(backup.getCompactedTs(), interval), backup.getEarliestTs());
    return spanEndTs >= limitTs || logs.isEmpty()
        ? Math.min(spanEndTs, limitTs)
        : Math.clamp(backup.readReplayState(logs.getLast()).getScannedTs(), spanEndTs, limitTs);
  }

  /**
   * As {@link #chooseUntilTs} up to the checkpoint, but combines the small intervals of a backlog.
   * Otherwise the backlog would grow whenever the fixed cost of a log exceeds the interval.
   */
  long chooseCatchUpTs(Backup backup) {
    List<CompactedLogEntry> logs = backup.window().getCompactedLogsList();
    long minTs = chooseUntilTs(backup, backup.getCheckpointTs());
    if (logs.isEmpty()) {
      return minTs;
    }
    long maxTs =
        Math.min(
            backup.getCompactedTs() + computeMaxRegularSpan(measureSpan(logs.getLast())),
            Timestamps.minus(backup.getCheckpointTs(), interval));
    if (maxTs <= minTs) {
      return minTs;
    }
    // The last interval is left to a log of its own. Directly after a long log, a jump of the
    // clocks could have a regular span, and retention would count it.
    long listedTs = findLastSealTs(backup, Timestamps.plus(maxTs, interval));
    return Math.clamp(Timestamps.minus(listedTs, interval), minTs, maxTs);
  }

  /**
   * Returns whether a reader of the latest time would need more segments than a recent log costs. A
   * backlog of more than one interval is left to the logs of the window.
   *
   * @param coveredTs the end of the recent logs, including those that are being built
   */
  boolean isRecentLogDue(Backup backup, long coveredTs) {
    if (backup.getCheckpointTs() <= coveredTs
        || backup.getCheckpointTs() > Timestamps.plus(coveredTs, interval)) {
      return false;
    }
    BackupLayout layout = backup.layout();
    String lastPosition = layout.getLogPosition(Timestamps.toInstant(backup.getCheckpointTs()));
    Usage segments =
        Usage.sumAll(
            backup
                .store()
                .listObjects(
                    layout.getLogDirectory(),
                    layout.getLogPosition(Timestamps.toInstant(coveredTs)))
                .limit(MAX_CATCH_UP_SEGMENTS)
                .takeWhile(object -> object.name().compareTo(lastPosition) < 0)
                .map(Usage::of));
    return segments.objectCount() == MAX_CATCH_UP_SEGMENTS
        || segments.storedBytes() >= RECENT_LOG_BYTES;
  }

  /** A log with a longer span holds an outage or a jump of the clocks. */
  long computeMaxRegularSpan(long previousSpan) {
    return 2 * Math.max(previousSpan, Timestamps.fromMillis(interval.toMillis()));
  }

  static long measureSpan(CompactedLogEntry log) {
    return log.getUntilTs() - log.getAfterTs();
  }

  /**
   * Lists the uncompacted segments until {@code limitTs}, the byte or segment limit, or a gap of
   * more than one interval. Returns the seal time that it has reached.
   */
  private long findLastSealTs(Backup backup, long limitTs) {
    BackupLayout layout = backup.layout();
    long lastTs = backup.getCompactedTs();
    Iterator<ObjectSummary> objects =
        backup
            .store()
            .listObjects(
                layout.getLogDirectory(), layout.getLogPosition(Timestamps.toInstant(lastTs)))
            .limit(MAX_CATCH_UP_SEGMENTS)
            .iterator();
    long totalBytes = 0;
    while (lastTs < limitTs && objects.hasNext()) {
      ObjectSummary object = objects.next();
      long sealTs = layout.findSealTime(object.name()).map(Timestamps::fromInstant).orElse(lastTs);
      totalBytes += object.sizeBytes();
      if (totalBytes > MAX_CATCH_UP_BYTES || sealTs > Timestamps.plus(lastTs, interval)) {
        break;
      }
      lastTs = sealTs;
    }
    return lastTs;
  }
}
