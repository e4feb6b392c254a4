package io.tidemark.runtime.concurrent;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Returns the results of tasks in order, and runs up to {@code taskCount} of them ahead of its
 * caller. It needs no closing, because each task has its own virtual thread.
 */
public final class ParallelIterator<T> extends AbstractIterator<T> {
  private final Iterator<Supplier<T>> tasks;
  private final int taskCount;
  private final Queue<Future<T>> pendingResults = new ArrayDeque<>();

  public ParallelIterator(Iterator<Supplier<T>> tasks, int taskCount) {
    this.tasks = tasks;
    this.taskCount = taskCount;
  }

  @Override
  protected @Nullable T computeNext() {
    while (pendingResults.size() <= taskCount && tasks.hasNext()) {
      pendingResults.add(CompletableFuture.supplyAsync(tasks.next(), Thread::startVirtualThread));
    }
    return pendingResults.isEmpty() ? endOfData() : Futures.awaitResult(pendingResults.remove());
  }
}
