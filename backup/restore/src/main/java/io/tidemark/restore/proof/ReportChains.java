package io.tidemark.restore.proof;

import io.tidemark.api.GroupId;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.coverage.ReportCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Decodes the reports of each run by their sequences, in whatever order they arrive: the name of a
 * combined object follows its newest segment, and a hedged segment is in two objects.
 *
 * <p>Segments are listed by seal time, so a live run's first segment can precede the last segments
 * of any number of ended runs. Runs therefore expire by age and never by count. Memory depends on
 * how often nodes restart within {@code DecodedRun.PARENT_RETENTION}, not on the length of the log.
 */
final class ReportChains {
  /** This many runs of a node are kept whatever their age. */
  private static final int MIN_RUNS_PER_NODE = 3;

  /** Past this count the oldest waiting delta is dropped: its parent is lost, not late. */
  private static final int MAX_WAITING_DELTA_COUNT = 4096;

  private record ReportId(long runId, long sequence) {}

  private final Map<String, SequencedMap<Long, DecodedRun>> runsByNode = new HashMap<>();
  private final Map<GroupId, RegionSet> regionsByGroup = new HashMap<>();
  private final SequencedMap<ReportId, FlushReportMessage> waitingDeltasByParent =
      new LinkedHashMap<>();

  ReportChains(ReplayState state) {
    for (FlushReportMessage message : state.getParentReportsList()) {
      FlushReport newest = shareRegions(ReportCodec.decodeReport(message, null));
      getRuns(newest.node())
          .put(newest.runId(), DecodedRun.decodeRun(state, newest, this::shareRegions));
      recordRegions(newest);
    }
  }

  /**
   * Returns the whole report and the deltas that were waiting for it, in sequence order. The result
   * is empty if {@code message} is a delta whose parent is unknown.
   */
  List<FlushReport> decodeReports(FlushReportMessage message) {
    List<FlushReport> reports = new ArrayList<>();
    for (FlushReportMessage next = message; next != null; ) {
      Optional<FlushReport> report = decodeReport(next);
      if (report.isEmpty()) {
        addWaitingDelta(next);
        break;
      }
      reports.add(report.get());
      next = waitingDeltasByParent.remove(new ReportId(next.getRunId(), next.getSequence()));
    }
    return reports;
  }

  /** Returns whether {@code message}, or another upload of it, has been decoded. */
  boolean hasDecoded(FlushReportMessage message) {
    DecodedRun run = getRuns(message.getNode()).get(message.getRunId());
    return run != null && run.containsSequence(message.getSequence());
  }

  boolean hasWaitingDelta() {
    return !waitingDeltasByParent.values().stream().allMatch(this::hasDecoded);
  }

  private void addWaitingDelta(FlushReportMessage delta) {
    waitingDeltasByParent.put(new ReportId(delta.getRunId(), delta.getParentSequence()), delta);
    if (waitingDeltasByParent.size() > MAX_WAITING_DELTA_COUNT) {
      waitingDeltasByParent.pollFirstEntry();
    }
  }

  private SequencedMap<Long, DecodedRun> getRuns(String node) {
    return runsByNode.computeIfAbsent(node, _ -> new LinkedHashMap<>());
  }

  private Optional<FlushReport> decodeReport(FlushReportMessage message) {
    SequencedMap<Long, DecodedRun> runs = getRuns(message.getNode());
    DecodedRun run = runs.getOrDefault(message.getRunId(), DecodedRun.EMPTY);
    FlushReport parent = run.findReport(message.getParentSequence());
    if (!ReportCodec.canDecode(message, parent)) {
      return Optional.empty();
    }
    FlushReport report = ReportCodec.decodeReport(message, parent);
    if (!message.hasParentSequence() && run.findReport(report.sequence() - 1) == null) {
      report = shareRegions(report);
    }
    recordRegions(report);
    DecodedRun extended =
        run.addReport(
            report, message.hasParentSequence() ? message.getParentSequence() : report.sequence());
    runs.putLast(report.runId(), extended);
    while (runs.size() > MIN_RUNS_PER_NODE
        && DecodedRun.isExpired(runs.firstEntry().getValue().getSealTs(), extended.getSealTs())) {
      runs.pollFirstEntry();
    }
    return Optional.of(report);
  }

  private void recordRegions(FlushReport report) {
    report
        .streams()
        .forEach(stream -> regionsByGroup.put(stream.getGroup(), stream.watermark().regions()));
  }

  /** Returns an equal report whose unchanged regions are the objects that earlier runs hold. */
  private FlushReport shareRegions(FlushReport report) {
    return new FlushReport(
        report.incarnation(),
        report.node(),
        report.runId(),
        report.sequence(),
        report.streams().stream().map(this::shareRegions).toList());
  }

  private StreamFlush shareRegions(StreamFlush stream) {
    Watermark watermark = stream.watermark();
    RegionSet known = regionsByGroup.getOrDefault(watermark.group(), watermark.regions());
    return new StreamFlush(
        stream.firstOffset(),
        watermark.withRegions(known.apply(watermark.regions().diffFrom(known))));
  }

  List<DecodedRun> listRuns() {
    return new TreeMap<>(runsByNode)
        .values().stream().flatMap(runs -> runs.values().stream()).toList();
  }
}
