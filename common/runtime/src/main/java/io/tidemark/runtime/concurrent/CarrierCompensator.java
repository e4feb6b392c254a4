package io.tidemark.runtime.concurrent;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lends platform threads to the scheduler of virtual threads while it runs none of them.
 *
 * <p>A virtual thread keeps its carrier while it waits to load or initialize a class, and the JDK
 * adds no carrier for it. If all carriers wait like that for a thread that has none, the process
 * deadlocks. See journal/bug-class-loading-deadlock.md.
 */
public final class CarrierCompensator implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SPARE_START_DELAY = Duration.ofMillis(100);
  private static final int MAX_SPARE_THREADS = 512;

  private final Semaphore spareThreads = new Semaphore(MAX_SPARE_THREADS);
  private final Thread thread =
      Thread.ofPlatform().name("carrier-compensator").daemon().unstarted(this::runProbes);

  private CarrierCompensator() {}

  /** Affects the whole JVM, so only a program may call it, and no library. */
  public static CarrierCompensator start() {
    var compensator = new CarrierCompensator();
    compensator.thread.start();
    return compensator;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** It logs nothing, because a thread without a carrier may hold the logger's lock. */
  private void runProbes() {
    try {
      int threadCount = 1;
      while (true) {
        if (tryRunVirtualThread()) {
          threadCount = 1;
          Thread.sleep(PROBE_INTERVAL);
        } else {
          threadCount = Math.min(2 * threadCount, MAX_SPARE_THREADS);
          startSpareThreads(threadCount);
          // A spare thread could run the next probe just before it is pinned too.
          Thread.sleep(SPARE_START_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private static boolean tryRunVirtualThread() throws InterruptedException {
    var completion = new CountDownLatch(1);
    Thread.startVirtualThread(completion::countDown);
    return completion.await(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void startSpareThreads(int threadCount) {
    for (Thread carrier : Thread.getAllStackTraces().keySet()) {
      if (carrier instanceof ForkJoinWorkerThread worker
          && carrier.getClass().getSimpleName().equals("CarrierThread")) {
        for (int index = 0; index < threadCount && spareThreads.tryAcquire(); index++) {
          Thread.ofPlatform()
              .name("spare-carrier")
              .daemon()
              .start(() -> runTasks(worker.getPool()));
        }
        return;
      }
    }
  }

  /** A thread that awaits quiescence runs the queued tasks of {@code scheduler} meanwhile. */
  private void runTasks(ForkJoinPool scheduler) {
    try {
      var _ = scheduler.awaitQuiescence(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    } finally {
      spareThreads.release();
    }
  }
}
