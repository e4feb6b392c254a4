package io.tidemark.restore.proof;

import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.coverage.ReportCodec;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/** The newest report of each node's recent runs, against which the next delta is decoded. */
final class ReportChains {
  /** This many runs of a node are kept whatever their age. */
  private static final int MIN_RUNS_PER_NODE = 3;

  private static final int MAX_RUNS_PER_NODE = 64;

  /**
   * Further runs are kept while a delta can still follow, with a margin. Segments are listed by
   * closed timestamp, so after several restarts the live run's first segment can precede the last
   * segments of all its predecessors.
   */
  private static final Duration RUN_RETENTION = BackupLayout.MAX_REPORT_CHAIN_SPAN.multipliedBy(2);

  private final Map<String, SequencedMap<Long, FlushReport>> runsByNode = new TreeMap<>();

  /** Returns the whole report, or empty if {@code message} is a delta whose parent is unknown. */
  Optional<FlushReport> decodeReport(FlushReportMessage message) {
    SequencedMap<Long, FlushReport> runs =
        runsByNode.computeIfAbsent(message.getNode(), _ -> new LinkedHashMap<>());
    FlushReport parent = runs.get(message.getRunId());
    if (!ReportCodec.canDecode(message, parent)) {
      return Optional.empty();
    }
    FlushReport report = ReportCodec.decodeReport(message, parent);
    if (parent == null || report.sequence() > parent.sequence()) {
      runs.putLast(report.runId(), report);
    }
    evictRuns(runs, getClosedTs(report));
    return Optional.of(report);
  }

  private static void evictRuns(SequencedMap<Long, FlushReport> runs, long currentTs) {
    while (runs.size() > MIN_RUNS_PER_NODE) {
      long expiryTs = Timestamps.plus(getClosedTs(runs.firstEntry().getValue()), RUN_RETENTION);
      if (runs.size() <= MAX_RUNS_PER_NODE && currentTs <= expiryTs) {
        return;
      }
      runs.pollFirstEntry();
    }
  }

  private static long getClosedTs(FlushReport report) {
    return report.streams().stream()
        .mapToLong(stream -> stream.watermark().closedTs())
        .reduce(0, Math::max);
  }

  List<FlushReport> listParents() {
    return runsByNode.values().stream().flatMap(runs -> runs.values().stream()).toList();
  }
}
