package io.tidemark.coordinator.statemachine;

import java.util.Optional;

/**
 * Schedules the reads of the log that find the uploads that no run names. A scan proves an absence
 * only if it started after the report arrived, so scans are numbered from 1.
 */
final class LogScans {

  private final SerialOperation operation = new SerialOperation();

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
}
