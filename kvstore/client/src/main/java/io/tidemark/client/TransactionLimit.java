package io.tidemark.client;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits how many transactions a client runs at once, so that they do not thrash: the more of them
 * run, the longer each takes, the more of them conflict, and their retries take the capacity that
 * commits need. No node sees that as overload, because most of those transactions wait for a lock,
 * a timestamp or a retry. See journal/thrashing.md. Thread-safe.
 *
 * <p>The limit falls only for attempts that are both slow and lost to a conflict. Slow attempts
 * alone may come from a distant cluster, and conflicts alone from an idle one.
 *
 * <p>A transaction counts only while it waits for a cluster that accepts its requests. A lock or a
 * silent node holds its slot for about the attempt timeout; see {@link RequestRetries}.
 */
final class TransactionLimit {
  static final int MIN_LIMIT = 8;
  static final int INITIAL_LIMIT = 256;

  /** An attempt on a busy cluster waits for three paced Raft entries, and takes less than this. */
  static final Duration SLOW_ATTEMPT_DURATION = Duration.ofMillis(250);

  /** The limit grows up to this multiple of the running transactions, which bounds a burst. */
  private static final int MAX_HEADROOM_FACTOR = 4;

  // The ratio of these two steps holds the slow conflicts at a seventh of the attempts.
  private static final double INCREASE_PER_ATTEMPT = 0.25;
  private static final double DECREASE_PER_CONFLICT = 1.5;

  /** An equal increase for every client, which makes their limits converge. */
  private static final double INCREASE_PER_ROUND = 1;

  private final AtomicInteger runningCount = new AtomicInteger();
  private final AdmissionQueue queue = new AdmissionQueue(this::countFreeSlots);

  /** Written only while this object is locked. */
  private volatile double limit = INITIAL_LIMIT;

  AdmissionQueue getQueue() {
    return queue;
  }

  int getLimit() {
    return (int) limit;
  }

  /** Counts a transaction as running, whatever the limit. */
  void takeSlot() {
    runningCount.incrementAndGet();
  }

  void freeSlot() {
    runningCount.decrementAndGet();
    queue.admitTransactions();
  }

  /** Adjusts the limit. {@code duration} is the time that the attempt waited for the cluster. */
  synchronized void recordAttempt(Duration duration, boolean hasConflicted) {
    if (hasConflicted && duration.compareTo(SLOW_ATTEMPT_DURATION) >= 0) {
      limit = Math.max(MIN_LIMIT, limit - DECREASE_PER_CONFLICT);
    } else if (limit < Math.max(INITIAL_LIMIT, MAX_HEADROOM_FACTOR * runningCount.get())) {
      limit += INCREASE_PER_ATTEMPT + INCREASE_PER_ROUND / limit;
    }
  }

  private int countFreeSlots() {
    return getLimit() - runningCount.get();
  }
}
