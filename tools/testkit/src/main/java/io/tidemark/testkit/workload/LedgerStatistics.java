package io.tidemark.testkit.workload;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.testkit.history.Outcome;
import io.tidemark.testkit.history.TransactionRecord;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Accumulates a {@link LedgerResult}. Times are nanoseconds into the run. Thread-safe. */
final class LedgerStatistics {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final int MAX_STRESS_FAILURE_COUNT = 100;

  private final LoadProfile load;
  private final int sharedKeyCount;
  private final Multiset<Outcome> outcomes = ConcurrentHashMultiset.create();
  private final LongAdder offeredWriteCount = new LongAdder();
  private final LongAdder committedWriteCount = new LongAdder();
  private final LongAdder sharedCommitCount = new LongAdder();
  private final LongAdder droppedCount = new LongAdder();
  private final LongAdder retryCount = new LongAdder();
  private final LongAdder stressCommittedCount = new LongAdder();
  private final LongAdder stressUncommittedCount = new LongAdder();
  private final Queue<String> stressFailures = new ArrayBlockingQueue<>(MAX_STRESS_FAILURE_COUNT);
  private final Histogram latencyNanos = new ConcurrentHistogram(3);
  private final Recorder recentLatencyNanos = new Recorder(3);

  LedgerStatistics(LoadProfile load, int sharedKeyCount) {
    this.load = load;
    this.sharedKeyCount = sharedKeyCount;
  }

  void recordArrival(Payment payment, long arrivalNanos) {
    if (load.isMeasured(arrivalNanos)) {
      offeredWriteCount.add(payment.getWriteCount());
    }
  }

  void recordDrop() {
    droppedCount.increment();
  }

  void recordRetry() {
    retryCount.increment();
  }

  /** A commit after the measured period adds to the latency but not to the rate. */
  void recordOutcome(
      Payment payment, boolean isShared, Outcome outcome, long arrivalNanos, long completionNanos) {
    outcomes.add(outcome);
    if (outcome != Outcome.COMMITTED) {
      return;
    }
    recentLatencyNanos.recordValue(completionNanos - arrivalNanos);
    if (load.isMeasured(completionNanos)) {
      committedWriteCount.add(payment.getWriteCount());
      sharedCommitCount.add(isShared ? 1 : 0);
    }
    if (load.isMeasured(arrivalNanos)) {
      latencyNanos.recordValue(completionNanos - arrivalNanos);
    }
  }

  String describeProgress() {
    Histogram recent = recentLatencyNanos.getIntervalHistogram();
    return "%d payments committed; the last %d with latency p50 %.3f s, p99 %.3f s"
        .formatted(
            getCommittedCount(),
            recent.getTotalCount(),
            recent.getValueAtPercentile(50) / NANOS_PER_SECOND,
            recent.getValueAtPercentile(99) / NANOS_PER_SECOND);
  }

  void recordStressTransaction(TransactionRecord record) {
    (record.outcome() == Outcome.COMMITTED ? stressCommittedCount : stressUncommittedCount)
        .increment();
  }

  void recordStressFailure(String cause) {
    stressFailures.offer(cause);
  }

  long getCommittedCount() {
    return outcomes.count(Outcome.COMMITTED);
  }

  LedgerResult buildResult(long endNanos) {
    double measuredSeconds =
        Math.clamp(endNanos - load.rampUp().toNanos(), 1, load.duration().toNanos())
            / NANOS_PER_SECOND;
    return new LedgerResult(
        offeredWriteCount.sum() / measuredSeconds,
        committedWriteCount.sum() / measuredSeconds,
        sharedCommitCount.sum() / measuredSeconds / Math.max(1, sharedKeyCount),
        getCommittedCount(),
        outcomes.count(Outcome.ABORTED),
        outcomes.count(Outcome.UNKNOWN),
        droppedCount.sum(),
        retryCount.sum(),
        stressCommittedCount.sum(),
        stressUncommittedCount.sum(),
        List.copyOf(stressFailures),
        latencyNanos.getValueAtPercentile(50) / NANOS_PER_SECOND,
        latencyNanos.getValueAtPercentile(99) / NANOS_PER_SECOND,
        latencyNanos.getMaxValue() / NANOS_PER_SECOND);
  }
}
