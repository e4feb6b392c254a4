package io.tidemark.cli.kv;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Key;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Runs tasks concurrently, except that tasks with a key in common run in submission order. A task
 * that waits for an earlier one does not count toward the concurrency, so it delays no unrelated
 * task. One thread submits.
 */
final class KeyOrderedExecutor implements AutoCloseable {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Key, CountDownLatch> lastTaskByKey = new ConcurrentHashMap<>();
  private final Semaphore permits;
  private final Semaphore bytePermits;
  private final int maxBytes;

  KeyOrderedExecutor(int maxConcurrency, int maxBytes) {
    this.maxBytes = maxBytes;
    bytePermits = new Semaphore(maxBytes);
    permits = new Semaphore(maxConcurrency, /* fair= */ true);
  }

  /**
   * Blocks while the running tasks or the bytes of all unfinished tasks are at their limit. A task
   * over {@code maxBytes} runs alone.
   */
  void submitTask(Set<Key> keys, int byteCount, Runnable task) throws InterruptedException {
    int reservedBytes = Math.min(byteCount, maxBytes);
    bytePermits.acquire(reservedBytes);
    permits.acquire();
    var completion = new CountDownLatch(1);
    Set<CountDownLatch> predecessors = new HashSet<>();
    for (Key key : keys) {
      Optional.ofNullable(lastTaskByKey.put(key, completion)).ifPresent(predecessors::add);
    }
    if (!predecessors.isEmpty()) {
      permits.release();
    }
    executor.execute(
        () -> {
          try {
            if (!predecessors.isEmpty()) {
              predecessors.forEach(Uninterruptibles::awaitUninterruptibly);
              permits.acquireUninterruptibly();
            }
            task.run();
          } finally {
            keys.forEach(key -> lastTaskByKey.remove(key, completion));
            completion.countDown();
            bytePermits.release(reservedBytes);
            permits.release();
          }
        });
  }

  /** Waits for all tasks. */
  @Override
  public void close() {
    executor.close();
  }
}
