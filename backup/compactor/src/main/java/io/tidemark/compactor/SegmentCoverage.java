package io.tidemark.compactor;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.SegmentFooters;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.restore.proof.DecodedRun;
import io.tidemark.restore.proof.StoredOffsets;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides from its footer whether a compacted log has made a segment redundant. The name alone
 * cannot: an upload can land after compaction has listed past its name. A segment that one log
 * covers is covered for all later ones too. Immutable.
 */
final class SegmentCoverage {
  private final long untilTs;
  private final StoredOffsets storedOffsets = new StoredOffsets();
  private final StoredOffsets reportedOffsets = new StoredOffsets();
  private final Map<Long, RangeSet<Long>> decodedSequencesByRun = new HashMap<>();

  /** No report after {@code untilTs} is a delta from a segment whose name sorts before this. */
  private final String oldestParentPosition;

  SegmentCoverage(BackupLayout layout, long untilTs, ReplayState state) {
    this.untilTs = untilTs;
    state.getStoredIntervalsList().forEach(storedOffsets::addInterval);
    state.getReportedIntervalsList().forEach(reportedOffsets::addInterval);
    state
        .getParentReportsList()
        .forEach(
            report ->
                decodedSequencesByRun.put(
                    report.getRunId(), DecodedRun.getDecodedSequences(state, report)));
    oldestParentPosition =
        layout.getLogPosition(
            Timestamps.toInstant(untilTs).minus(BackupLayout.MAX_REPORT_CHAIN_SPAN));
  }

  /** Returns whether no reader of the log needs the segment's records or its report. */
  boolean coversSegment(String name, SegmentFooter footer) {
    return footer.getLocks().getExpiryTs() <= untilTs
        && footer.getIntervalsList().stream()
            .allMatch(
                interval ->
                    containsOffsets(
                        storedOffsets,
                        interval.getGroup(),
                        interval.getFirstOffset(),
                        interval.getLastOffset()))
        && (!footer.hasReport() || coversReport(name, footer.getReport()));
  }

  private boolean coversReport(String name, FlushReportMessage report) {
    boolean isReplayed =
        decodedSequencesByRun
            .getOrDefault(report.getRunId(), ImmutableRangeSet.of())
            .contains(report.getSequence());
    return (isReplayed || name.compareTo(oldestParentPosition) < 0)
        && SegmentFooters.findNewestReportedTs(report) <= untilTs
        && report.getStreamsList().stream()
            .allMatch(
                stream ->
                    containsOffsets(
                        reportedOffsets,
                        stream.getGroup(),
                        stream.getFirstOffset(),
                        stream.getOffset()));
  }

  private static boolean containsOffsets(
      StoredOffsets offsets, int group, long firstOffset, long lastOffset) {
    return offsets.findHole(new GroupId(group), new OffsetRange(firstOffset, lastOffset)).isEmpty();
  }
}
