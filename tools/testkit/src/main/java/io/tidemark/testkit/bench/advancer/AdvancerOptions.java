package io.tidemark.testkit.bench.advancer;

import static io.tidemark.runtime.text.InputChecks.checkRange;

import java.time.Duration;
import java.util.List;

/**
 * The parameters of the advancer benchmark.
 *
 * @param writesPerSecond the modeled write rate, which determines how many regions are locked, and
 *     with how many groups each group shares transactions
 * @param deltaReports whether a report lists only what changed, rather than every region
 * @param slowNodeDelay how long after the others one node reports
 * @param jvmOptions additional options for the coordinator processes
 */
public record AdvancerOptions(
    int nodeCount,
    int regionCount,
    int churnPerMinute,
    long writesPerSecond,
    boolean deltaReports,
    Duration flushInterval,
    Duration slowNodeDelay,
    Duration duration,
    long seed,
    List<String> jvmOptions) {

  private static final double LOCK_DURATION_SECONDS = 0.02;
  private static final Duration MAX_SLOW_NODE_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_FLUSH_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_NODE_COUNT = 5000;
  private static final int MAX_REGION_COUNT = 20_000_000;

  public AdvancerOptions {
    checkRange("--nodes", nodeCount, 2, MAX_NODE_COUNT);
    checkRange("--regions", regionCount, nodeCount, MAX_REGION_COUNT);
    checkRange("--churn-per-minute", churnPerMinute, 0, 1_000_000);
    checkRange("--rate", writesPerSecond, 0, 100_000L * nodeCount);
    checkRange("--duration in seconds", duration.toSeconds(), 1, Duration.ofDays(1).toSeconds());
    checkRange(
        "--flush-interval in milliseconds",
        flushInterval.toMillis(),
        10,
        Math.min(MAX_FLUSH_INTERVAL.toMillis(), duration.toMillis()));
    checkRange(
        "--slow-node-delay in milliseconds",
        slowNodeDelay.toMillis(),
        0,
        MAX_SLOW_NODE_DELAY.toMillis());
    jvmOptions = List.copyOf(jvmOptions);
  }

  /** Returns the writes of one group in one flush interval. */
  int getWritesPerFlush() {
    return (int) (writesPerSecond * flushInterval.toMillis() / 1000 / nodeCount);
  }

  /** Returns how many regions of each report a lock holds below the closed timestamp. */
  int getLockedRegionCount() {
    return (int) Math.round(LOCK_DURATION_SECONDS * writesPerSecond / nodeCount);
  }
}
