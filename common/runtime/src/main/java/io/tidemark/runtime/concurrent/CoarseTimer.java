package io.tidemark.runtime.concurrent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Deadline;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One timer for the distant deadlines of all waiting threads. A timed wait of a virtual thread
 * wakes the JDK's timer thread when it starts and again when it ends, and almost every wait for a
 * response ends long before its deadline. Thread-safe. See journal/scheduled-sends.md.
 */
final class CoarseTimer {
  private static final long TICK_MILLIS = 50;

  /** Longer than a tick, so that a late tick does not delay a timeout. */
  private static final long LEAD_MILLIS = 2 * TICK_MILLIS;

  private static final Executor NEXT_TICK =
      CompletableFuture.delayedExecutor(TICK_MILLIS, MILLISECONDS, MoreExecutors.directExecutor());
  private static final Map<CountDownLatch, Deadline> DEADLINES = new ConcurrentHashMap<>();
  private static final AtomicBoolean IS_TICK_SCHEDULED = new AtomicBoolean();

  private CoarseTimer() {}

  /** Returns when {@code future} is complete, or shortly before {@code deadline}. */
  static void awaitCompletion(CompletableFuture<?> future, Deadline deadline)
      throws InterruptedException {
    if (future.isDone() || isNear(deadline)) {
      return;
    }
    var latch = new CountDownLatch(1);
    var _ = future.whenComplete((_, _) -> latch.countDown());
    DEADLINES.put(latch, deadline);
    try {
      scheduleTick();
      latch.await();
    } finally {
      DEADLINES.remove(latch);
    }
  }

  private static void scheduleTick() {
    if (!IS_TICK_SCHEDULED.get() && IS_TICK_SCHEDULED.compareAndSet(false, true)) {
      NEXT_TICK.execute(CoarseTimer::runTick);
    }
  }

  private static void runTick() {
    IS_TICK_SCHEDULED.set(false);
    if (!DEADLINES.isEmpty()) {
      scheduleTick();
      DEADLINES.forEach(
          (latch, deadline) -> {
            if (isNear(deadline)) {
              latch.countDown();
            }
          });
    }
  }

  private static boolean isNear(Deadline deadline) {
    return deadline.timeRemaining(MILLISECONDS) <= LEAD_MILLIS;
  }
}
