package io.tidemark.restore.proof;

import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.coverage.ReportCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The newest report of each node's recent runs, against which the next delta is decoded. */
final class ReportChains {
  /** The segments of a run can be listed among those of its successors, but only briefly. */
  private static final int MAX_RUNS_PER_NODE = 3;

  private final Map<String, LinkedHashMap<Long, FlushReport>> runsByNode = new TreeMap<>();

  /** Returns the whole report, or empty if {@code message} is a delta whose parent is unknown. */
  Optional<FlushReport> decodeReport(FlushReportMessage message) {
    LinkedHashMap<Long, FlushReport> runs =
        runsByNode.computeIfAbsent(message.getNode(), _ -> new LinkedHashMap<>());
    FlushReport parent = runs.get(message.getRunId());
    if (!ReportCodec.canDecode(message, parent)) {
      return Optional.empty();
    }
    FlushReport report = ReportCodec.decodeReport(message, parent);
    if (parent == null || report.sequence() > parent.sequence()) {
      runs.putLast(report.runId(), report);
    }
    if (runs.size() > MAX_RUNS_PER_NODE) {
      runs.pollFirstEntry();
    }
    return Optional.of(report);
  }

  List<FlushReport> listParents() {
    return runsByNode.values().stream().flatMap(runs -> runs.values().stream()).toList();
  }
}
