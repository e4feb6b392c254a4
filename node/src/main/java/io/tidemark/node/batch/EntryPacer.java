package io.tidemark.node.batch;

import java.time.Duration;

/**
 * A token bucket that allows one Raft entry per interval. A busy group keeps the bucket empty, so
 * its commands share entries; a lightly loaded group has tokens, and proposes without delay.
 *
 * <p>Times are {@link System#nanoTime} values. Not thread-safe.
 */
final class EntryPacer {
  /** Enough for the reads, prewrite, commit and cleanup of one transaction. */
  static final int BURST_ENTRY_COUNT = 8;

  private final long intervalNanos;
  private final long burstNanos;
  private long nextEntryNanos;

  EntryPacer(Duration interval, long nowNanos) {
    intervalNanos = interval.toNanos();
    burstNanos = (BURST_ENTRY_COUNT - 1) * intervalNanos;
    nextEntryNanos = nowNanos - burstNanos;
  }

  /** Returns the time until the next entry is due, which is at most one interval. */
  long getDelayNanos(long nowNanos) {
    return Math.max(0, nextEntryNanos - nowNanos);
  }

  /** Takes a token. An entry that was proposed before it was due restarts the interval. */
  void recordEntry(long nowNanos) {
    long creditNanos = Math.clamp(nowNanos - nextEntryNanos, 0, burstNanos);
    nextEntryNanos = nowNanos - creditNanos + intervalNanos;
  }
}
