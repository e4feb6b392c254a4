package io.tidemark.client;

import java.time.Duration;

/**
 * Decides when a connection sends its next message. A busy node proposes its Raft entries at fixed
 * times, so an earlier message would only wait there. The operations are held until shortly before
 * that time instead: the node then receives the messages of all its clients in one burst.
 *
 * <p>Times are {@link System#nanoTime} values. Not thread-safe. See journal/scheduled-sends.md.
 */
final class SendSchedule {
  /** A message aims to arrive this fraction of the entry interval before the entry. */
  static final int MARGINS_PER_INTERVAL = 8;

  /**
   * After this many batches that had operations only at their start, the callers are waiting for
   * their answers. The node must see that, because it then stops pacing.
   */
  static final int MAX_IDLE_BATCHES = 8;

  /** A cleanup waits this many entry intervals for a message that is sent anyway. */
  static final int CLEANUP_DELAY_INTERVALS = 3;

  static final long SCHEDULE_TTL_NANOS = Duration.ofSeconds(1).toNanos();

  /** One delayed message moves the estimate by only this fraction of its delay. */
  private static final int SMOOTHING_DIVISOR = 4;

  private final BatchInterval batchInterval;
  private long pauseEndNanos;

  /** Zero while the node proposes without delay. */
  private long entryIntervalNanos;

  private long entryNanos;
  private long expiryNanos;
  private int idleBatchCount;

  SendSchedule(BatchInterval batchInterval, long nowNanos) {
    this.batchInterval = batchInterval;
    pauseEndNanos = nowNanos;
  }

  /**
   * Records the schedule in a response.
   *
   * @param reportedEntryNanos a time at which a message is sent that arrives exactly at an entry
   */
  void recordSchedule(long intervalNanos, long reportedEntryNanos, long nowNanos) {
    if (hasSchedule(nowNanos) && intervalNanos == entryIntervalNanos) {
      long errorNanos =
          Math.floorMod(reportedEntryNanos - entryNanos + intervalNanos / 2, intervalNanos)
              - intervalNanos / 2;
      entryNanos += errorNanos / SMOOTHING_DIVISOR;
    } else {
      entryNanos = reportedEntryNanos;
    }
    entryIntervalNanos = intervalNanos;
    expiryNanos = nowNanos + SCHEDULE_TTL_NANOS;
  }

  /** Returns the time to send an operation that is queued at {@code nowNanos}. */
  long scheduleOperation(long nowNanos) {
    if (hasSchedule(nowNanos)
        && Math.floorMod(entryNanos - nowNanos, entryIntervalNanos) <= entryIntervalNanos / 2) {
      idleBatchCount = 0;
    }
    return computeSendNanos(nowNanos);
  }

  /** Returns the latest time to send an operation that no transaction waits for. */
  long scheduleCleanup(long nowNanos) {
    return computeSendNanos(
        nowNanos + (hasSchedule(nowNanos) ? CLEANUP_DELAY_INTERVALS * entryIntervalNanos : 0));
  }

  /** Returns the time of the next message, which is not before {@code nowNanos}. */
  long computeSendNanos(long nowNanos) {
    long pauseNanos = pauseEndNanos - nowNanos;
    if (!hasSchedule(nowNanos) || idleBatchCount >= MAX_IDLE_BATCHES) {
      return nowNanos + Math.max(0, pauseNanos);
    }
    // The pause ends at the nearest entry, so one as long as the entry interval skips none.
    long earliestNanos = nowNanos + Math.max(0, pauseNanos - entryIntervalNanos / 2);
    long targetNanos = entryNanos - entryIntervalNanos / MARGINS_PER_INTERVAL;
    return earliestNanos + Math.floorMod(targetNanos - earliestNanos, entryIntervalNanos);
  }

  /** Starts the pause after a message. */
  void recordSend(long nowNanos) {
    pauseEndNanos = batchInterval.startPause(nowNanos);
    idleBatchCount = hasSchedule(nowNanos) ? Math.min(idleBatchCount + 1, MAX_IDLE_BATCHES) : 0;
  }

  private boolean hasSchedule(long nowNanos) {
    return entryIntervalNanos > 0 && nowNanos - expiryNanos < 0;
  }
}
