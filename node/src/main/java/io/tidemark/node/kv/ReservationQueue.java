package io.tidemark.node.kv;

import java.time.Duration;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The holder of one key's reservation, and the transactions that wait for it in the order of their
 * IDs. An ID is the start timestamp of a transaction's first attempt, so the oldest goes first.
 *
 * <p>Times are {@link System#nanoTime} values. Not thread-safe.
 */
final class ReservationQueue {
  /** A waiter must ask again after this time, which shows both sides that the other is alive. */
  static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private static final long NO_HOLDER = 0;

  enum Answer {
    GRANTED,
    /** Granted after another holder or a lock. */
    GRANTED_AFTER_WAIT,
    NOT_GRANTED
  }

  private record Waiter(long arrivalNanos, Consumer<Answer> callback) {}

  private final NavigableMap<Long, Waiter> waiters = new TreeMap<>();
  private final long grantTimeoutNanos;
  private long holderId = NO_HOLDER;
  private long lastChangeNanos;
  private boolean isContended;

  /** One holder, or one lock, delays the next grant by at most {@code grantTimeout}. */
  ReservationQueue(Duration grantTimeout, long nowNanos) {
    grantTimeoutNanos = grantTimeout.toNanos();
    lastChangeNanos = nowNanos;
  }

  /**
   * Queues {@code id}. {@code callback} is called exactly once, by a later method of this class.
   */
  void addWaiter(long id, Consumer<Answer> callback, long nowNanos) {
    releaseKey(id, nowNanos);
    waiters.put(id, new Waiter(nowNanos, callback));
  }

  /** Ends the reservation or the wait of {@code id}, if it has one. */
  void releaseKey(long id, long nowNanos) {
    if (holderId == id) {
      holderId = NO_HOLDER;
      lastChangeNanos = nowNanos;
    }
    Waiter waiter = waiters.remove(id);
    if (waiter != null) {
      waiter.callback().accept(Answer.NOT_GRANTED);
    }
  }

  /** Restarts the grant timeout if {@code id} is the holder. */
  void renewReservation(long id, long nowNanos) {
    if (holderId == id) {
      lastChangeNanos = nowNanos;
    }
  }

  /** Grants the reservation to the next waiter although {@code id} still has its lock. */
  void passReservation(long id, long nowNanos) {
    if (holderId == id) {
      grantNext(nowNanos);
    }
  }

  /** Grants the reservation if the key is free or the grant timeout has passed. */
  void advanceQueue(boolean isKeyLocked, long nowNanos) {
    if ((holderId == NO_HOLDER && !isKeyLocked)
        || nowNanos - lastChangeNanos >= grantTimeoutNanos) {
      grantNext(nowNanos);
    }
    isContended |= !waiters.isEmpty();
    for (Iterator<Waiter> iterator = waiters.values().iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (nowNanos - waiter.arrivalNanos() >= POLL_TIMEOUT.toNanos()) {
        iterator.remove();
        waiter.callback().accept(Answer.NOT_GRANTED);
      }
    }
  }

  /** Answers every waiter and forgets the holder. */
  void clearQueue() {
    waiters.values().forEach(waiter -> waiter.callback().accept(Answer.NOT_GRANTED));
    waiters.clear();
    holderId = NO_HOLDER;
  }

  /** Returns whether {@code id} would overtake an older transaction by locking the key. */
  boolean hasOlderTransaction(long id) {
    return holderId != id
        && ((holderId != NO_HOLDER && holderId < id) || waiters.lowerKey(id) != null);
  }

  boolean isEmpty() {
    return holderId == NO_HOLDER && waiters.isEmpty();
  }

  private void grantNext(long nowNanos) {
    var next = waiters.pollFirstEntry();
    holderId = next == null ? NO_HOLDER : next.getKey();
    lastChangeNanos = nowNanos;
    if (next != null) {
      next.getValue().callback().accept(isContended ? Answer.GRANTED_AFTER_WAIT : Answer.GRANTED);
    }
    isContended = true;
  }
}
