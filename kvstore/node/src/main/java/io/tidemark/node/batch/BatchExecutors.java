package io.tidemark.node.batch;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The threads that the batchers of one node share. They are platform threads, so that commits do
 * not wait for a carrier while virtual threads compress segments or scan snapshots.
 */
public final class BatchExecutors implements AutoCloseable {
  private final ScheduledExecutorService proposer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("batch-proposer").daemon().factory());
  private final ExecutorService completionPool =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("batch-completion-", 0).daemon().factory());

  private final long startNanos = System.nanoTime();

  /** Returns the origin of every group's {@link EntrySchedule}, so a client needs only one. */
  long getStartNanos() {
    return startNanos;
  }

  ScheduledExecutorService getProposer() {
    return proposer;
  }

  /** Returns an executor that runs its tasks in order, on at most one thread at a time. */
  Executor createCompletionExecutor() {
    return MoreExecutors.newSequentialExecutor(completionPool);
  }

  /** Waits for the queued completions. The caller has closed every batcher. */
  @Override
  public void close() {
    proposer.shutdownNow();
    completionPool.close();
  }
}
