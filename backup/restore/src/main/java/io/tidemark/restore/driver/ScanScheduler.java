package io.tidemark.restore.driver;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/**
 * Assigns scan requests to the call slots of workers. A request goes to its preferred worker,
 * except that no slot stays idle while a request waits. Thread-safe.
 */
final class ScanScheduler<W> {
  private final Multiset<W> idleSlots;

  /** By preferred worker. Both the map and each of its sets are in arrival order. */
  private final SetMultimap<W, CompletableFuture<W>> waitingRequests = LinkedHashMultimap.create();

  /** {@code slots} holds each worker once for every call that it can run at a time. */
  ScanScheduler(Multiset<W> slots) {
    idleSlots = LinkedHashMultiset.create(slots);
  }

  /** Returns the worker for a request, once one has an idle slot. */
  synchronized CompletableFuture<W> acquireSlot(W preferred) {
    if (idleSlots.isEmpty()) {
      var request = new CompletableFuture<W>();
      waitingRequests.put(preferred, request);
      return request;
    }
    W worker =
        idleSlots.contains(preferred)
            ? preferred
            : Collections.max(idleSlots.elementSet(), Comparator.comparingInt(idleSlots::count));
    idleSlots.remove(worker);
    return CompletableFuture.completedFuture(worker);
  }

  /** Gives the slot to the oldest request that prefers {@code worker}, or else to the oldest. */
  synchronized void releaseSlot(W worker) {
    Iterator<CompletableFuture<W>> requests =
        (waitingRequests.containsKey(worker)
                ? waitingRequests.get(worker)
                : waitingRequests.values())
            .iterator();
    if (requests.hasNext()) {
      CompletableFuture<W> request = requests.next();
      requests.remove();
      request.complete(worker);
    } else {
      idleSlots.add(worker);
    }
  }
}
