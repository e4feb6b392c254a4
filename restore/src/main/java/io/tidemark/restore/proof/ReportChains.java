package io.tidemark.restore.proof;

import io.tidemark.api.GroupId;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.coverage.ReportCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the reports of each run by their sequences, in whatever order they arrive: the name of a
 * combined object follows its newest segment, and a hedged segment is in two objects.
 *
 * <p>Segments are listed by seal time, so a live run's first segment can precede the last segments
 * of any number of ended runs. Runs therefore expire by age and never by count. Memory depends on
 * how often nodes restart within {@code RUN_RETENTION}, not on the length of the log.
 */
final class ReportChains {
  /** This many runs of a node are kept whatever their age. */
  private static final int MIN_RUNS_PER_NODE = 3;

  private static final Duration RUN_RETENTION = BackupLayout.MAX_REPORT_CHAIN_SPAN.multipliedBy(2);

  /** Past this count the oldest waiting delta is dropped: its parent is lost, not late. */
  private static final int MAX_WAITING_DELTA_COUNT = 4096;

  /**
   * The state of a run.
   *
   * @param report its newest report
   * @param sealTs its largest closed timestamp so far
   * @param chainStart the sequence of its newest full report
   * @param overtaken the end of an earlier chain, whose remaining deltas a full report has
   *     overtaken
   */
  record Parent(FlushReport report, long sealTs, long chainStart, @Nullable FlushReport overtaken) {
    Parent addReport(FlushReport added, boolean isDelta, long newSealTs) {
      long sequence = added.sequence();
      if (sequence <= report.sequence()) {
        boolean extendsEarlierChain =
            sequence < chainStart && (overtaken == null || sequence > overtaken.sequence());
        return new Parent(report, newSealTs, chainStart, extendsEarlierChain ? added : overtaken);
      }
      return isDelta
          ? new Parent(added, newSealTs, chainStart, overtaken)
          : new Parent(
              added, newSealTs, sequence, sequence == report.sequence() + 1 ? null : report);
    }
  }

  private record ReportId(long runId, long sequence) {}

  private final Map<String, SequencedMap<Long, Parent>> runsByNode = new TreeMap<>();
  private final Map<GroupId, RegionSet> regionsByGroup = new HashMap<>();
  private final SequencedMap<ReportId, FlushReportMessage> waitingDeltasByParent =
      new LinkedHashMap<>();

  ReportChains(ReplayState state) {
    for (FlushReportMessage message : state.getParentReportsList()) {
      var _ = decodeReport(message, state.getSealTsByRunOrDefault(message.getRunId(), 0));
    }
  }

  /**
   * Returns the whole report and the deltas that were waiting for it, in sequence order. The result
   * is empty if {@code message} is a delta whose parent is unknown.
   */
  List<FlushReport> decodeReports(FlushReportMessage message) {
    List<FlushReport> reports = new ArrayList<>();
    for (FlushReportMessage next = message; next != null; ) {
      Optional<FlushReport> report = decodeReport(next, /* minSealTs= */ 0);
      if (report.isEmpty()) {
        addWaitingDelta(next);
        break;
      }
      reports.add(report.get());
      next = waitingDeltasByParent.remove(new ReportId(next.getRunId(), next.getSequence()));
    }
    return reports;
  }

  /** Returns whether the run of {@code message} has been decoded at least up to its sequence. */
  boolean hasReached(FlushReportMessage message) {
    Parent parent = getRuns(message.getNode()).get(message.getRunId());
    return parent != null && parent.report().sequence() >= message.getSequence();
  }

  private void addWaitingDelta(FlushReportMessage delta) {
    waitingDeltasByParent.put(new ReportId(delta.getRunId(), delta.getParentSequence()), delta);
    if (waitingDeltasByParent.size() > MAX_WAITING_DELTA_COUNT) {
      waitingDeltasByParent.pollFirstEntry();
    }
  }

  private SequencedMap<Long, Parent> getRuns(String node) {
    return runsByNode.computeIfAbsent(node, _ -> new LinkedHashMap<>());
  }

  private Optional<FlushReport> decodeReport(FlushReportMessage message, long minSealTs) {
    SequencedMap<Long, Parent> runs = getRuns(message.getNode());
    Parent parent = runs.get(message.getRunId());
    FlushReport parentReport =
        parent == null ? null : hasReached(message) ? parent.overtaken() : parent.report();
    if (!ReportCodec.canDecode(message, parentReport)) {
      return Optional.empty();
    }
    FlushReport report = ReportCodec.decodeReport(message, parentReport);
    if (parent == null
        || (!message.hasParentSequence() && report.sequence() != parent.report().sequence() + 1)) {
      report = shareRegions(report);
    }
    long sealTs = parent == null ? minSealTs : parent.sealTs();
    for (StreamFlush stream : report.streams()) {
      regionsByGroup.put(stream.getGroup(), stream.watermark().regions());
      sealTs = Math.max(sealTs, stream.watermark().closedTs());
    }
    runs.putLast(
        report.runId(),
        parent == null
            ? new Parent(report, sealTs, report.sequence(), null)
            : parent.addReport(report, message.hasParentSequence(), sealTs));
    while (runs.size() > MIN_RUNS_PER_NODE
        && Timestamps.plus(runs.firstEntry().getValue().sealTs(), RUN_RETENTION) < sealTs) {
      runs.pollFirstEntry();
    }
    return Optional.of(report);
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

  List<Parent> listParents() {
    return runsByNode.values().stream().flatMap(runs -> runs.values().stream()).toList();
  }
}
