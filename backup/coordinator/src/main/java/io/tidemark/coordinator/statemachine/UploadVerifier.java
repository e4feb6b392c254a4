package io.tidemark.coordinator.statemachine;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.proto.SegmentReference;
import io.tidemark.api.proto.StreamOffsetsMessage;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Publication.SequenceRange;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.StreamInterval;
import io.tidemark.coverage.GroupReport;
import io.tidemark.coverage.RunUploads;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Withholds each report until the owner has found every object that it relies on. A storage URL can
 * lead to another location on each machine, so a node's successful upload proves nothing.
 *
 * <p>Invariant: a report is released only if the segments that encode it have been found, and each
 * of its streams has been found or recorded without a hole up to its watermark.
 */
final class UploadVerifier {
  /** Past this count a run's newest report replaces the previous one. */
  private static final int MAX_PENDING_REPORT_COUNT = 8;

  /** The latest run of one node. */
  private static final class Run {
    final String name;
    final long runId;
    final Set<GroupId> groups = new HashSet<>();
    final NavigableSet<Long> uncheckedSequences = new TreeSet<>();
    final Deque<FlushReport> pendingReports = new ArrayDeque<>();

    /** By sequence, the first scan of the log that starts after a pending report has arrived. */
    final Map<Long, Long> scanNumbers = new HashMap<>();

    long firstListedSequence;
    long nextSequence;
    boolean isRejected;
    Optional<String> missingObject = Optional.empty();

    Run(RunUploads uploads) {
      runId = uploads.runId();
      name = uploads.node() + "-" + HexFormat.of().toHexDigits(runId);
    }

    boolean hasCheckedReport() {
      return !pendingReports.isEmpty()
          && uncheckedSequences.floor(pendingReports.element().sequence()) == null;
    }
  }

  private final ObjectChecks checks;
  private final LogScans scans;
  private final FoundOffsets foundOffsets = new FoundOffsets();
  private final Map<String, Run> runsByNode = new HashMap<>();
  private final Set<Run> changedRuns = new LinkedHashSet<>();
  private Map<String, SequenceRange> inheritedSegments = Map.of();
  private int rejectionCount;

  UploadVerifier(ObjectChecks checks, LogScans scans) {
    this.checks = checks;
    this.scans = scans;
  }

  void addUploads(RunUploads uploads) {
    Run run =
        runsByNode.compute(
            uploads.node(),
            (_, known) ->
                known != null && known.runId == uploads.runId() ? known : new Run(uploads));
    long firstSequence = run.nextSequence;
    if (run.isRejected || uploads.getLastSequence() < firstSequence) {
      return;
    }
    run.nextSequence = uploads.getLastSequence() + 1;
    run.firstListedSequence = run.nextSequence - uploads.segments().size();
    uploads.listSegmentsFrom(firstSequence).forEach(segment -> checkSegment(run, segment));
    uploads
        .report()
        .filter(report -> report.sequence() >= firstSequence)
        .ifPresent(report -> addReport(run, report));
  }

  /** Adds what a completed scan of the log has found. */
  void addScannedFooters(List<SegmentFooter> footers) {
    for (SegmentFooter footer : footers) {
      for (StreamInterval interval : footer.getIntervalsList()) {
        foundOffsets.addInterval(
            StreamOffsetsMessage.newBuilder()
                .setGroup(interval.getGroup())
                .setFirstOffset(interval.getFirstOffset())
                .setLastOffset(interval.getLastOffset())
                .build());
      }
    }
    changedRuns.addAll(runsByNode.values());
  }

  /** Accepts without a check the segments that the checkpoint object lists as found. */
  void inheritFoundSegments(Map<String, SequenceRange> segments) {
    inheritedSegments = segments;
  }

  /** Returns, by run, the listed segments before the first one that has not been found. */
  Map<String, SequenceRange> exportFoundSegments() {
    Map<String, SequenceRange> segments = new HashMap<>();
    for (Run run : runsByNode.values()) {
      long last =
          run.uncheckedSequences.isEmpty() ? run.nextSequence : run.uncheckedSequences.first();
      if (run.firstListedSequence < last) {
        segments.put(run.name, new SequenceRange(run.firstListedSequence, last));
      }
    }
    return segments;
  }

  /** Adds the offsets that the checkpoint object lists, which an owner has found before. */
  void addRecordedStreams(Map<GroupId, OffsetRange> streams) {
    streams.forEach(foundOffsets::addPrefix);
  }

  /**
   * Removes and returns the reports whose objects have been found, and rejects each run that has a
   * hole although all its segments have been checked. Call {@link #addRecordedStreams} first.
   *
   * @param truncationListener receives, instead of a rejection, each stream whose hole cannot be
   *     uploaded again, because its group retains less than the history after {@code baselineTs}
   */
  List<FlushReport> releaseReports(long baselineTs, Consumer<GroupReport> truncationListener) {
    List<FlushReport> reports = new ArrayList<>();
    for (Run run : changedRuns) {
      while (!run.isRejected && run.hasCheckedReport() && !awaitsScan(run, baselineTs)) {
        FlushReport report = run.pendingReports.remove();
        run.scanNumbers.remove(report.sequence());
        if (report.streams().stream().allMatch(foundOffsets::containsStream)) {
          reports.add(report);
        } else {
          report.streams().stream()
              .filter(stream -> stream.watermark().retentionTs() > baselineTs)
              .map(stream -> new GroupReport(report.node(), stream))
              .findFirst()
              .ifPresentOrElse(truncationListener, () -> rejectRun(run));
        }
      }
    }
    changedRuns.clear();
    return reports;
  }

  void retainNodes(Set<String> nodes) {
    runsByNode.keySet().retainAll(nodes);
  }

  /** Returns a live view of the offsets that have been found without a hole. */
  Map<GroupId, OffsetRange> getFoundStreams() {
    return foundOffsets.getPrefixes();
  }

  int getRejectionCount() {
    return rejectionCount;
  }

  /** Returns, by node, an object of its latest run that storage lacks. */
  Map<String, String> listMissingObjects() {
    Map<String, String> objects = new TreeMap<>();
    runsByNode.forEach((node, run) -> run.missingObject.ifPresent(name -> objects.put(node, name)));
    return objects;
  }

  /** Returns the offsets of the node's groups that {@code stored} records, and any rejection. */
  UploadFeedback.Builder createFeedback(String node, Checkpoint stored) {
    var feedback =
        UploadFeedback.newBuilder()
            .setIncarnation(stored.getIncarnation().value())
            .setOwnerEpoch(stored.owner().orElseThrow().epoch())
            .setCheckpointRevision(stored.revision());
    Run run = runsByNode.get(node);
    if (run != null) {
      for (GroupId group : run.groups) {
        OffsetRange recorded = stored.streams().get(group);
        feedback.putRecordedOffsets(group.value(), recorded == null ? 0 : recorded.last());
      }
      if (run.isRejected) {
        feedback.setRejectedRunId(run.runId);
      }
    }
    return feedback;
  }

  private void checkSegment(Run run, SegmentReference segment) {
    segment
        .getIntervalsList()
        .forEach(interval -> run.groups.add(new GroupId(interval.getGroup())));
    SequenceRange inherited = inheritedSegments.get(run.name);
    // Only this owner's own checks may add offsets: its location may be a copy without the log.
    if (inherited != null
        && inherited.contains(segment.getSequence())
        && segment.getIntervalsList().stream().allMatch(foundOffsets::containsInterval)) {
      return;
    }
    run.uncheckedSequences.add(segment.getSequence());
    checks.requestCheck(
        segment.getObjectName(),
        isFound -> {
          if (isFound) {
            segment.getIntervalsList().forEach(foundOffsets::addInterval);
            run.uncheckedSequences.remove(segment.getSequence());
            changedRuns.add(run);
          } else {
            run.missingObject = Optional.of(segment.getObjectName());
            rejectRun(run);
          }
        });
  }

  private void addReport(Run run, FlushReport report) {
    for (StreamFlush stream : report.streams()) {
      run.groups.add(stream.getGroup());
      foundOffsets.addPrefix(
          stream.getGroup(), new OffsetRange(stream.firstOffset(), stream.firstOffset()));
    }
    if (run.pendingReports.size() == MAX_PENDING_REPORT_COUNT) {
      run.scanNumbers.remove(run.pendingReports.removeLast().sequence());
    }
    run.pendingReports.add(report);
    run.scanNumbers.put(report.sequence(), scans.getNextScanNumber());
    changedRuns.add(run);
  }

  /**
   * Requests a scan if the oldest pending report relies on uploads that no run names, such as those
   * that an owner in another location has recorded. The store may have truncated their records, so
   * only the log can fill such a hole.
   */
  private boolean awaitsScan(Run run, long baselineTs) {
    FlushReport report = run.pendingReports.element();
    Long scanNumber = run.scanNumbers.get(report.sequence());
    // Retention above the baseline defers the report even without a hole.
    if (scanNumber == null
        || report.streams().stream()
            .anyMatch(stream -> stream.watermark().retentionTs() > baselineTs)) {
      return false;
    }
    boolean isFound = report.streams().stream().allMatch(foundOffsets::containsStream);
    return !isFound && !scans.requestScan(scanNumber);
  }

  private void rejectRun(Run run) {
    if (!run.isRejected) {
      run.isRejected = true;
      run.pendingReports.clear();
      rejectionCount++;
    }
  }
}
