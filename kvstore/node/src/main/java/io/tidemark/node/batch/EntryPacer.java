package io.tidemark.node.batch;

import java.time.Duration;
import java.util.Optional;

/**
 * A token bucket that allows one Raft entry per interval. A busy group keeps the bucket empty, so
 * its commands share entries; a lightly loaded group has tokens, and proposes without delay.
 *
 * <p>Tokens arrive at fixed times, so that clients can send their commands just before them.
 *
 * <p>Clients that each wait for their last answer cannot fill an entry, so a delay only slows them
 * down. The bucket is therefore refilled after a series of delays that gathered no commands.
 *
 * <p>Times are {@link System#nanoTime} values. Not thread-safe.
 */
final class EntryPacer {
  /** Enough for the reads, prewrite, commit and cleanup of one transaction. */
  static final int BURST_ENTRY_COUNT = 8;

  /** Independent arrivals rarely cause this many consecutive idle delays. */
  private static final int IDLE_DELAYS_BEFORE_REFILL = 8;

  static final long SHORT_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private final long intervalNanos;
  private final long burstNanos;
  private long nextEntryNanos;
  private int idleDelayCount;
  private boolean wasLastEntryPaced;

  // Whether the next entry has a command that waits for over half an interval, and one that does
  // not.
  private boolean hasEarlyCommand;
  private boolean hasLateCommand;

  /** Tokens arrive at whole intervals from {@code originNanos}, which is not in the future. */
  EntryPacer(Duration interval, long originNanos) {
    intervalNanos = interval.toNanos();
    burstNanos = (BURST_ENTRY_COUNT - 1) * intervalNanos;
    nextEntryNanos = originNanos - burstNanos;
  }

  /** Returns the time until the next entry is due, which is at most one interval. */
  long getDelayNanos(long nowNanos) {
    return Math.max(0, nextEntryNanos - nowNanos);
  }

  /** Returns the schedule, if commands wait for it and those waits gather more commands. */
  Optional<EntrySchedule> findSchedule(long nowNanos) {
    return getDelayNanos(nowNanos) > 0 && idleDelayCount < IDLE_DELAYS_BEFORE_REFILL
        ? Optional.of(new EntrySchedule(nextEntryNanos, intervalNanos))
        : Optional.empty();
  }

  /** Returns whether paced commands will probably start an entry within a short delay. */
  boolean expectsEntrySoon(long nowNanos) {
    return wasLastEntryPaced && getDelayNanos(nowNanos) <= SHORT_DELAY_NANOS;
  }

  /** Records the arrival of a command that waits for the next entry. */
  void recordCommand(long nowNanos) {
    boolean isEarly = getDelayNanos(nowNanos) > intervalNanos / 2;
    hasEarlyCommand |= isEarly;
    hasLateCommand |= !isEarly;
  }

  /** Takes a token. An entry that was proposed before it was due takes none. */
  void recordEntry(long nowNanos) {
    wasLastEntryPaced = hasEarlyCommand || hasLateCommand;
    boolean isDelayIdle = hasEarlyCommand && !hasLateCommand;
    if (hasEarlyCommand) {
      idleDelayCount = isDelayIdle ? Math.min(idleDelayCount + 1, IDLE_DELAYS_BEFORE_REFILL) : 0;
    }
    hasEarlyCommand = false;
    hasLateCommand = false;
    if (intervalNanos == 0) {
      return;
    }
    long lastTokenNanos = nowNanos - Math.floorMod(nowNanos - nextEntryNanos, intervalNanos);
    long creditNanos =
        isDelayIdle && idleDelayCount == IDLE_DELAYS_BEFORE_REFILL
            ? burstNanos
            : Math.clamp(lastTokenNanos - nextEntryNanos, 0, burstNanos);
    nextEntryNanos = lastTokenNanos - creditNanos + intervalNanos;
  }
}
