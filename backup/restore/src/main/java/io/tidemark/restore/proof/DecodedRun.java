package io.tidemark.restore.proof;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.DecodedReports;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.coverage.ReportCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The reports of one run that have been decoded, as disjoint intervals of sequences. A full report
 * that is listed before an earlier delta starts a new interval. The last report of each interval is
 * kept, also in a replay state, because it can be the parent of a delta that is listed later.
 * Immutable.
 */
public final class DecodedRun {
  static final DecodedRun EMPTY = new DecodedRun(List.of(), 0, null);

  private static final Duration PARENT_RETENTION =
      BackupLayout.MAX_REPORT_CHAIN_SPAN.multipliedBy(2);

  /** {@code sealTs} is the run's largest closed timestamp when {@code last} was decoded. */
  private record Interval(long firstSequence, FlushReport last, long sealTs) {
    boolean containsSequence(long sequence) {
      return firstSequence <= sequence && sequence <= last.sequence();
    }
  }

  /** In sequence order. */
  private final List<Interval> intervals;

  private final long sealTs;

  /** The report that was last decoded a second time, as in a scan from the start of the log. */
  private final @Nullable FlushReport repeated;

  private DecodedRun(List<Interval> intervals, long sealTs, @Nullable FlushReport repeated) {
    this.intervals = intervals;
    this.sealTs = sealTs;
    this.repeated = repeated;
  }

  /** Returns the sequences of the run of {@code parent} whose reports {@code state} has decoded. */
  public static RangeSet<Long> getDecodedSequences(ReplayState state, FlushReportMessage parent) {
    DecodedReports decoded = getDecodedReports(state, parent.getRunId());
    RangeSet<Long> sequences = TreeRangeSet.create();
    for (int index = 0; index < decoded.getFirstSequencesCount(); index++) {
      FlushReportMessage last =
          index < decoded.getLastReportsCount() ? decoded.getLastReports(index) : parent;
      sequences.add(Range.closed(decoded.getFirstSequences(index), last.getSequence()));
    }
    return sequences;
  }

  /** Release 0.4.0 stored no intervals, and its agents uploaded in sequence order. */
  private static DecodedReports getDecodedReports(ReplayState state, long runId) {
    return state.getDecodedReportsByRunOrDefault(
        runId, DecodedReports.newBuilder().addFirstSequences(0).build());
  }

  /** Decodes the run whose parent report in {@code state} is {@code newest}. */
  static DecodedRun decodeRun(
      ReplayState state, FlushReport newest, UnaryOperator<FlushReport> shareRegions) {
    long sealTs = raiseSealTs(state.getSealTsByRunOrDefault(newest.runId(), 0), newest);
    DecodedReports decoded = getDecodedReports(state, newest.runId());
    List<Interval> intervals = new ArrayList<>();
    for (int index = 0; index < decoded.getFirstSequencesCount(); index++) {
      long firstSequence = decoded.getFirstSequences(index);
      intervals.add(
          index == decoded.getLastReportsCount()
              ? new Interval(firstSequence, newest, sealTs)
              : new Interval(
                  firstSequence,
                  shareRegions.apply(
                      ReportCodec.decodeReport(decoded.getLastReports(index), newest)),
                  decoded.getSealTimestamps(index)));
    }
    return new DecodedRun(intervals, sealTs, null);
  }

  void encodeRun(ReplayState.Builder state) {
    FlushReport newest = getNewestReport();
    var decoded = DecodedReports.newBuilder();
    intervals.forEach(interval -> decoded.addFirstSequences(interval.firstSequence()));
    intervals
        .subList(0, intervals.size() - 1)
        .forEach(
            interval ->
                decoded
                    .addLastReports(ReportCodec.encodeReport(interval.last(), newest))
                    .addSealTimestamps(interval.sealTs()));
    state
        .addParentReports(ReportCodec.encodeReport(newest, null))
        .putSealTsByRun(newest.runId(), sealTs)
        .putDecodedReportsByRun(newest.runId(), decoded.build());
  }

  /**
   * Adds a decoded report.
   *
   * @param firstSequence the sequence of its parent, or its own if it is a full report
   */
  DecodedRun addReport(FlushReport report, long firstSequence) {
    long newSealTs = raiseSealTs(sealTs, report);
    if (containsSequence(report.sequence())) {
      return new DecodedRun(intervals, newSealTs, report);
    }
    var merged = new Interval(firstSequence, report, newSealTs);
    List<Interval> result = new ArrayList<>();
    for (Interval interval : intervals) {
      if (interval.last().sequence() + 1 >= firstSequence
          && interval.firstSequence() <= report.sequence() + 1) {
        merged =
            new Interval(
                Math.min(merged.firstSequence(), interval.firstSequence()),
                interval.last().sequence() > report.sequence() ? interval.last() : merged.last(),
                newSealTs);
      } else if (interval.firstSequence() > firstSequence
          || !isExpired(interval.sealTs(), newSealTs)) {
        result.add(interval);
      }
    }
    result.add(merged);
    result.sort(Comparator.comparingLong(Interval::firstSequence));
    return new DecodedRun(result, newSealTs, repeated);
  }

  /** Returns the report with {@code sequence}, if it is kept. */
  @Nullable FlushReport findReport(long sequence) {
    for (Interval interval : intervals) {
      if (interval.last().sequence() == sequence) {
        return interval.last();
      }
    }
    return repeated != null && repeated.sequence() == sequence ? repeated : null;
  }

  boolean containsSequence(long sequence) {
    return intervals.stream().anyMatch(interval -> interval.containsSequence(sequence));
  }

  FlushReport getNewestReport() {
    return intervals.getLast().last();
  }

  /** Returns the largest closed timestamp of the run so far. */
  long getSealTs() {
    return sealTs;
  }

  /** Returns whether a report sealed at {@code parentSealTs} is too old to be a parent. */
  static boolean isExpired(long parentSealTs, long currentSealTs) {
    return Timestamps.plus(parentSealTs, PARENT_RETENTION) < currentSealTs;
  }

  private static long raiseSealTs(long sealTs, FlushReport report) {
    return report.streams().stream()
        .mapToLong(stream -> stream.watermark().closedTs())
        .reduce(sealTs, Math::max);
  }
}
