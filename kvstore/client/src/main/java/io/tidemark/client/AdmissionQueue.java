package io.tidemark.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * The transactions that wait for room in a send window, or in the client's limit, before their
 * first operation, oldest first. Thread-safe; no method blocks.
 */
final class AdmissionQueue {
  private final IntSupplier freeSlotCount;
  private final ConcurrentNavigableMap<Long, CompletableFuture<Boolean>> waiters =
      new ConcurrentSkipListMap<>();

  /** The transactions that are admitted, and whose operations are not yet queued. */
  private final AtomicInteger admittedCount = new AtomicInteger();

  AdmissionQueue(IntSupplier freeSlotCount) {
    this.freeSlotCount = freeSlotCount;
  }

  /** Returns how many transactions wait, plus one, or 0 if a new one need not wait. */
  int estimateQueueLength() {
    return hasWaiters() || !hasFreeSlot() ? waiters.size() + 1 : 0;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Returns a future that completes at the admission. Call {@link #leaveQueue} in any case. */
  CompletableFuture<Boolean> enterQueue(long transactionId) {
    var admission = new CompletableFuture<Boolean>();
    waiters.put(transactionId, admission);
    admitTransactions();
    return admission;
  }

  /** Ends the wait of a transaction, or frees the slot that it was admitted to. */
  void leaveQueue(long transactionId) {
    if (waiters.remove(transactionId) == null) {
      admittedCount.decrementAndGet();
      admitTransactions();
    }
  }

  /** Call this whenever the number of free slots may have grown. */
  void admitTransactions() {
    admitWhile(this::hasFreeSlot);
  }

  /** Admits every waiter, whatever the number of free slots. */
  void admitAllTransactions() {
    admitWhile(() -> true);
  }

  private void admitWhile(BooleanSupplier condition) {
    while (hasWaiters() && condition.getAsBoolean()) {
      Map.Entry<Long, CompletableFuture<Boolean>> oldest = waiters.pollFirstEntry();
      if (oldest != null) {
        admittedCount.incrementAndGet();
        oldest.getValue().complete(true);
      }
    }
  }

  private boolean hasFreeSlot() {
    return freeSlotCount.getAsInt() > admittedCount.get();
  }
}
