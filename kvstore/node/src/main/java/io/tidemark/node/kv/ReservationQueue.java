package io.tidemark.node.kv;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The holder of one key's reservation, and the transactions that wait for it in the order of their
 * IDs. An ID is the start timestamp of a transaction's first attempt, so the oldest goes first.
 * Consecutive waiters that share the key's lock are granted together.
 *
 * <p>Times are {@link System#nanoTime} values. Not thread-safe.
 */
final class ReservationQueue {
  /** A waiter must ask again after this time, which shows both sides that the other is alive. */
  static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /**
   * A key is hot once this many transactions have asked for it exclusively, without an idle period
   * between.
   */
  static final int HOT_TRANSACTION_COUNT = 5;

  static final Duration IDLE_PERIOD = Duration.ofMillis(500);

  /**
   * A read that has waited this long for a lock is answered, so that its client pushes the lock.
   */
  static final Duration READ_TIMEOUT = Duration.ofMillis(100);

  private static final long NO_HOLDER = 0;

  record Answer(boolean isGranted, boolean isHot) {}

  private record Waiter(long arrivalNanos, boolean isShared, Consumer<Answer> callback) {}

  private record BlockedRead(long arrivalNanos, Runnable callback) {}

  private final NavigableMap<Long, Waiter> waiters = new TreeMap<>();
  private final Queue<BlockedRead> blockedReads = new ArrayDeque<>();
  private final long grantTimeoutNanos;
  private long holderId = NO_HOLDER;
  private boolean isHolderShared;
  private long lastChangeNanos;
  private long largestId;
  private long transactionCount;

  /** One holder, or one lock, delays the next grant by at most {@code grantTimeout}. */
  ReservationQueue(Duration grantTimeout, long nowNanos) {
    grantTimeoutNanos = grantTimeout.toNanos();
    lastChangeNanos = nowNanos;
  }

  /**
   * Queues {@code id}. {@code callback} is called exactly once, by a later method of this class.
   */
  void addWaiter(long id, boolean isShared, Consumer<Answer> callback, long nowNanos) {
    if (isEmpty()) {
      lastChangeNanos = nowNanos;
    }
    if (id > largestId && !isShared) {
      largestId = id;
      transactionCount++;
    }
    releaseKey(id, nowNanos);
    waiters.put(id, new Waiter(nowNanos, isShared, callback));
  }

  /** Calls {@code callback} once: when the key is next unlocked, or after {@link #READ_TIMEOUT}. */
  void addBlockedRead(Runnable callback, long nowNanos) {
    blockedReads.add(new BlockedRead(nowNanos, callback));
  }

  /** Call this when a lock has left the key, even if the next one has already taken its place. */
  void resumeReads() {
    blockedReads.forEach(read -> read.callback().run());
    blockedReads.clear();
  }

  /** Ends the reservation or the wait of {@code id}, if it has one. */
  void releaseKey(long id, long nowNanos) {
    if (holderId == id) {
      holderId = NO_HOLDER;
      lastChangeNanos = nowNanos;
    }
    Waiter waiter = waiters.remove(id);
    if (waiter != null) {
      waiter.callback().accept(new Answer(false, isHot()));
    }
  }

  /** Restarts the grant timeout if {@code id} is the holder. */
  void renewReservation(long id, long nowNanos) {
    if (holderId == id) {
      lastChangeNanos = nowNanos;
    }
  }

  /**
   * Grants the reservation to the next waiter although {@code id} still has its lock. If either is
   * shared, the waiter is granted only at the unlock: other locks may remain, and a shared waiter
   * has no read that would wait for the commit.
   */
  void passReservation(long id, long nowNanos) {
    if (holderId != id) {
      return;
    }
    if (isHolderShared || isNextShared()) {
      releaseKey(id, nowNanos);
    } else {
      grantNext(nowNanos);
    }
  }

  /**
   * Grants the reservation if the key is free or the grant timeout has passed.
   *
   * @param isKeyLocked whether a lock conflicts with that of the next waiter
   */
  void advanceQueue(boolean isKeyLocked, long nowNanos) {
    while (!blockedReads.isEmpty()
        && nowNanos - blockedReads.element().arrivalNanos() >= READ_TIMEOUT.toNanos()) {
      blockedReads.remove().callback().run();
    }
    if (isEmpty()) {
      return;
    }
    if ((holderId == NO_HOLDER && !isKeyLocked)
        || nowNanos - lastChangeNanos >= grantTimeoutNanos) {
      grantNext(nowNanos);
    }
    for (Iterator<Waiter> iterator = waiters.values().iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (nowNanos - waiter.arrivalNanos() >= POLL_TIMEOUT.toNanos()) {
        iterator.remove();
        waiter.callback().accept(new Answer(false, isHot()));
      }
    }
  }

  /** Answers every waiter and every blocked read, and forgets the holder. */
  void clearQueue() {
    waiters.values().forEach(waiter -> waiter.callback().accept(new Answer(false, isHot())));
    waiters.clear();
    resumeReads();
    holderId = NO_HOLDER;
  }

  /** Returns whether {@code id} would delay an older transaction by locking the key. */
  boolean hasOlderTransaction(long id, boolean isShared) {
    return holderId != id
        && ((holderId != NO_HOLDER && holderId < id && !(isShared && isHolderShared))
            || waiters.headMap(id).values().stream()
                .anyMatch(waiter -> !(isShared && waiter.isShared())));
  }

  boolean isNextShared() {
    return hasWaiters() && waiters.firstEntry().getValue().isShared();
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Returns whether a waiter or a read is delayed by a lock on the key. */
  boolean isUnlockAwaited() {
    return hasWaiters() || !blockedReads.isEmpty();
  }

  boolean isHot() {
    return transactionCount >= HOT_TRANSACTION_COUNT;
  }

  /** Returns whether the queue can be discarded, and its key is no longer hot. */
  boolean isIdle(long nowNanos) {
    return isEmpty()
        && blockedReads.isEmpty()
        && nowNanos - lastChangeNanos >= IDLE_PERIOD.toNanos();
  }

  boolean isEmpty() {
    return holderId == NO_HOLDER && waiters.isEmpty();
  }

  private void grantNext(long nowNanos) {
    holderId = NO_HOLDER;
    isHolderShared = isNextShared();
    lastChangeNanos = nowNanos;
    while (hasWaiters() && (holderId == NO_HOLDER || (isHolderShared && isNextShared()))) {
      var next = waiters.pollFirstEntry();
      holderId = next.getKey();
      next.getValue().callback().accept(new Answer(true, isHot()));
    }
    // The last shared grant has a holder only so that an exclusive waiter does not overtake it.
    if (isHolderShared && !hasWaiters()) {
      holderId = NO_HOLDER;
    }
  }
}
