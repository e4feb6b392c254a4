package io.tidemark.restore.verify;

import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.window.VerificationPosition;
import io.tidemark.catalog.Backup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A part of the window that is verified independently of the others. */
sealed interface VerificationStep {
  /** Returns the time at which the step starts. */
  long afterTs();

  /** Returns a name that every process gives to this step, and to no other. */
  String getName();

  /** A snapshot. */
  record Snapshot(SnapshotEntry entry) implements VerificationStep {
    @Override
    public long afterTs() {
      return entry.getSnapshotTs();
    }

    @Override
    public String getName() {
      return "snapshot at " + Timestamps.format(afterTs());
    }
  }

  /** The versions of a compacted log with {@code afterTs < commitTs <= untilTs}. */
  record CompactedLog(CompactedLogEntry entry, long afterTs, long untilTs)
      implements VerificationStep {
    @Override
    public String getName() {
      return "log %s up to %d".formatted(entry.getManifestName(), untilTs);
    }
  }

  /** Versions that no compacted log holds: those of the segments, or a gap in the window. */
  record UncompactedLog(long afterTs, long untilTs) implements VerificationStep {
    @Override
    public String getName() {
      return "segments";
    }
  }

  /**
   * Lists the steps after {@code position} that the times from {@code fromTs} to {@code toTs} need.
   * They are in time order, so that a long verification stays ahead of retention. Pure.
   */
  static List<VerificationStep> planSteps(
      Backup backup, long fromTs, long toTs, VerificationPosition position) {
    long baseTs = backup.findSnapshot(fromTs).getSnapshotTs();
    List<VerificationStep> steps = new ArrayList<>();
    for (SnapshotEntry snapshot : backup.window().getSnapshotsList()) {
      long snapshotTs = snapshot.getSnapshotTs();
      if (snapshotTs >= baseTs && snapshotTs > position.snapshotTs() && snapshotTs <= toTs) {
        steps.add(new Snapshot(snapshot));
      }
    }
    long plannedTs = Math.max(baseTs, position.verifiedTs());
    for (CompactedLogEntry log : backup.window().getCompactedLogsList()) {
      long untilTs = Math.min(log.getUntilTs(), toTs);
      if (untilTs > plannedTs) {
        if (log.getAfterTs() > plannedTs) {
          break;
        }
        steps.add(new CompactedLog(log, plannedTs, untilTs));
        plannedTs = untilTs;
      }
    }
    if (plannedTs < toTs) {
      steps.add(new UncompactedLog(plannedTs, toTs));
    }
    // The sort is stable, so a snapshot precedes the log that starts at its time.
    steps.sort(Comparator.comparingLong(VerificationStep::afterTs));
    return steps;
  }
}
