package io.tidemark.restore.rollback;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.concurrent.Deadlines;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Ensures that the state which a rollback replaces is in a backup. */
public final class UndoGuard {
  /** Returns once a task can restore {@code timestamp}, or throws after a bounded time. */
  @FunctionalInterface
  public interface CheckpointWaiter {
    void waitForCheckpoint(TaskName task, long timestamp);
  }

  private final CheckpointWaiter waiter;

  UndoGuard(CheckpointWaiter waiter) {
    this.waiter = waiter;
  }

  /**
   * Waits until running tasks have published {@code timestamp} for all of {@code ranges}. One task
   * suffices for each key, so a stalled task does not delay the call if another covers its ranges.
   *
   * @throws InvalidInputException if no running task covers a part of {@code ranges}
   * @throws UnavailableException if a task that is needed does not reach {@code timestamp} in time
   */
  void waitForBackup(LiveHistory history, KeyRanges ranges, long timestamp) {
    List<TaskRecord> tasks =
        history.liveTasks().stream()
            .filter(task -> task.intent() != TaskIntent.PAUSE)
            .filter(task -> task.spec().startTs() <= timestamp)
            .filter(task -> task.spec().ranges().overlaps(ranges))
            .toList();
    KeyRanges unprotected = new LiveHistory(tasks).findUnprotectedRanges(ranges, timestamp);
    if (!unprotected.isEmpty()) {
      throw new InvalidInputException(
          "no running task backs up ranges %s, so the rollback could not be undone; resume or start a task, and run the command again"
              .formatted(unprotected));
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        var completions = new ExecutorCompletionService<KeyRanges>(executor);
        for (TaskRecord task : tasks) {
          var _ = completions.submit(createWait(task, timestamp));
        }
        collectRanges(completions, tasks.size(), ranges);
      } catch (InterruptedException e) {
        throw Deadlines.propagateInterrupt(e);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private Callable<KeyRanges> createWait(TaskRecord task, long timestamp) {
    return () -> {
      waiter.waitForCheckpoint(task.getName(), timestamp);
      return task.spec().ranges();
    };
  }

  private static void collectRanges(
      ExecutorCompletionService<KeyRanges> completions, int taskCount, KeyRanges ranges)
      throws InterruptedException {
    KeyRanges remaining = ranges;
    List<Throwable> failures = new ArrayList<>();
    for (int index = 0; index < taskCount && !remaining.isEmpty(); index++) {
      try {
        remaining = remaining.subtract(completions.take().get());
      } catch (ExecutionException e) {
        failures.add(e.getCause());
      }
    }
    if (!remaining.isEmpty()) {
      Throwable cause = failures.getFirst();
      String message =
          "the current state of ranges %s is in no backup yet, so the rollback could not be undone: %s"
              .formatted(remaining, cause.getMessage());
      throw cause instanceof UnavailableException
          ? new UnavailableException(message, cause)
          : new TidemarkException(message, cause);
    }
  }
}
