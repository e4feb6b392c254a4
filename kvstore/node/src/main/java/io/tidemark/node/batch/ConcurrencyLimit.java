package io.tidemark.node.batch;

import java.time.Duration;

/**
 * Counts the client operations that one group has in progress, and adapts a limit for them so that
 * they finish within a target latency on any hardware. The watermark waits in the same queue as
 * those operations, and their latency is the age of the locks that hold it.
 *
 * <p>Times are {@link System#nanoTime} values. Thread-safe. See journal/hot-group-overload.md.
 */
public final class ConcurrencyLimit {
  /** Keeps a group useful if its latency comes from the disk or the network, not from its queue. */
  static final int MIN_LIMIT = 256;

  /** Bounds the burst that a group admits before its latency shows the overload. */
  static final int MAX_LIMIT = 2048;

  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_PER_OPERATION = 0.1;

  private final long targetNanos;

  // The remaining fields are guarded by this.
  private double limit = MAX_LIMIT;
  private int operationCount;
  private long lastDecreaseNanos;

  public ConcurrencyLimit(Duration targetLatency, long nowNanos) {
    targetNanos = targetLatency.toNanos();
    lastDecreaseNanos = nowNanos;
  }

  /** Counts an operation as started, unless {@code limitFactor} times the limit are in progress. */
  public synchronized boolean tryStartOperation(double limitFactor) {
    if (operationCount >= limit * limitFactor) {
      return false;
    }
    operationCount++;
    return true;
  }

  /** Records the end of {@code count} operations that started together. */
  public synchronized void finishOperations(int count, long startNanos, long nowNanos) {
    operationCount -= count;
    if (nowNanos - startNanos <= targetNanos) {
      limit = Math.min(MAX_LIMIT, limit + count * INCREASE_PER_OPERATION);
    } else if (startNanos - lastDecreaseNanos >= 0) {
      // Operations admitted before the last decrease say nothing about the current limit.
      limit = Math.max(MIN_LIMIT, limit * DECREASE_FACTOR);
      lastDecreaseNanos = nowNanos;
    }
  }
}
