package io.tidemark.compactor;

import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalDouble;
import java.util.TreeSet;

/**
 * Decides when a snapshot is built and which ones are kept, from the sizes in a window. A restore
 * reads a snapshot and the log after it. The policy keeps that within 1.5 times the snapshot for
 * the latest time, and within 3 times for any other. It has no I/O, and decides nothing from an
 * entry whose size is absent.
 *
 * @param maxInterval the most time between two snapshots, however small the log is
 */
record SnapshotPolicy(Duration maxInterval) {
  /** The most log between two snapshots that are kept, as a multiple of the earlier one. */
  private static final int MAX_LOG_RATIO = 2;

  /**
   * A snapshot is due at this ratio. The rest up to 0.5 is the time to build it, and {@link
   * #BUILDS_PER_KEPT_SNAPSHOT} steps, each rounded up to a whole log, fit in {@link
   * #MAX_LOG_RATIO}.
   */
  private static final double DUE_LOG_RATIO = 0.325;

  private static final int BUILDS_PER_KEPT_SNAPSHOT = 6;

  /** The requests for a smaller log take as long as the transfer of this size. */
  private static final long MIN_LOG_BYTES = 512 << 10;

  /** Less log than this is read too quickly to be worth a snapshot. */
  private static final long MIN_DUE_LOG_BYTES = 64 << 20;

  /**
   * Lists the times at which a snapshot after the newest one is due. They depend only on that
   * snapshot and the logs up to each time, so all compactors choose among the same ones.
   */
  NavigableSet<Long> listDueTimes(Window window) {
    SnapshotEntry newest = window.getSnapshotsList().getLast();
    NavigableSet<Long> dueTimes = new TreeSet<>();
    List<CompactedLogEntry> logs = listLogs(window, newest.getSnapshotTs(), Long.MAX_VALUE);
    if (logs.isEmpty()) {
      return dueTimes;
    }
    long limitTs = logs.getLast().getUntilTs();
    long logBytes = 0;
    for (CompactedLogEntry log : logs) {
      if (!newest.hasSizeBytes() || !log.hasSizeBytes()) {
        break;
      }
      logBytes += getReadBytes(log);
      if ((double) logBytes >= DUE_LOG_RATIO * getReferenceBytes(newest)) {
        dueTimes.add(log.getUntilTs());
        logBytes = 0;
        if (dueTimes.size() == BUILDS_PER_KEPT_SNAPSHOT) {
          // After an outage of the compactors, a later snapshot would leave too much log before it.
          limitTs = log.getUntilTs();
          break;
        }
      }
    }
    long intervalCount =
        Duration.ofMillis(Timestamps.toMillis(limitTs - newest.getSnapshotTs()))
            .dividedBy(maxInterval);
    if (intervalCount > 0) {
      dueTimes.add(Timestamps.plus(newest.getSnapshotTs(), maxInterval));
      dueTimes.add(
          Timestamps.plus(newest.getSnapshotTs(), maxInterval.multipliedBy(intervalCount)));
    }
    return dueTimes;
  }

  /**
   * Lists the snapshots whose times an earlier snapshot and the logs can serve within the bounds.
   * The oldest and the newest are never among them.
   */
  List<SnapshotEntry> listRedundantSnapshots(Window window) {
    List<SnapshotEntry> redundant = new ArrayList<>();
    SnapshotEntry base = window.getSnapshots(0);
    for (int index = 1; index < window.getSnapshotsCount() - 1; index++) {
      if (canServeUntil(window, base, window.getSnapshots(index + 1).getSnapshotTs())) {
        redundant.add(window.getSnapshots(index));
      } else {
        base = window.getSnapshots(index);
      }
    }
    return redundant;
  }

  /** Returns the size of the log after the newest snapshot, as a multiple of that snapshot. */
  static OptionalDouble findNewestLogRatio(Window window) {
    SnapshotEntry newest = window.getSnapshotsList().getLast();
    long logBytes =
        listLogs(window, newest.getSnapshotTs(), Long.MAX_VALUE).stream()
            .mapToLong(SnapshotPolicy::getReadBytes)
            .sum();
    return newest.hasSizeBytes()
        ? OptionalDouble.of((double) logBytes / getReferenceBytes(newest))
        : OptionalDouble.empty();
  }

  private boolean canServeUntil(Window window, SnapshotEntry base, long untilTs) {
    if (Duration.ofMillis(Timestamps.toMillis(untilTs - base.getSnapshotTs()))
            .compareTo(maxInterval)
        > 0) {
      return false;
    }
    long coveredTs = base.getSnapshotTs();
    long logBytes = 0;
    for (CompactedLogEntry log : listLogs(window, coveredTs, untilTs)) {
      // A repaired window can have a gap, after which only a later snapshot serves a time.
      if (log.getAfterTs() > coveredTs || !log.hasSizeBytes()) {
        return false;
      }
      coveredTs = log.getUntilTs();
      logBytes += getReadBytes(log);
    }
    return coveredTs >= untilTs && logBytes <= MAX_LOG_RATIO * base.getSizeBytes();
  }

  private static List<CompactedLogEntry> listLogs(Window window, long afterTs, long untilTs) {
    return window.getCompactedLogsList().stream()
        .filter(log -> afterTs < log.getUntilTs() && log.getAfterTs() < untilTs)
        .toList();
  }

  private static long getReadBytes(CompactedLogEntry log) {
    return Math.max(log.getSizeBytes(), MIN_LOG_BYTES);
  }

  private static double getReferenceBytes(SnapshotEntry snapshot) {
    return Math.max((double) snapshot.getSizeBytes(), MIN_DUE_LOG_BYTES / DUE_LOG_RATIO);
  }
}
