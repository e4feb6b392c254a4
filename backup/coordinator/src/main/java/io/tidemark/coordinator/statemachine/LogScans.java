package io.tidemark.coordinator.statemachine;

import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.FlushReportMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Schedules the reads of the log that find the uploads that no run names, such as those of release
 * 0.4.0, and records the reports in their footers. A scan proves an absence only if it started
 * after the report arrived, so scans are numbered from 1.
 */
final class LogScans {
  private static final long NO_PARENT = -1;

  private final SerialOperation operation = new SerialOperation();

  /** By run and sequence, the parent sequence of each report that a footer holds. */
  private final Map<Long, NavigableMap<Long, Long>> parentsByRun = new HashMap<>();

  private long startedCount;
  private long completedCount;
  private long requestedNumber;

  long getNextScanNumber() {
    return startedCount + 1;
  }

  /** Requests a scan with at least {@code scanNumber}, and returns whether one has completed. */
  boolean requestScan(long scanNumber) {
    requestedNumber = Math.max(requestedNumber, scanNumber);
    return completedCount >= scanNumber;
  }

  /** Returns whether the caller must start a scan. */
  boolean startScan(long nowNanos) {
    if (completedCount >= requestedNumber || !operation.canStart(nowNanos)) {
      return false;
    }
    operation.recordStart(nowNanos);
    startedCount++;
    return true;
  }

  void recordCompletion() {
    operation.recordCompletion();
    completedCount = startedCount;
  }

  void recordFailure(String error, long nowNanos) {
    operation.recordFailure(error, nowNanos);
  }

  Optional<String> findError() {
    return operation.findError();
  }

  void addStoredReport(FlushReportMessage report) {
    parentsByRun
        .computeIfAbsent(report.getRunId(), _ -> new TreeMap<>())
        .put(
            report.getSequence(),
            report.hasParentSequence() ? report.getParentSequence() : NO_PARENT);
  }

  /**
   * Returns whether footers hold {@code report}, and its parents back to a full report or to the
   * run's first scanned one, whose parent precedes the checkpoint.
   */
  boolean containsReport(FlushReport report) {
    NavigableMap<Long, Long> parents = parentsByRun.get(report.runId());
    Long sequence = report.sequence();
    if (parents == null || !parents.containsKey(sequence)) {
      return false;
    }
    while (sequence != null && sequence >= parents.firstKey()) {
      sequence = parents.get(sequence);
    }
    return sequence != null;
  }

  /** Discards the reports of its run before {@code report}, which has been released. */
  void discardEarlierReports(FlushReport report) {
    NavigableMap<Long, Long> parents = parentsByRun.get(report.runId());
    if (parents != null) {
      parents.headMap(report.sequence()).clear();
    }
  }
}
