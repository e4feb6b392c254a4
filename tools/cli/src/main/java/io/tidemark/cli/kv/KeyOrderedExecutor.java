package io.tidemark.cli.kv;

import io.tidemark.api.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Runs tasks concurrently, except that tasks with a key in common run in submission order. A task
 * that waits for an earlier one does not count toward the concurrency, so it delays no unrelated
 * task. One thread submits.
 */
final class KeyOrderedExecutor implements AutoCloseable {
  /** The work of one line. */
  @FunctionalInterface
  interface Task {
    /**
     * Runs the line, and reports its progress to {@code order}.
     *
     * @param predecessor an earlier task that is still committing, and that must finish before this
     *     one commits or reads. All other earlier tasks with a common key have finished.
     */
    void runTask(CommitOrder order, Optional<CommitOrder> predecessor);
  }

  /** {@code hasWaited} is true if the key had an unfinished task when this one was submitted. */
  private record LastTask(CommitOrder order, boolean hasWaited) {}

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Key, LastTask> lastTaskByKey = new ConcurrentHashMap<>();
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
  void submitTask(Set<Key> keys, int byteCount, Task task) throws InterruptedException {
    int reservedBytes = Math.min(byteCount, maxBytes);
    bytePermits.acquire(reservedBytes);
    permits.acquire();
    var order = new CommitOrder();
    List<LastTask> predecessors = new ArrayList<>();
    for (Key key : keys) {
      lastTaskByKey.compute(
          key,
          (_, last) -> {
            Optional.ofNullable(last).ifPresent(predecessors::add);
            return new LastTask(order, /* hasWaited= */ last != null);
          });
    }
    if (!predecessors.isEmpty()) {
      permits.release();
    }
    executor.execute(
        () -> {
          try {
            task.runTask(order, awaitPredecessors(predecessors));
          } finally {
            keys.forEach(
                key ->
                    lastTaskByKey.computeIfPresent(
                        key, (_, last) -> last.order().equals(order) ? null : last));
            order.recordCompletion();
            bytePermits.release(reservedBytes);
            permits.release();
          }
        });
  }

  /**
   * Waits for the predecessors and a permit, but on one key only for the start of the commit. That
   * key must have a queue: a lock on any other is probably not shared, and would conflict.
   */
  private Optional<CommitOrder> awaitPredecessors(List<LastTask> predecessors) {
    if (predecessors.isEmpty()) {
      return Optional.empty();
    }
    Optional<LastTask> overlapped = predecessors.stream().filter(LastTask::hasWaited).findFirst();
    overlapped.ifPresent(predecessors::remove);
    predecessors.forEach(predecessor -> predecessor.order().awaitCompletion());
    overlapped.ifPresent(predecessor -> predecessor.order().awaitCommitStart());
    permits.acquireUninterruptibly();
    return overlapped.map(LastTask::order).filter(order -> !order.isComplete());
  }

  /** Waits for all tasks. */
  @Override
  public void close() {
    executor.close();
  }
}
