package io.tidemark.coordinator.client;

import com.google.common.collect.Iterables;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.TaskReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sends one request for each destination of a task, concurrently, so that none waits for another.
 * The error of a task with several destinations names each one that has not answered.
 *
 * @param destinations one reference for each destination, in order, which also lists the others
 */
record DestinationCalls(List<TaskReference> destinations) {
  /** Selects every incarnation of {@code task}, also failed ones and unfinished removals. */
  static DestinationCalls forAll(TaskReference task) {
    return selectDestinations(task, _ -> true);
  }

  static DestinationCalls forCurrent(TaskReference task) {
    return selectDestinations(task, destination -> !destination.getIsRemoving());
  }

  /**
   * Omits failed destinations, which can only be removed and must not block the others' commands.
   */
  static DestinationCalls forLive(TaskReference task) {
    return selectDestinations(
        task, destination -> !destination.getIsRemoving() && !destination.getHasFailed());
  }

  /** If no destination matches, the first is selected, so that the coordinator says why. */
  private static DestinationCalls selectDestinations(
      TaskReference task, Predicate<TaskReference> filter) {
    TaskReference first = task.toBuilder().clearOtherDestinations().build();
    List<TaskReference> selected =
        Stream.concat(Stream.of(first), task.getOtherDestinationsList().stream())
            .filter(filter)
            .toList();
    return new DestinationCalls(
        selected.isEmpty()
            ? List.of(first)
            : selected.stream()
                .map(
                    own ->
                        own.toBuilder()
                            .addAllOtherDestinations(
                                Iterables.filter(selected, other -> !other.equals(own)))
                            .build())
                .toList());
  }

  /** Returns all results in order. It throws only after every call has ended. */
  <T> List<T> callAll(Function<TaskReference, T> call) {
    return callUntil(destinations.size(), call);
  }

  /** Returns the first result, and cancels the other calls. */
  <T> T callAny(Function<TaskReference, T> call) {
    return callUntil(1, call).getFirst();
  }

  private <T> List<T> callUntil(int resultCount, Function<TaskReference, T> call) {
    if (destinations.size() == 1) {
      return List.of(call.apply(destinations.getFirst()));
    }
    var completions = new ExecutorCompletionService<T>(Thread::startVirtualThread);
    List<Future<T>> calls =
        destinations.stream()
            .map(destination -> completions.submit(() -> call.apply(destination)))
            .toList();
    try {
      for (int endedCount = 0; endedCount < calls.size(); endedCount++) {
        var _ = completions.take();
        List<T> results =
            calls.stream()
                .filter(ended -> ended.state() == Future.State.SUCCESS)
                .map(Future::resultNow)
                .toList();
        if (results.size() >= resultCount) {
          return results;
        }
      }
      throw combineFailures(calls);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for the destinations of a task", e);
    } finally {
      calls.forEach(pending -> pending.cancel(true));
    }
  }

  private TidemarkException combineFailures(List<? extends Future<?>> calls) {
    List<Throwable> failures = new ArrayList<>();
    List<String> clauses = new ArrayList<>();
    for (int index = 0; index < calls.size(); index++) {
      String outcome = "done";
      if (calls.get(index).state() == Future.State.FAILED) {
        failures.add(calls.get(index).exceptionNow());
        outcome = String.valueOf(failures.getLast().getMessage());
      }
      clauses.add("destination %s: %s".formatted(destinations.get(index).getStorageUrl(), outcome));
    }
    String message = String.join("; ", clauses);
    Throwable cause = failures.getFirst();
    if (failures.size() == calls.size()
        && failures.stream().allMatch(InvalidInputException.class::isInstance)) {
      return new InvalidInputException(message, cause);
    }
    return failures.stream().anyMatch(UnavailableException.class::isInstance)
        ? new UnavailableException(message, cause)
        : new TidemarkException(message, cause);
  }
}
