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
 * Runs tasks concurrently, except that tasks with a key in common run in submission order. One
 * thread submits.
 */
final class KeyOrderedExecutor implements AutoCloseable {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Key, CountDownLatch> lastTaskByKey = new ConcurrentHashMap<>();
  private final Semaphore permits;

  KeyOrderedExecutor(int maxConcurrency) {
    permits = new Semaphore(maxConcurrency);
  }

  /** Blocks while the maximum number of tasks are unfinished. */
  void submitTask(Set<Key> keys, Runnable task) throws InterruptedException {
    permits.acquire();
    var completion = new CountDownLatch(1);
    Set<CountDownLatch> predecessors = new HashSet<>();
    for (Key key : keys) {
      Optional.ofNullable(lastTaskByKey.put(key, completion)).ifPresent(predecessors::add);
    }
    executor.execute(
        () -> {
          try {
            predecessors.forEach(Uninterruptibles::awaitUninterruptibly);
            task.run();
          } finally {
            keys.forEach(key -> lastTaskByKey.remove(key, completion));
            completion.countDown();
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
