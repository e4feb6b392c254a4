package io.tidemark.runtime.concurrent;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs blocking calls on virtual threads. */
public final class ConcurrentCalls {
  private ConcurrentCalls() {}

  /**
   * Applies {@code call} to every input, at most {@code concurrency} at a time, and returns the
   * results in completion order. The first failure interrupts the other calls, and is thrown when
   * they have ended.
   */
  @CanIgnoreReturnValue
  public static <T, R> List<R> mapAll(Collection<T> inputs, int concurrency, Function<T, R> call) {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(concurrency, Thread.ofVirtual().factory())) {
      var completions = new ExecutorCompletionService<R>(executor);
      inputs.forEach(input -> completions.submit(() -> call.apply(input)));
      try {
        List<R> results = new ArrayList<>();
        while (results.size() < inputs.size()) {
          results.add(Futures.awaitResult(completions.take()));
        }
        return results;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new TidemarkException("interrupted while waiting for concurrent calls", e);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** As {@link #mapAll}, for calls without a result. */
  public static <T> void runAll(Collection<T> inputs, int concurrency, Consumer<T> call) {
    mapAll(
        inputs,
        concurrency,
        input -> {
          call.accept(input);
          return input;
        });
  }
}
