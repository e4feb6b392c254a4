package io.tidemark.testkit.workload;

import java.util.List;
import java.util.stream.Stream;

/**
 * The figures of a ledger run. Rates and latencies cover the measured period, and counts also the
 * ramp-up. Latency runs from a payment's scheduled arrival to its commit, including any retries.
 *
 * @param abortedCount the payments that were still failing at the operation timeout
 * @param droppedCount the payments that were not started because too many were in flight
 * @param stressCommittedCount the long and bulk transactions that committed; no other figure
 *     includes the transactions of {@link StressOptions}
 * @param stressUncommittedCount the orphaned transactions, and the long and bulk ones that failed
 * @param stressFailures the causes of the first 100 long and bulk transactions that failed
 */
public record LedgerResult(
    double offeredWritesPerSecond,
    double committedWritesPerSecond,
    double commitsPerSharedKeyPerSecond,
    long committedCount,
    long abortedCount,
    long unknownCount,
    long droppedCount,
    long retryCount,
    long stressCommittedCount,
    long stressUncommittedCount,
    List<String> stressFailures,
    double commitLatencyP50Seconds,
    double commitLatencyP99Seconds,
    double commitLatencyMaxSeconds) {

  /** Adds the figures of a concurrent process. Each latency is that of the slower process. */
  public LedgerResult plus(LedgerResult other) {
    return new LedgerResult(
        offeredWritesPerSecond + other.offeredWritesPerSecond,
        committedWritesPerSecond + other.committedWritesPerSecond,
        commitsPerSharedKeyPerSecond + other.commitsPerSharedKeyPerSecond,
        committedCount + other.committedCount,
        abortedCount + other.abortedCount,
        unknownCount + other.unknownCount,
        droppedCount + other.droppedCount,
        retryCount + other.retryCount,
        stressCommittedCount + other.stressCommittedCount,
        stressUncommittedCount + other.stressUncommittedCount,
        Stream.concat(stressFailures.stream(), other.stressFailures.stream()).toList(),
        Math.max(commitLatencyP50Seconds, other.commitLatencyP50Seconds),
        Math.max(commitLatencyP99Seconds, other.commitLatencyP99Seconds),
        Math.max(commitLatencyMaxSeconds, other.commitLatencyMaxSeconds));
  }

  /** Returns a few lines of text for a terminal. */
  public String formatSummary() {
    return """
        Writes/s: %.0f committed of %.0f offered; %.1f commits/s for each shared key
        Payments: %d committed, %d aborted, %d unknown, %d dropped; %d retries
        Long, bulk and orphaned transactions: %d committed, %d not
        %sCommit latency: p50 %.3f s, p99 %.3f s, max %.3f s\
        """
        .formatted(
            committedWritesPerSecond,
            offeredWritesPerSecond,
            commitsPerSharedKeyPerSecond,
            committedCount,
            abortedCount,
            unknownCount,
            droppedCount,
            retryCount,
            stressCommittedCount,
            stressUncommittedCount,
            String.join("\n", stressFailures).indent(2),
            commitLatencyP50Seconds,
            commitLatencyP99Seconds,
            commitLatencyMaxSeconds);
  }
}
